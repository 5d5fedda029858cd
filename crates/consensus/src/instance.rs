//! The interface between the validator and the protocol of its current epoch.

use kiravale_kernel::{AbortedEpoch, Voter};
use kiravale_types::{Epoch, Mode, ValidatorIndex, ValidatorSet, View};

use crate::chain::Chain;
use crate::dissemination::Environment;
use crate::dissemination::lane::Lanes;
use crate::evidence::EvidencePool;
use crate::switch_policy::SwitchPolicy;
use crate::tally::Tally;
use crate::{FetchItem, Message};

/// The state that outlives epochs.
pub(crate) struct Context {
    pub env: Environment,
    pub lanes: Lanes,
    pub chain: Chain,
    pub voter: Voter,
    pub switch_policy: SwitchPolicy,
    pub evidence: EvidencePool,
}

/// One epoch: an instance in the sense of Abstract. It commits through [`Context::chain`]. It ends
/// by returning an abort, or when a commit moves the ledger to a later epoch.
pub(crate) trait Instance: Send {
    fn get_summary(&self) -> InstanceSummary;

    /// Handles a message of this epoch. If `from` is this validator, the message is its own vote or
    /// comes from its log, and is durable and verified.
    fn handle_message(&mut self, context: &mut Context, from: ValidatorIndex, message: Message);

    /// Returns the recipients of this validator's durable vote, or `None` for all validators.
    fn route_own_vote(&mut self, _: &mut Environment, _: &Message) -> Option<ValidatorSet> {
        None
    }

    /// Runs the rules and timers.
    fn poll(&mut self, context: &mut Context) -> Option<Abort>;

    /// Returns the answers to a peer's fetch.
    fn get_fetched(&self, item: &FetchItem) -> Vec<Message>;

    /// Returns this instance's share of `Validator::count_buffered_items`.
    fn count_items(&self) -> usize;

    /// Returns whether the epoch should be committing, so that a lack of commits calls for a resend.
    fn is_work_pending(&self) -> bool;

    /// Returns whether a lack of commits is a stall. No rule reads it.
    fn is_commit_expected(&self) -> bool {
        self.is_work_pending()
    }

    /// Returns the votes that the next step needs.
    fn get_next_voters(&self, context: &Context) -> AwaitedVotes;

    /// Returns how many validators must hold a block's batches before it commits.
    fn count_required_holders(&self, context: &Context) -> usize {
        context.env.get_committee().get_quorum()
    }

    /// C2: returns this validator's last attestation, if its peers may still need it.
    fn get_last_attestation(&self) -> Option<Message> {
        None
    }

    /// Returns the certificates and proposals that justify this validator's votes. They are resent
    /// to peers that may lack them (D1), and copied to each new vote log file.
    fn get_retained_messages(&self, context: &Context) -> Vec<Message>;
}

#[derive(Clone, Copy)]
pub(crate) struct InstanceSummary {
    pub epoch: Epoch,
    pub mode: Mode,
    pub view: View,
    /// Whether an abort or a nullification has followed the last commit.
    pub has_failed: bool,
    pub leader: ValidatorIndex,
    /// L3: the validators that may soon propose, and so need to know who holds each batch.
    pub proposers: ValidatorSet,
}

pub(crate) struct AwaitedVotes {
    pub name: &'static str,
    /// The validators that have cast one.
    pub signers: ValidatorSet,
    pub threshold: usize,
}

/// What an aborted optimistic epoch passes to the next epoch.
pub(crate) struct Abort {
    pub epoch: AbortedEpoch,
    /// The commit votes so far. Those that are on their way still complete certificates.
    pub commit_votes: Tally,
}
