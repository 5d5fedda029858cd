//! `kiravale audit`.

mod budget_waits;
mod compare;
mod damage;
mod evidence_files;
mod follow;
mod pacing;
mod verify;

use anyhow::Result;
use kiravale_client::Client;
use kiravale_types::ValidatorIndex;

pub use self::follow::IncompleteAudit;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Verify the ledger as it grows, cross-check the validators, and submit any evidence
    Follow(follow::Arguments),
    /// Find the first position at which validators differ
    Compare(compare::Arguments),
    /// Verify a stored ledger offline, and name its first bad position
    Verify(verify::Arguments),
    /// List the damage and edits that validators have found and repaired in their own files
    Damage(damage::Arguments),
}

pub fn run_audit(arguments: &Arguments) -> Result<()> {
    match arguments {
        Arguments::Follow(arguments) => crate::run_async(follow::follow_ledger(arguments)),
        Arguments::Compare(arguments) => crate::run_async(compare::compare_validators(arguments)),
        Arguments::Damage(arguments) => crate::run_async(damage::print_damage_records(arguments)),
        Arguments::Verify(arguments) => verify::verify_history(arguments),
    }
}

/// Returns the index of `member` in the newest known validator set. A removal shifts later indexes.
fn find_member_index(client: &Client, member: &str) -> Option<ValidatorIndex> {
    let committee = client.get_consortium().get_committee();
    let index = committee.get_validators().iter().position(|it| it.name == member)?;
    Some(ValidatorIndex(index as u16))
}
