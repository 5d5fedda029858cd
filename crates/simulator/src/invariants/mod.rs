//! The safety properties, checked at every step against a global view that no validator has.

mod chain;
mod durability;
mod entries;
mod equivocations;
mod signatures;

use std::collections::HashMap;
use std::sync::Arc;

use kiravale_consensus::Message;
use kiravale_types::{
    BatchId, CertifiedHead, ChainState, Committee, Epoch, Header, Height, Position, Signed,
    ValidatorIndex, ValidatorSet, Vote, VoteKind,
};

pub(crate) use self::chain::BlockTree;
pub(crate) use self::durability::{DurableState, LogIndex};
pub(crate) use self::entries::EntryLog;
pub(crate) use self::equivocations::SeenOffenses;
use self::signatures::SignatureLog;

/// A broken safety or liveness property.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Violation {
    #[error("commit order: blocks {first} and {second} can both be certified at height {height}")]
    CommitOrder { height: Height, first: String, second: String },
    #[error("init order: honest vote in epoch {epoch} for {head}, which omits block {committed}")]
    InitOrder { epoch: Epoch, head: String, committed: String },
    #[error("a vote or commit names block {0}, which no validator built")]
    UnknownBlock(String),
    #[error("exactly once: one request is at positions {first} and {second}")]
    DuplicateEntry { first: Position, second: Position },
    #[error("position {0} holds two different entries")]
    MovedEntry(Position),
    #[error("position {0} holds a request that no client submitted")]
    ForgedEntry(Position),
    #[error("the entry at position {0} precedes the request that its `after` names")]
    ClientOrder(Position),
    #[error("honest validator {signer} signed both {first} and {second}")]
    Equivocation { signer: ValidatorIndex, first: String, second: String },
    #[error("vote {vote} left before {item} was durable")]
    NotDurable { vote: String, item: String },
    #[error("honest validator {observer} found honest validator {peer} faulty")]
    FalseAccusation { observer: ValidatorIndex, peer: ValidatorIndex },
    #[error("honest validator {0} is convicted")]
    FalseConviction(ValidatorIndex),
    #[error("validator {0} signed Match while it knew of unrepaired damage")]
    MatchWhileDamaged(ValidatorIndex),
    #[error("validator {0} declared state loss with an intact disk")]
    FalseStateLoss(ValidatorIndex),
    #[error("validator {validator} holds {count} items, expected at most {limit}")]
    MemoryBound { validator: ValidatorIndex, count: usize, limit: usize },
    #[error("driver contract: {0}")]
    Contract(String),
    #[error("liveness: timeout while waiting until {0}")]
    Timeout(String),
    #[error("panic: {0}")]
    Panic(String),
}

/// Observes what every node signs and commits.
pub(crate) struct Invariants {
    pub(crate) tree: BlockTree,
    pub(crate) entries: EntryLog,
    /// The validators that were ever Byzantine, duplicated or rolled back unnoticed. The checks
    /// assume that they sign every vote.
    pub(crate) faulty: ValidatorSet,
    committee: Arc<Committee>,
    signatures: SignatureLog,
    signers: HashMap<Vote, ValidatorSet>,
}

impl Invariants {
    pub(crate) fn new(committee: Arc<Committee>) -> Self {
        Self {
            tree: BlockTree::new(Header::new_genesis(&committee)),
            entries: EntryLog::default(),
            faulty: ValidatorSet::default(),
            committee,
            signatures: SignatureLog::default(),
            signers: HashMap::new(),
        }
    }

    /// Checks the votes of `sender` in a message that it sends, in certificates too.
    pub(crate) fn check_message(
        &mut self,
        sender: ValidatorIndex,
        message: &Message,
        durable: &DurableState,
    ) -> Result<(), Violation> {
        let vote = match message {
            Message::Certificate(votes) => votes.get_signed(sender),
            Message::Head(head) => head.votes.get_signed(sender),
            message => message.get_vote().copied(),
        };
        vote.filter(|vote| vote.signer == sender)
            .map_or(Ok(()), |vote| self.check_vote(&vote, durable))
    }

    /// Checks a batch that `sender` sends.
    pub(crate) fn check_batch(
        &mut self,
        sender: ValidatorIndex,
        id: &BatchId,
    ) -> Result<(), Violation> {
        if id.owner != sender || self.faulty.contains(sender) {
            return Ok(());
        }
        self.signatures.insert_batch(id)
    }

    /// Checks a head that `validator` commits, and may therefore put in certificates for clients.
    pub(crate) fn check_commit(
        &mut self,
        validator: ValidatorIndex,
        head: &CertifiedHead,
        durable: &DurableState,
    ) -> Result<(), Violation> {
        head.verify(&self.committee).map_err(|error| Violation::Contract(error.to_string()))?;
        if let Some(vote) = head.votes.get_signed(validator) {
            self.check_vote(&vote, durable)?;
        }
        self.tree.commit_head(&head.votes.body)
    }

    /// Checks the state after a committed block.
    pub(crate) fn check_convictions(&self, state: &ChainState) -> Result<(), Violation> {
        let honest = state.get_flagged().difference(self.faulty).iter().next();
        honest.map_or(Ok(()), |validator| Err(Violation::FalseConviction(validator)))
    }

    /// D6 assumes that nobody keeps the abort votes of `signer`, or its votes above `slot`.
    pub(crate) fn remove_votes(&mut self, signer: ValidatorIndex, slot: (Epoch, u64)) {
        self.signatures.remove_votes(signer, slot);
        let later_votes = self.signers.iter_mut().filter(|(vote, _)| vote.get_slot() > slot);
        later_votes.for_each(|(_, signers)| signers.remove(signer));
    }

    fn check_vote(&mut self, vote: &Signed<Vote>, durable: &DurableState) -> Result<(), Violation> {
        if self.faulty.contains(vote.signer) || !self.signatures.insert_vote(vote)? {
            return Ok(());
        }
        let kind = vote.body.kind;
        durable.check_vote(&vote.body, &self.tree)?;
        let signers = self.signers.entry(vote.body).or_default();
        signers.insert(vote.signer);
        let signer_count = signers.union(self.faulty).len();
        // B9: a faulty leader can lead a minority along a chain that is never notarized.
        if kind == VoteKind::Accept
            || kind == VoteKind::Notarize
                && (signer_count >= self.committee.get_quorum() || !self.is_pipelined(vote)?)
        {
            self.tree.check_init_order(&vote.body)?;
        }
        if kind.get_commit_threshold(&self.committee).is_some_and(|count| signer_count >= count) {
            self.tree.commit_head(&vote.body)?;
        }
        Ok(())
    }

    /// Returns whether the signer voted for the same head, or its parent, in the previous view.
    fn is_pipelined(&self, vote: &Signed<Vote>) -> Result<bool, Violation> {
        let heads = [vote.body.digest, self.tree.get_block(&vote.body.digest)?.header.parent];
        Ok(heads.into_iter().any(|digest| {
            let previous = Vote { round: vote.body.round - 1, digest, ..vote.body };
            self.signers.get(&previous).is_some_and(|signers| signers.contains(vote.signer))
        }))
    }
}
