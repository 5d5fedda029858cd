//! The safety properties, checked at every step against a global view that no validator has.

mod chain;
mod durability;
mod entries;
mod equivocations;
mod signatures;

use std::collections::HashMap;
use std::sync::Arc;

use kiravale_consensus::{Message, TermLength};
use kiravale_ledger::LedgerBlock;
use kiravale_types::merkle::Frontier;
use kiravale_types::{
    Batch, BatchId, CertifiedHead, ChainState, Committee, Entry, Epoch, Header, Height, Position,
    Signed, ValidatorIndex, ValidatorSet, View, Vote, VoteKind,
};

pub(crate) use self::chain::BlockTree;
pub(crate) use self::durability::{DurableState, LogIndex, SyncedVotes};
pub(crate) use self::entries::EntryLog;
pub(crate) use self::equivocations::SeenOffenses;
use self::signatures::SignatureLog;
use crate::node::StoredBlock;
use crate::validator_sets::{MemberSet, Membership, open_next_set};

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
    #[error("the entry at position {0} has another stream outcome than the model")]
    StreamOutcome(Position),
    #[error("a quorum would answer a linearizable read without the block at height {0}")]
    StaleRead(Height),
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
    #[error("honest validator {signer} voted in epoch {epoch}, which belongs to another set")]
    VoteInOtherSet { signer: ValidatorIndex, epoch: Epoch },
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
    /// The members that were ever Byzantine, duplicated or rolled back unnoticed. The checks
    /// assume that they sign every vote.
    pub(crate) faulty: ValidatorSet,
    /// Every set whose seal some node has committed, by number.
    pub(crate) sets: Vec<MemberSet>,
    signatures: SignatureLog,
    signers: HashMap<Vote, ValidatorSet>,
    term_length: TermLength,
}

impl Invariants {
    pub(crate) fn new(committee: Arc<Committee>, term_length: TermLength) -> Self {
        Self {
            tree: BlockTree::new(Header::new_genesis(&committee)),
            entries: EntryLog::default(),
            faulty: ValidatorSet::default(),
            sets: vec![MemberSet::new(committee)],
            signatures: SignatureLog::default(),
            signers: HashMap::new(),
            term_length,
        }
    }

    /// Checks the votes of `sender` in a message that it sends, in certificates too.
    pub(crate) fn check_message(
        &mut self,
        membership: &Membership,
        message: &Message,
        durable: &DurableState,
    ) -> Result<(), Violation> {
        let sender = membership.own_index;
        let vote = match message {
            Message::Certificate(votes) => votes.get_signed(sender),
            Message::Head(head)
                if head.header.height < membership.set.committee.get_first_height() =>
            {
                None
            }
            Message::Head(head) => head.votes.get_signed(sender),
            message => message.get_vote().copied(),
        };
        vote.filter(|vote| vote.signer == sender)
            .map_or(Ok(()), |vote| self.check_vote(&membership.set, vote, durable))
    }

    /// Checks a batch that `sender` sends.
    pub(crate) fn check_batch(
        &mut self,
        Membership { set, own_index }: &Membership,
        batch: &Batch,
    ) -> Result<(), Violation> {
        let (sender, id) = (set.get_member(*own_index), batch.get_id());
        // An answer to a peer of the previous set still has an id of that set.
        let owner = batch.bind_to_set(&set.committee).map(|batch| batch.get_id().owner);
        if owner != Some(*own_index) || self.faulty.contains(sender) {
            return Ok(());
        }
        let key = set.find_key(sender).expect("`sender` is in `set`");
        self.signatures.insert_batch(key, &BatchId { owner: sender, ..*id })
    }

    /// Checks a head that a validator commits, and may therefore put in certificates for clients.
    pub(crate) fn check_commit(
        &mut self,
        Membership { set, own_index }: &Membership,
        head: &CertifiedHead,
        durable: &DurableState,
    ) -> Result<(), Violation> {
        head.verify(&set.committee).map_err(|error| Violation::Contract(error.to_string()))?;
        if let Some(vote) = head.votes.get_signed(*own_index) {
            self.check_vote(set, vote, durable)?;
        }
        self.tree.commit_head(&head.votes.body)
    }

