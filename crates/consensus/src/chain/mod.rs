//! The committed head, the commit certificates above it, and the tree of uncommitted blocks.
//! Both modes commit through this module.

mod block_tree;
mod catch_up;
mod lag;
mod live_path;
mod pending;
mod shedding;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kiravale_kernel::{Verified, Voter};
use kiravale_types::{
    CertifiedHead, ChainState, Digest, Epoch, Height, ValidatorIndex, ValidatorSet,
    VoteCertificate, VoteKind,
};

pub(crate) use self::block_tree::BlockTree;
pub(crate) use self::catch_up::CatchUp;
use self::pending::PendingCertificates;
use crate::dissemination::Environment;
use crate::dissemination::lane::Lanes;
use crate::{Action, FetchItem, Message, Record, StateRecord};

/// A commit visits all uncommitted blocks and batches, so a replay commits this many at a time.
const REPLAY_COMMIT_BLOCK_COUNT: u64 = 32;
const RECENT_COMMIT_COUNT: usize = 4096;

pub(crate) struct Chain {
    pub tree: BlockTree,
    /// The committed head, with the latest certificate for it.
    head: Option<Arc<CertifiedHead>>,
    /// The votes of `head`.
    head_certificate: Option<Verified<VoteCertificate>>,
    pending: PendingCertificates,
    /// C3: the slot and the attesters of the highest known notarization.
    attesters: ((Epoch, u64), ValidatorSet),
    /// The last committed blocks, oldest first. Never empty. Catch-up leaves gaps.
    recent_commits: VecDeque<RecentCommit>,
}

struct RecentCommit {
    height: Height,
    head: Digest,
    committed_at: Duration,
}

impl Chain {
    pub fn new(state: Arc<ChainState>, head: Option<Arc<CertifiedHead>>, now: Duration) -> Self {
        let commit =
            RecentCommit { height: state.header.height, head: state.head, committed_at: now };
        Self {
            tree: BlockTree::new(state),
            head_certificate: head
                .as_ref()
                .map(|head| Verified::restore(head.votes.clone().into())),
            head,
            pending: PendingCertificates::default(),
            attesters: Default::default(),
            recent_commits: [commit].into(),
        }
    }

    pub fn get_committed(&self) -> &Arc<ChainState> {
        self.tree.get_root()
    }

