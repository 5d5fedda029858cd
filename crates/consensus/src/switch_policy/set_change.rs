//! B8: the seal that changes the validator set.

use kiravale_types::ChainState;
use kiravale_types::governance::SetChange;

use super::get_seed_input;
use crate::dissemination::Environment;

/// Returns the seal for a block on `parent`, if the governance entries up to it change the set.
pub(crate) fn build_set_change(env: &Environment, parent: &ChainState) -> Option<SetChange> {
    parent.registry.is_set_change_due().then(|| SetChange {
        number: parent.registry.get_set_number() + 1,
        validators: parent.registry.compute_next_set(),
        seed_proof: env.prove_vrf(&get_seed_input(parent)),
    })
}
