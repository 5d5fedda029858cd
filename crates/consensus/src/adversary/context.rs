//! What every behavior needs: the validator's key, the time and an output queue.

use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{Block, BlockDraft, Digest, Signable, Signed, ValidatorIndex, Vote};

use crate::{Action, BftProposal, BuildId, Config, Message, Recipient};

/// State that outlives a change of behavior.
pub(super) struct Context {
    pub(super) config: Config,
    /// The monotonic time.
    pub(super) now: Duration,
    /// The adversary's ids count down from the maximum, so they never meet the validator's.
    lowest_build_id: BuildId,
    actions: Vec<Action>,
}

impl Context {
    pub(super) fn new(config: Config) -> Self {
        let lowest_build_id = BuildId(u64::MAX);
        Self { config, now: Duration::ZERO, lowest_build_id, actions: Vec::new() }
    }

    pub(super) fn emit(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub(super) fn send(&mut self, recipient: Recipient, message: Message) {
        self.emit(Action::Send(recipient, message));
    }

    pub(super) fn take_actions(&mut self) -> Vec<Action> {
        std::mem::take(&mut self.actions)
    }

    pub(super) fn start_build(&mut self, draft: BlockDraft) -> BuildId {
        self.lowest_build_id.0 -= 1;
        self.emit(Action::Build(self.lowest_build_id, draft));
        self.lowest_build_id
    }

    /// Returns whether the adversary, not the validator, started the build with this `id`.
    pub(super) fn owns(&self, id: BuildId) -> bool {
        id >= self.lowest_build_id
    }

    pub(super) fn list_peers(&self, recipient: Recipient) -> Vec<ValidatorIndex> {
        let validators = self.config.committee.iter_validators();
        match recipient {
            Recipient::All => validators.filter(|&peer| peer != self.config.own_index).collect(),
            Recipient::One(peer) => vec![peer],
        }
    }

    /// Splits the peers so that neither half is a quorum, even with this validator in the first.
    pub(super) fn is_in_first_half(&self, peer: ValidatorIndex) -> bool {
        (peer.0 - u16::from(peer > self.config.own_index)) % 2 == 1
    }

    pub(super) fn is_own_proposal(&self, message: &Message) -> bool {
        match message {
            Message::OptimisticProposal(proposal) => proposal.vote.signer == self.config.own_index,
            Message::BftProposal(proposal) => proposal.vote.signer == self.config.own_index,
            _ => false,
        }
    }

    pub(super) fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        let Config { committee, own_index, key, .. } = &self.config;
        Signed::sign(body, committee.get_ledger_id(), *own_index, key.expose_secret())
    }

    /// Signs a proposal that differs from `original` in `head` and `block` only.
    pub(super) fn sign_bft_variant(
        &self,
        original: &BftProposal,
        head: Digest,
        block: Option<Arc<Block>>,
    ) -> Message {
        let BftProposal { parent_view, vrf_proof, .. } = *original;
        let digest = BftProposal::compute_digest(parent_view, head, block.is_some(), vrf_proof);
        let vote = self.sign(Vote { digest, ..original.vote.body });
        Message::BftProposal(Arc::new(BftProposal { parent_view, head, block, vrf_proof, vote }))
    }
}