    pub fn get_height(&self) -> Height {
        self.get_committed().header.height
    }

    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.head.as_ref()
    }

    /// Returns the highest known commit certificate of `epoch`, whether or not its block is built.
    pub fn get_highest_certificate(&self, epoch: Epoch) -> Option<&Verified<VoteCertificate>> {
        let committed = self.head_certificate.as_ref();
        let certificate = self.pending.get_highest_certificate(epoch).or(committed);
        certificate.filter(|certificate| certificate.body.epoch == epoch)
    }

    /// Returns when the committed head last advanced.
    pub fn get_committed_at(&self) -> Duration {
        self.recent_commits.back().map_or(Duration::ZERO, |commit| commit.committed_at)
    }

    /// Returns how long ago this validator committed the block above `height`.
    pub fn compute_lag(&self, height: Height, now: Duration) -> Duration {
        let index = self.recent_commits.partition_point(|commit| commit.height <= height);
        self.recent_commits.get(index).map_or(Duration::ZERO, |commit| now - commit.committed_at)
    }

    /// Returns the header hash of a recently committed block.
    pub fn get_recent_head(&self, height: Height) -> Option<Digest> {
        let index = self.recent_commits.binary_search_by_key(&height, |commit| commit.height);
        Some(self.recent_commits[index.ok()?].head)
    }

    pub fn record_attesters(&mut self, slot: (Epoch, u64), attesters: ValidatorSet) {
        self.attesters = (slot, attesters);
    }

    /// C3: returns validators of which an honest one stores the head that is notarized in `slot`. The
    /// signers of its finalization may all lack it.
    pub fn get_attesters(&self, env: &Environment, slot: (Epoch, u64)) -> ValidatorSet {
        match self.attesters {
            (notarized_slot, attesters) if slot <= notarized_slot => attesters,
            _ => env.get_committee().iter_validators().collect(),
        }
    }

    /// Verifies and keeps a commit certificate from `peer`, unless it adds nothing.
    pub fn handle_certificate(
        &mut self,
        env: &mut Environment,
        peer: ValidatorIndex,
        certificate: Arc<VoteCertificate>,
    ) {
        if certificate.body.epoch >= env.get_committee().get_first_epoch()
            && self.is_new(&certificate)
            && let Some(certificate) = env.verify_certificate(peer, certificate)
        {
            self.insert_certificate(env, certificate);
        }
    }

    /// Keeps a verified commit certificate. It is logged first, because O2's window and the abort
    /// history count from it.
    pub fn insert_certificate(
        &mut self,
        env: &mut Environment,
        certificate: Verified<VoteCertificate>,
    ) {
        // After an abort, the instance is one epoch ahead of the committed state.
        let instance_epoch = self.get_committed().epoch.next();
        if self.is_above_head(&certificate)
            && self.pending.insert_certificate(certificate.clone(), instance_epoch)
        {
            env.log(Message::from(&certificate));
            // Honest holders drop a committed block's proposal, and would be penalized for not answering.
            env.fetcher.retain(|item| {
                !matches!(item, FetchItem::Proposal(vote)
                    if vote.kind == VoteKind::Accept && vote.get_slot() <= certificate.body.get_slot())
            });
            env.request_poll();
        }
    }

    /// Keeps a commit certificate from the vote log.
    pub fn restore_certificate(&mut self, certificate: Verified<VoteCertificate>) {
        if self.is_above_head(&certificate) {
            self.pending.restore_certificate(certificate);
        }
    }

    /// Returns the highest uncommitted block that is held and has a commit certificate.
    pub fn find_pending_head(&self) -> Option<Arc<CertifiedHead>> {
        self.pending.iter_certificates().rev().find_map(|certificate| {
            let header = self.tree.get_block(&certificate.body.digest)?.header;
            Some(Arc::new(CertifiedHead { header, votes: (**certificate).clone() }))
        })
    }

    /// Commits the certified blocks that are built, and returns whether the head advanced.
    pub fn poll_commit(
        &mut self,
        env: &mut Environment,
        lanes: &mut Lanes,
        voter: &mut Voter,
    ) -> bool {
        let (mut highest, mut is_replaying) = (None, false);
        let mut resolve_block = |chain: &mut Self, certificate: &Verified<VoteCertificate>| {
            let holders = match certificate.body.kind {
                VoteKind::Finalize => chain.get_attesters(env, certificate.body.get_slot()),
                _ => certificate.iter_signers().collect(),
            };
            chain.tree.resolve_block(env, lanes, certificate.body.digest, holders, true)
        };
        let pending = std::mem::take(&mut self.pending);
        let mut certificates = pending.iter_certificates();
        for certificate in certificates.by_ref() {
            let Ok(state) = resolve_block(self, certificate) else {
                is_replaying = self.tree.is_rebuilding(&certificate.body.digest);
                break;
            };
            highest = Some((state, certificate.clone()));
        }
        // F6: the later blocks would otherwise wait for their data one after another.
        if let Some(last) = certificates.next_back().filter(|_| !is_replaying) {
            let _ = resolve_block(self, last);
        }
        self.pending = pending;
        let Some((state, certificate)) = highest else { return false };
        if is_replaying && state.header.height.0 < self.get_height().0 + REPLAY_COMMIT_BLOCK_COUNT {
            return false;
        }
        let Some(head) = voter.commit_block(&state, &certificate) else { return false };
        if state.header.height > self.get_height() {
            env.push_action(Action::Commit(head.clone()));
        } else {
            self.tree.discard_failed_blocks(env, certificate.body.get_slot());
        }
        self.advance_head(env, (head, certificate), state)
    }

    /// D5: takes a head that catch-up has stored, and returns whether the committed height rose.
    pub fn handle_caught_up(
        &mut self,
        env: &mut Environment,
        voter: &mut Voter,
        head: &CertifiedHead,
        state: Arc<ChainState>,
    ) -> bool {
        let has_advanced =
            Verified::verify_head(env.get_committee(), head).is_some_and(|certificate| {
                let head = voter.commit_block(&state, &certificate);
                head.is_some_and(|head| self.advance_head(env, (head, certificate), state))
            });
        if has_advanced && let Some(record) = self.build_head_record(voter) {
            env.log(record);
        }
        has_advanced
    }

    /// C6. A set without header votes needs no such record, and its logs keep their format.
    pub fn build_head_record(&self, voter: &Voter) -> Option<Record> {
        let head = self.head.as_ref().filter(|_| voter.are_header_votes_permitted())?;
        Some(Record::State(StateRecord::StoredHead(head.votes.body)))
    }

    /// Moves the committed head, and returns whether its height rose.
    fn advance_head(
        &mut self,
        env: &Environment,
        (head, certificate): (Arc<CertifiedHead>, Verified<VoteCertificate>),
        state: Arc<ChainState>,
    ) -> bool {
        if !self.is_above_head(&head.votes) {
            return false;
        }
        self.pending.prune_certificates(head.votes.body.get_slot());
        (self.head, self.head_certificate) = (Some(head), Some(certificate));
        if state.header.height <= self.get_height() {
            return false;
        }
        for (height, head) in self.tree.advance_root(state) {
            if self.recent_commits.len() == RECENT_COMMIT_COUNT {
                self.recent_commits.pop_front();
            }
            self.recent_commits.push_back(RecentCommit {
                height,
                head,
                committed_at: env.get_time(),
            });
        }
        true
    }

    pub fn count_items(&self) -> usize {
        self.pending.count_items() + self.tree.count_items()
    }

    /// A certificate before `first_epoch` names the validators of the previous set (B8).
    pub fn append_records(&self, records: &mut Vec<Record>, first_epoch: Epoch) {
        self.tree.append_records(records);
        let committed = self.head.iter().filter(|head| head.votes.body.epoch >= first_epoch);
        let committed = committed.map(|head| Arc::new(head.votes.clone()));
        let certificates =
            committed.chain(self.pending.iter_certificates().map(Verified::to_shared));
        records.extend(certificates.map(|certificate| Message::Certificate(certificate).into()));
    }

    fn is_new(&self, certificate: &VoteCertificate) -> bool {
        self.is_above_head(certificate) && !self.pending.contains_slot(certificate.body.get_slot())
    }

    fn is_above_head(&self, certificate: &VoteCertificate) -> bool {
        self.head
            .as_ref()
            .is_none_or(|head| head.votes.body.get_slot() < certificate.body.get_slot())
    }

    /// G4: `state` is that of the committed seal, with the indexes of the next set.
    pub fn enter_next_set(&mut self, state: Arc<ChainState>) {
        self.tree.enter_next_set(state);
        (self.pending, self.attesters) = Default::default();
    }
}
