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
use crate::trace::describe_vote;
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
    #[error("vote {vote} follows {count} attestations, expected at least {expected}")]
    TooFewAttestations { vote: String, count: usize, expected: usize },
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
    /// A header vote counts as the notarize vote for its view and head.
    signers: HashMap<Vote, ValidatorSet>,
    /// For each notarize vote, the validators that have cast it or have attested its view and head.
    attesters: HashMap<Vote, ValidatorSet>,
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
            attesters: HashMap::new(),
            term_length,
        }
    }

    /// Checks the votes and attestations of `sender` in a message that it sends, in certificates too.
    pub(crate) fn check_message(
        &mut self,
        membership: &Membership,
        message: &Message,
        durable: &DurableState,
    ) -> Result<(), Violation> {
        let sender = membership.own_index;
        let attestation = match message {
            Message::Attestation(attestation) => Some(*attestation),
            Message::Notarization(notarization) => notarization.attestations.get_signed(sender),
            _ => None,
        };
        if let Some(attestation) = attestation.filter(|it| it.signer == sender) {
            let vote = attestation.body.to_vote(VoteKind::Notarize);
            self.check_attestation(&membership.set, (sender, vote), durable)?;
        }
        let vote = match message {
            Message::Head(head)
                if head.header.height < membership.set.committee.get_first_height() =>
            {
                None
            }
            Message::Head(head) => head.votes.get_signed(sender),
            message => message.find_signed_vote(sender),
        };
        vote.map_or(Ok(()), |vote| self.check_vote(&membership.set, vote, durable))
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
        if self.faulty.contains(vote.signer) {
            return Ok(());
        }
        self.check_voting_set(set, vote.signer, vote.body.epoch)?;
        if !self.signatures.insert_vote(vote)? {
            return Ok(());
        }
        durable.check_vote(&vote.body, &self.tree)?;
        let (kind, quorum) = (vote.body.kind, set.committee.get_quorum());
        let statement = Vote { kind: kind.get_mark_kind(), ..vote.body };
        self.signers.entry(statement).or_default().insert(vote.signer);
        let signer_count = self.count_signers(set, &statement);
        let has_init_order = match kind {
            VoteKind::Accept => true,
            // Nobody may have built its head. That then gets no attestation, which would be checked.
            VoteKind::Header if self.tree.get_block(&statement.digest).is_err() => false,
            // B9: a faulty leader can lead a minority along a chain that is never notarized.
            VoteKind::Notarize | VoteKind::Header => {
                signer_count >= quorum || !self.is_pipelined(vote.signer, &statement)?
            }
            _ => false,
        };
        if has_init_order {
            self.tree.check_init_order(&vote.body)?;
        }
        if kind == VoteKind::Notarize {
            self.attesters.entry(statement).or_default().insert(vote.signer);
        } else if kind == VoteKind::Finalize {
            self.check_attester_count(set, vote)?;
        }
        if kind.get_commit_threshold(&set.committee).is_some_and(|count| signer_count >= count) {
            self.tree.commit_head(&vote.body)?;
        }
        Ok(())
    }

    /// C2: `vote` is the notarize vote for the view and head that `signer`, an index in `set`, attests.
    fn check_attestation(
        &mut self,
        set: &MemberSet,
        (signer, vote): (ValidatorIndex, Vote),
        durable: &DurableState,
    ) -> Result<(), Violation> {
        let signer = set.get_member(signer);
        if self.faulty.contains(signer) || !self.attesters.entry(vote).or_default().insert(signer) {
            return Ok(());
        }
        self.check_voting_set(set, signer, vote.epoch)?;
        durable.check_data(&vote, &self.tree)?;
        match self.count_signers(set, &vote) >= set.committee.get_quorum() {
            true => self.tree.check_init_order(&vote),
            false => Ok(()),
        }
    }

    /// C3: a finalize vote needs the attestations of a majority. Unless it sent a header vote, its signer
    /// counts as one, because a restart can return a logged notarize vote to it that it has never sent.
    fn check_attester_count(&self, set: &MemberSet, vote: &Signed<Vote>) -> Result<(), Violation> {
        let statement = Vote { kind: VoteKind::Notarize, ..vote.body };
        let mut attesters = self.attesters.get(&statement).copied().unwrap_or_default();
        if !self.signatures.has_header_vote(vote.signer, statement.get_slot()) {
            attesters.insert(vote.signer);
        }
        let count = set.find_indexes(attesters.union(self.faulty)).len();
        let expected = set.committee.get_size() / 2 + 1;
        let violation =
            || Violation::TooFewAttestations { vote: describe_vote(&vote.body), count, expected };
        (count >= expected).then_some(()).ok_or_else(violation)
    }

    fn check_voting_set(
        &self,
        set: &MemberSet,
        signer: ValidatorIndex,
        epoch: Epoch,
    ) -> Result<(), Violation> {
        let newest = &self.sets[self.sets.len() - 1].committee;
        let is_in_set = newest.get_set_at_epoch(epoch).get_number() == set.get_number();
        is_in_set.then_some(()).ok_or(Violation::VoteInOtherSet { signer, epoch })
    }

    /// Counts the members of `set` that have signed `statement`, or are faulty.
    fn count_signers(&self, set: &MemberSet, statement: &Vote) -> usize {
        let signers = self.signers.get(statement).copied().unwrap_or_default();
        set.find_indexes(signers.union(self.faulty)).len()
    }

    /// Returns whether `signer` voted for the same head, or its parent, in the previous view of the term.
    fn is_pipelined(&self, signer: ValidatorIndex, vote: &Vote) -> Result<bool, Violation> {
        let view = View(vote.round);
        if self.term_length.get_first_view(view) == view {
            return Ok(false);
        }
        let heads = [vote.digest, self.tree.get_block(&vote.digest)?.header.parent];
        Ok(heads.into_iter().any(|digest| {
            let previous = Vote { round: vote.round - 1, digest, ..*vote };
            self.signers.get(&previous).is_some_and(|signers| signers.contains(signer))
        }))
    }
}
