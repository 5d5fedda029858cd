//! Signs a different false abort history for each group of peers (A3), and proposes handovers that
//! extend its committed head instead of the init history (H2).

use std::sync::Arc;

use kiravale_types::{BlockDraft, Digest, EntryKind, Header, Height, Vote};

use super::rebuilder::{Rebuilder, get_block};
use super::{Context, Strategy};
use crate::{AbortHistory, Action, Event, Message, Recipient, SignedHistory, Status};

const FORGED_BLOCK_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct FalsifyHandover {
    committed_head: Option<Digest>,
    rebuilder: Rebuilder,
}

impl Strategy for FalsifyHandover {
    fn filter_event(&mut self, event: Event, _context: &mut Context) -> Option<Event> {
        self.rebuilder.observe_event(&event);
        Some(event)
    }

    fn filter_action(&mut self, action: Action, context: &mut Context) {
        if let Action::Commit(head) = &action {
            self.committed_head = Some(head.votes.body.digest);
        }
        match action {
            Action::Send(recipient, Message::AbortHistory(signed))
                if signed.vote.signer == context.config.own_index =>
            {
                for peer in context.list_peers(recipient) {
                    let history = falsify_history(&signed, peer.as_usize(), context);
                    let digest = history.compute_digest();
                    let vote = context.sign(Vote { digest, ..signed.vote.body });
                    let message = Message::AbortHistory(Arc::new(SignedHistory { history, vote }));
                    context.send(Recipient::One(peer), message);
                }
            }
            action => self.rebuilder.intercept_proposals(action, context, is_handover),
        }
    }

    fn poll(&mut self, _status: &Status, context: &mut Context) {
        let drop_init_history = |draft: &mut BlockDraft| {
            draft.parent = self.committed_head.unwrap_or(draft.parent);
            draft.inputs.tips.clear();
            draft.batches.clear();
        };
        while let Some(rebuilt) = self.rebuilder.poll_rebuilt(context, drop_init_history) {
            context.send(rebuilt.recipient, rebuilt.variant.unwrap_or(rebuilt.original));
        }
    }
}

fn is_handover(message: &Message) -> bool {
    let entry = get_block(message).and_then(|block| block.inputs.system_entry.as_ref());
    entry.is_some_and(|entry| entry.get_kind() == EntryKind::Handover)
}

fn falsify_history(signed: &SignedHistory, peer_index: usize, context: &Context) -> AbortHistory {
    let commit = signed.history.commit.clone();
    let mut accepted = forge_chain(signed, context);
    match peer_index % 3 {
        0 => AbortHistory { commit: None, prepare: None, accepted: Vec::new() },
        1 => AbortHistory { commit, prepare: None, accepted },
        _ => {
            // The first header's parent link no longer verifies.
            accepted.reverse();
            AbortHistory { commit, prepare: None, accepted }
        }
    }
}

/// The chain depends on its base alone, so validators with this behavior agree on it.
fn forge_chain(signed: &SignedHistory, context: &Context) -> Vec<Header> {
    let base = match (&signed.history.commit, signed.history.accepted.first()) {
        (Some(commit), _) => Some((Height(commit.body.round).next(), commit.body.digest)),
        (None, first) => first.map(|header| (header.height, header.parent)),
    };
    let (epoch, template) =
        (signed.vote.body.epoch, Header::new_genesis(&context.config.committee));
    let first = base.map(|(height, parent)| Header { height, parent, epoch, ..template });
    let forge_child = |header: &Header| {
        Some(Header { height: header.height.next(), parent: header.compute_hash(), ..*header })
    };
    std::iter::successors(first, forge_child).take(FORGED_BLOCK_COUNT).collect()
}
