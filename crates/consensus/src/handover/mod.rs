//! The handover from an aborted optimistic epoch: this validator's abort history (A3), the
//! histories of the others, and the handover entries that name a quorum of them (H1).

mod init_history;

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_types::{
    ChainState, Digest, Epoch, Handover, ValidatorIndex, ValidatorSet, Vote, VoteKind,
};

use self::init_history::find_start_block;
pub use self::init_history::{BlockReference, select_init_head};
use crate::instance::{Abort, Context};
use crate::readiness::{NotReady, Readiness};
use crate::voter::Attachment;
use crate::{AbortHistory, FetchItem, Message, SignedHistory};

/// It lives from the abort until a handover commits.
pub(crate) struct HandoverState {
    abort: Abort,
    aborted_epoch: Epoch,
    /// The seal that opened the aborted epoch.
    seal: BlockReference,
    /// Valid histories, by signer and digest.
    histories: BTreeMap<(ValidatorIndex, Digest), Arc<SignedHistory>>,
    /// The result of H2 for each set of histories that was evaluated.
    init_heads: BTreeMap<Vec<(ValidatorIndex, Digest)>, Digest>,
}

impl HandoverState {
    /// `committed` is a state of the aborted epoch.
    pub fn new(abort: Abort, committed: &ChainState) -> Self {
        Self {
            aborted_epoch: abort.certificate.get_epoch(),
            abort,
            seal: (committed.epoch_start_height, committed.epoch_start_head),
            histories: BTreeMap::new(),
            init_heads: BTreeMap::new(),
        }
    }

    /// A3: signs this validator's abort history, once.
    pub fn send_own_history(&self, context: &mut Context) {
        let Context { env, chain, voter, .. } = context;
        let epoch = self.aborted_epoch;
        if !voter.can_cast(VoteKind::Abort, epoch, 0) {
            return;
        }
        let commit = chain.get_highest_certificate(epoch).cloned().map(Arc::new);
        let base = commit.as_ref().map_or(self.seal.1, |commit| commit.body.digest);
        let last_accepted =
            voter.get_last_vote(VoteKind::Accept, epoch).map_or(base, |vote| vote.digest);
        let ancestors =
            chain.tree.iter_ancestors(last_accepted).take_while(|&(hash, _)| hash != base);
        let mut accepted: Vec<_> = ancestors.map(|(_, header)| *header).collect();
        accepted.reverse();
        if accepted.first().is_some_and(|first| first.parent != base) {
            env.count_branch("history_conflicts_with_commit");
            accepted.clear();
        }
        let history = AbortHistory { commit, prepare: self.abort.prepare.clone(), accepted };
        let vote =
            Vote { kind: VoteKind::Abort, epoch, round: 0, digest: history.compute_digest() };
        voter.cast(env, vote, Attachment::History(history));
    }

    /// Keeps the first history of each validator, and any other that a handover names.
    pub fn handle_history(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        signed: Arc<SignedHistory>,
    ) {
        let Context { env, chain, .. } = context;
        let SignedHistory { history, vote } = &*signed;
        let key = (vote.signer, vote.body.digest);
        let item = FetchItem::AbortHistory(key.0, key.1);
        let is_first =
            vote.signer == from && self.histories.keys().all(|&(signer, _)| signer != from);
        if self.histories.contains_key(&key) || !(is_first || env.fetcher.is_requested(&item)) {
            return;
        }
        let epoch = self.aborted_epoch;
        let is_valid = vote.body
            == Vote { kind: VoteKind::Abort, epoch, round: 0, digest: history.compute_digest() }
            && env.get_committee().verify(vote)
            && history.is_valid(env.get_committee(), epoch, self.seal);
        if !env.require_valid(from, is_valid) {
            env.count_branch("history_invalid");
            return;
        }
        env.fetcher.complete(&item);
        if let Some(commit) = &history.commit {
            chain.insert_certificate(env, commit.clone());
        }
        self.histories.insert(key, signed);
    }

    /// Returns a handover that names a quorum of the histories held, if there are enough.
    pub fn build_handover(&self, quorum: usize) -> Option<Handover> {
        let mut histories: Vec<_> = self.histories.keys().copied().collect();
        histories.dedup_by_key(|(signer, _)| *signer);
        histories.truncate(quorum);
        (histories.len() == quorum)
            .then(|| Handover { abort: (*self.abort.certificate).clone(), histories })
    }

    /// H1: checks `handover`, and returns the state at the end of its init history, which the
    /// handover block must extend. `holders` have the histories.
    pub fn resolve_init_state(
        &mut self,
        context: &mut Context,
        handover: &Handover,
        holders: ValidatorSet,
    ) -> Readiness<Arc<ChainState>> {
        let Context { env, lanes, chain, .. } = context;
        let committee = env.config.committee.clone();
        let Handover { abort, histories: keys } = handover;
        let is_well_formed = keys.len() == committee.get_quorum()
            && keys.is_sorted_by(|first, second| first.0 < second.0)
            && keys.iter().all(|&(signer, _)| committee.contains(signer))
            && abort.get_epoch() == self.aborted_epoch
            && (*abort == *self.abort.certificate || abort.verify(&committee));
        if !is_well_formed {
            return Err(NotReady::Invalid);
        }
        let block_holders = holders.union(keys.iter().map(|&(signer, _)| signer).collect());
        if !self.init_heads.contains_key(keys) {
            let histories: Vec<_> =
                keys.iter().filter_map(|key| Some(&self.histories.get(key)?.history)).collect();
            if histories.len() < keys.len() {
                for &(signer, digest) in keys.iter().filter(|key| !self.histories.contains_key(key))
                {
                    env.fetch(
                        FetchItem::AbortHistory(signer, digest),
                        holders.union([signer].into_iter().collect()),
                    );
                }
                return Err(NotReady::Pending);
            }
            let (init_height, init_head) = select_init_head(&committee, self.seal, &histories);
            if init_height > find_start_block(self.seal, &histories).0 {
                env.count_branch("init_history_extended");
            }
            // Parent links alone would reveal the missing blocks one round trip at a time.
            let mut chains =
                histories.iter().map(|history| history.iter_chain(self.seal).collect::<Vec<_>>());
            for (height, hash) in
                chains.find(|chain| chain.contains(&(init_height, init_head))).unwrap_or_default()
            {
                if height <= init_height
                    && height > chain.get_height()
                    && chain.tree.get_block(&hash).is_none()
                {
                    env.fetch(FetchItem::Block(hash), block_holders);
                }
            }
            self.init_heads.insert(keys.clone(), init_head);
        }
        chain.tree.resolve_block(env, lanes, self.init_heads[keys], block_holders, true)
    }

    pub fn count_items(&self) -> usize {
        self.histories.len() + self.init_heads.len()
    }

    pub fn get_history(&self, signer: ValidatorIndex, digest: Digest) -> Option<Message> {
        self.histories.get(&(signer, digest)).cloned().map(Message::AbortHistory)
    }

    /// The prepare certificate comes first: on replay, the abort ends the instance that takes it.
    pub fn iter_retained_messages(&self) -> impl Iterator<Item = Message> {
        let prepare = self.abort.prepare.clone().map(Message::Certificate);
        prepare.into_iter().chain([Message::Abort(self.abort.certificate.clone())])
    }
}