    /// Checks the state after a committed block.
    pub(crate) fn check_convictions(&self, state: &ChainState) -> Result<(), Violation> {
        let set = &self.sets[state.registry.get_set_number() as usize];
        let honest = set.get_members(state.get_flagged()).difference(self.faulty).iter().next();
        honest.map_or(Ok(()), |validator| Err(Violation::FalseConviction(validator)))
    }

    /// D6 assumes that nobody keeps the abort votes of `signer`, or its votes above `slot`. Its
    /// proposals and notarize votes in the rest of that term must not be contradicted either.
    pub(crate) fn remove_votes(&mut self, signer: ValidatorIndex, slot: (Epoch, u64)) {
        let term_end = (slot.0, self.term_length.get_last_view(View(slot.1)).0);
        self.signatures.retain_votes(signer, |kind, vote_slot| match kind {
            VoteKind::Abort => false,
            VoteKind::Propose | VoteKind::Notarize => vote_slot <= term_end,
            _ => vote_slot <= slot,
        });
        let later_votes = self.signers.iter_mut().filter(|(vote, _)| vote.get_slot() > slot);
        later_votes.for_each(|(_, signers)| signers.remove(signer));
    }

    /// Records the seal `block`, which follows `earlier` blocks, and returns the number of its set.
    pub(crate) fn record_set_change(
        &mut self,
        earlier: &[StoredBlock],
        block: &LedgerBlock,
        head: &Arc<CertifiedHead>,
    ) -> Result<u64, Violation> {
        let height = head.header.height;
        let newest = &self.sets[self.sets.len() - 1].committee;
        if height < newest.get_first_height() {
            return Ok(newest.get_set_at_height(height.next()).get_number());
        }
        let entries: Vec<_> = earlier.iter().flat_map(|it| it.block.iter_entries()).collect();
        let mut frontier = Frontier::default();
        frontier.append_leaves(Entry::compute_leaf_hashes(&entries));
        let seal = block.iter_entries().next().expect("a seal's block holds the seal");
        self.sets.push(MemberSet::new(open_next_set(newest, &frontier, seal, head)?));
        Ok(self.sets.len() as u64 - 1)
    }

    /// `vote` names its signer by its index in `set`.
    fn check_vote(
        &mut self,
        set: &MemberSet,
        vote: Signed<Vote>,
        durable: &DurableState,
    ) -> Result<(), Violation> {
        let vote = &Signed { signer: set.get_member(vote.signer), ..vote };
        let (newest, epoch) = (&self.sets[self.sets.len() - 1].committee, vote.body.epoch);
        if newest.get_set_at_epoch(epoch).get_number() != set.get_number()
            && !self.faulty.contains(vote.signer)
        {
            return Err(Violation::VoteInOtherSet { signer: vote.signer, epoch });
        }
        if self.faulty.contains(vote.signer) || !self.signatures.insert_vote(vote)? {
            return Ok(());
        }
        let kind = vote.body.kind;
        durable.check_vote(&vote.body, &self.tree)?;
        let signers = self.signers.entry(vote.body).or_default();
        signers.insert(vote.signer);
        let signer_count = set.find_indexes(signers.union(self.faulty)).len();
        // B9: a faulty leader can lead a minority along a chain that is never notarized.
        if kind == VoteKind::Accept
            || kind == VoteKind::Notarize
                && (signer_count >= set.committee.get_quorum() || !self.is_pipelined(vote)?)
        {
            self.tree.check_init_order(&vote.body)?;
        }
        if kind.get_commit_threshold(&set.committee).is_some_and(|count| signer_count >= count) {
            self.tree.commit_head(&vote.body)?;
        }
        Ok(())
    }

    /// Returns whether the signer voted for the same head, or its parent, in the previous view of
    /// the term.
    fn is_pipelined(&self, vote: &Signed<Vote>) -> Result<bool, Violation> {
        let view = View(vote.body.round);
        if self.term_length.get_first_view(view) == view {
            return Ok(false);
        }
        let heads = [vote.body.digest, self.tree.get_block(&vote.body.digest)?.header.parent];
        Ok(heads.into_iter().any(|digest| {
            let previous = Vote { round: vote.body.round - 1, digest, ..vote.body };
            self.signers.get(&previous).is_some_and(|signers| signers.contains(vote.signer))
        }))
    }
}
