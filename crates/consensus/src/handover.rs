//! The handover from an aborted optimistic epoch: this validator's abort history (A3), the
//! histories of the others, and the handover entries that name a quorum of them (H1).

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_kernel::{AbortedEpoch, InitHistory, Verified, Voter};
use kiravale_types::{ChainState, Digest, Handover, ValidatorIndex, ValidatorSet, VoteKind};

use crate::instance::Context;
use crate::readiness::{NotReady, Readiness};
use crate::{FetchItem, Message, SignedHistory};

/// It lives from the abort until a handover commits.
pub(crate) struct HandoverState {
    aborted: AbortedEpoch,
    /// By signer and digest.
    histories: BTreeMap<(ValidatorIndex, Digest), Verified<SignedHistory>>,
    /// The result of H2 for each set of histories that was evaluated, per abort certificate.
    init_histories: BTreeMap<Vec<(ValidatorIndex, Digest)>, Vec<Arc<InitHistory>>>,
}

impl HandoverState {
    pub fn new(aborted: AbortedEpoch) -> Self {
        Self { aborted, histories: BTreeMap::new(), init_histories: BTreeMap::new() }
    }

    /// A3: signs this validator's abort history, once.
    pub fn send_own_history(&self, Context { env, chain, voter, .. }: &mut Context) {
        let epoch = self.aborted.get_epoch();
        if voter.can_cast(VoteKind::Abort, epoch, voter.get_abort_round(epoch)) {
            voter.sign_abort_history(env, &self.aborted, chain.get_highest_certificate(epoch));
        }
    }

    /// Keeps the first history of each validator, and any other that a handover names.
    pub fn handle_history(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        signed: Arc<SignedHistory>,
    ) {
        let Context { env, chain, .. } = context;
        let vote = signed.vote;
        let key = (vote.signer, vote.body.digest);
        let item = FetchItem::AbortHistory(key.0, key.1);
        let is_first =
            vote.signer == from && self.histories.keys().all(|&(signer, _)| signer != from);
        if self.histories.contains_key(&key) || !(is_first || env.fetcher.is_requested(&item)) {
            return;
        }
        let Some(signed) = env.require_verified(from, self.aborted.verify_history(signed)) else {
            return env.count_branch("history_invalid");
        };
        env.fetcher.complete(&item);
        if let Some(commit) = signed.get_commit_certificate() {
            chain.insert_certificate(env, commit);
        }
        self.histories.insert(key, signed);
    }

    /// Returns a handover that names a quorum of the histories held, if there are enough.
    pub fn build_handover(&self, quorum: usize) -> Option<Handover> {
        let mut histories: Vec<_> = self.histories.keys().copied().collect();
        histories.dedup_by_key(|(signer, _)| *signer);
        histories.truncate(quorum);
        (histories.len() == quorum)
            .then(|| Handover { abort: (**self.aborted.get_certificate()).clone(), histories })
    }

    /// H1: returns the state at the end of the init history of `handover`, which the handover block
    /// must extend. `holders` have the histories.
    pub fn resolve_init_state(
        &mut self,
        context: &mut Context,
        handover: &Handover,
        holders: ValidatorSet,
    ) -> Readiness<Arc<ChainState>> {
        let init_history = self.resolve_init_history(context, handover, holders)?;
        Self::resolve_init_head(context, &init_history, holders)
    }

    /// Returns only the init history, which needs no block.
    pub fn resolve_init_history(
        &mut self,
        context: &mut Context,
        handover: &Handover,
        holders: ValidatorSet,
    ) -> Readiness<Arc<InitHistory>> {
        let mut evaluated = self.init_histories.get(&handover.histories).into_iter().flatten();
        match evaluated.find(|known| known.get_handover() == handover) {
            Some(known) => Ok(known.clone()),
            None => self.evaluate_handover(context, handover, holders),
        }
    }

    /// Returns the state at the end of `init_history`.
    pub fn resolve_init_head(
        Context { env, lanes, chain, .. }: &mut Context,
        init_history: &InitHistory,
        holders: ValidatorSet,
    ) -> Readiness<Arc<ChainState>> {
        let holders = add_signers(holders, init_history.get_handover());
        chain.tree.resolve_block(env, lanes, init_history.get_head().1, holders, true)
    }

    pub fn count_items(&self) -> usize {
        self.histories.len() + self.init_histories.len()
    }

    pub fn get_history(&self, signer: ValidatorIndex, digest: Digest) -> Option<Message> {
        self.histories.get(&(signer, digest)).map(Verified::to_shared).map(Message::AbortHistory)
    }

    /// The prepare certificate comes first: on replay, the abort ends the instance that takes it.
    pub fn iter_retained_messages(&self, voter: &Voter) -> impl Iterator<Item = Message> + use<> {
        let prepare = voter.get_prepare(self.aborted.get_epoch()).map(Message::from);
        prepare.into_iter().chain([Message::Abort(self.aborted.get_certificate().to_shared())])
    }

    /// Has the kernel compute the init history, and fetches its missing histories or blocks.
    fn evaluate_handover(
        &mut self,
        Context { env, chain, .. }: &mut Context,
        handover: &Handover,
        holders: ValidatorSet,
    ) -> Readiness<Arc<InitHistory>> {
        let keys = &handover.histories;
        let result = self.aborted.compute_init_history(handover, |key| self.histories.get(key));
        if let Err(NotReady::Pending) = result {
            for &(signer, digest) in keys.iter().filter(|key| !self.histories.contains_key(key)) {
                let holders = holders.union([signer].into_iter().collect());
                env.fetch(FetchItem::AbortHistory(signer, digest), holders);
            }
        }
        let init_history = Arc::new(result?);
        let evaluated = self.init_histories.entry(keys.clone()).or_default();
        if evaluated.is_empty() {
            let head = init_history.get_head();
            if head.0 > init_history.get_certified_height() {
                env.count_branch("init_history_extended");
            }
            // Parent links alone would reveal the missing blocks one round trip at a time.
            let seal = self.aborted.get_seal();
            let mut chains =
                keys.iter().map(|key| Vec::from_iter(self.histories[key].history.iter_chain(seal)));
            for (height, hash) in chains.find(|chain| chain.contains(&head)).unwrap_or_default() {
                if height <= head.0
                    && height > chain.get_height()
                    && chain.tree.get_block(&hash).is_none()
                {
                    env.fetch(FetchItem::Block(hash), add_signers(holders, handover));
                }
            }
        }
        evaluated.push(init_history.clone());
        Ok(init_history)
    }
}

/// Returns `holders` and the signers of the histories that the valid `handover` names.
fn add_signers(holders: ValidatorSet, handover: &Handover) -> ValidatorSet {
    holders.union(handover.histories.iter().map(|&(signer, _)| signer).collect())
}
