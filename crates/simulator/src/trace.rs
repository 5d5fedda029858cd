//! A readable record of the latest steps of a run.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_consensus::{Action, Event, LinkEvent, Message, Recipient, Record, StateRecord};
use kiravale_types::{BatchId, Block, Digest, Signed, Vote, VoteCertificate, VoteKind};

use crate::NodeId;

/// Keeps the latest lines. With a capacity of 0 nothing is formatted.
pub(crate) struct Trace {
    lines: VecDeque<String>,
    capacity: usize,
}

impl Trace {
    pub(crate) fn new(capacity: usize) -> Self {
        Self { lines: VecDeque::new(), capacity }
    }

    /// Appends the line that `describe` returns, if any.
    pub(crate) fn record(
        &mut self,
        now: Duration,
        node: Option<NodeId>,
        describe: impl FnOnce() -> Option<String>,
    ) {
        if self.capacity > 0
            && let Some(text) = describe()
        {
            if self.lines.len() == self.capacity {
                self.lines.pop_front();
            }
            let subject = node.map_or("***".to_owned(), |node| format!("n{node:<2}"));
            self.lines.push_back(format!("{:9.4} {subject} {text}\n", now.as_secs_f64()));
        }
    }

    pub(crate) fn format(&self) -> String {
        self.lines.iter().map(String::as_str).collect()
    }
}

/// Returns `None` for heartbeats and syncs, which would hide everything else.
pub(crate) fn describe_event(event: &Event) -> Option<String> {
    Some(match event {
        Event::Message(peer, message) => format!("  <- v{peer} {}", describe_message(message)?),
        Event::Batch(peer, batch) | Event::RelayedBatch(peer, batch, _) => {
            format!("  <- v{peer} {}", describe_batch(batch.get_id()))
        }
        Event::Link(_, LinkEvent::Message(set_number, message)) => {
            format!("  <- set {set_number} {}", describe_message(message)?)
        }
        Event::Link(_, input) => format!("  <- another set {input:?}"),
        Event::Requests(requests) => format!("  receives {} requests", requests.len()),
        Event::PeerConnected(peer) => format!("  connected to v{peer}"),
        Event::BatchVerified { id, is_valid } => {
            format!("  verified {} is_valid={is_valid}", describe_batch(id))
        }
        Event::BlockBuilt(id, state) => {
            let result = state.as_ref().map(|state| shorten(&state.head));
            format!("  built #{} {}", id.0, result.as_deref().unwrap_or("nothing"))
        }
        Event::CaughtUp(head, _) => format!("  caught up to height {}", head.header.height),
        Event::LedgerChecked { height, .. } => format!("  checked ledger to height {height}"),
        Event::FreshHeadRequested => "  fresh head requested".to_owned(),
        Event::Evidence(evidence) | Event::UndecidedEvidence(evidence) => {
            format!("receives evidence: {}", evidence.get_kind())
        }
        Event::LedgerCheckFailed
        | Event::SealedLogRotationRequested
        | Event::StopRequested
        | Event::PeerDisconnected(_)
        | Event::MessagesDelayed(_)
        | Event::DownloadAdvanced
        | Event::DamageFound(_)
        | Event::DamageRepaired
        | Event::ChallengeFinished { .. } => format!("{event:?}"),
        Event::Synced(_) | Event::Backlog(_) | Event::Demand(_) => return None,
    })
}

/// Returns `None` for heartbeats and for the log actions that a later message implies.
pub(crate) fn describe_action(action: &Action) -> Option<String> {
    let describe_recipient = |recipient: &Recipient| match recipient {
        Recipient::All => "all".to_owned(),
        Recipient::One(peer) => format!("v{peer}"),
    };
    Some(match action {
        Action::Send(recipient, message) => {
            format!("-> {} {}", describe_recipient(recipient), describe_message(message)?)
        }
        Action::SendBatch(recipient, batch, ..) => {
            format!("-> {} {}", describe_recipient(recipient), describe_batch(batch.get_id()))
        }
        Action::Log(Record::State(
            record @ (StateRecord::StateLost
            | StateRecord::Rejoined(..)
            | StateRecord::RejoinedAtBlock(..)),
        )) => format!("logs {record:?}"),
        Action::Log(_) | Action::Sync(_) | Action::VerifyBatch { .. } => return None,
        Action::RotateLog(records) => format!("rotates its log with {} records", records.len()),
        Action::Build(id, draft) => format!("builds #{} on {}", id.0, shorten(&draft.parent)),
        Action::Commit(head) => {
            format!("COMMITS height {} by {}", head.header.height, describe_votes(&head.votes))
        }
        Action::DiscardBlocks(hashes) => format!("discards {} blocks", hashes.len()),
        Action::Refuse(requests, reason) => format!("refuses {}: {reason:?}", requests.len()),
        Action::CatchUp { .. } | Action::CheckLedger { .. } => format!("{action:?}"),
    })
}

pub(crate) fn describe_vote(vote: &Vote) -> String {
    format!("{:?} e{} r{} {}", vote.kind, vote.epoch, vote.round, shorten(&vote.digest))
}

pub(crate) fn describe_batch(id: &BatchId) -> String {
    let rejoin =
        id.incarnation.rejoin_position.map_or(String::new(), |position| format!("{position}."));
    let (counter, digest) = (id.incarnation.start_counter, shorten(&id.digest));
    format!("batch v{}/{rejoin}{counter}/{} {digest}", id.owner, id.sequence)
}

pub(crate) fn shorten(digest: &Digest) -> String {
    digest.to_string()[..6].to_owned()
}

fn describe_message(message: &Message) -> Option<String> {
    let describe_signed =
        |vote: &Signed<Vote>| format!("{} by v{}", describe_vote(&vote.body), vote.signer);
    Some(match message {
        Message::Heartbeat(_) | Message::RoundTrips(_) | Message::VotePlan(_) => return None,
        Message::Announcements(announcements) => {
            let items = announcements.iter().map(|announcement| {
                let suffix = if announcement.is_verified { " verified" } else { "" };
                describe_batch(&announcement.id) + suffix
            });
            format!("holds {}", items.collect::<Vec<_>>().join(", "))
        }
        Message::Block(block) => describe_block(block),
        Message::Head(head) => {
            format!("head {} {}", head.header.height, describe_votes(&head.votes))
        }
        Message::Vote(vote) => describe_vote(&vote.body),
        Message::Certificate(votes) => format!("certificate {}", describe_votes(votes)),
        Message::Attestation(signed) => {
            format!("attestation {}", describe_vote(&signed.body.to_vote(VoteKind::Notarize)))
        }
        Message::Notarization(notarization) => {
            let [notarize, header] = notarization.list_votes().map(|votes| describe_votes(&votes));
            let attesters = notarization.attestations.iter_signers().map(|signer| signer.0);
            format!(
                "notarization {notarize}, {header}, attested by {:?}",
                Vec::from_iter(attesters)
            )
        }
        Message::OptimisticProposal(proposal) => {
            format!(
                "proposal {}: {}",
                describe_signed(&proposal.vote),
                describe_block(&proposal.block)
            )
        }
        Message::BftProposal(proposal) => {
            let content = proposal.block.as_deref().map(describe_block);
            let content = content.unwrap_or_else(|| format!("empty {}", shorten(&proposal.head)));
            let output = proposal.vrf_proof.map(|proof| shorten(&proof.get_output()));
            let (vote, parent_view) = (describe_signed(&proposal.vote), proposal.parent_view);
            format!("{vote} parent_view={parent_view} vrf={output:?}: {content}")
        }
        Message::Complaint(complaint) => format!("{:?}", complaint.body),
        Message::Abort(abort) => format!("abort e{}: {}", abort.get_epoch(), abort.get_cause()),
        Message::AbortHistory(signed) => {
            let history = &signed.history;
            let [commit, prepare] = [&history.commit, &history.prepare]
                .map(|votes| votes.as_ref().map(|votes| votes.body.round));
            let accepted: Vec<_> = history.accepted.iter().map(|header| header.height.0).collect();
            let vote = describe_signed(&signed.vote);
            format!("{vote} commit={commit:?} prepare={prepare:?} accepted={accepted:?}")
        }
        Message::Match(signed) => {
            let body = &signed.body;
            format!("match e{} height {} is_ready={}", body.epoch, body.height, body.is_ready)
        }
        Message::Evidence(evidence) => {
            format!("evidence: {:?} {}", evidence.accused, evidence.get_kind())
        }
        Message::Rejoin(_) => "rejoin request".to_owned(),
        Message::RecoveryQuery { .. } => "recovery query".to_owned(),
        Message::RecoveryAnswer { head, votes, .. } => {
            let votes: Vec<_> = votes.iter().map(|vote| describe_vote(&vote.body)).collect();
            let height = head.as_ref().map_or(0, |head| head.header.height.0);
            format!("recovery answer height {height} votes={votes:?}")
        }
        other => format!("{other:?}"),
    })
}

fn describe_votes(votes: &VoteCertificate) -> String {
    format!("{} x {}", votes.signatures.len(), describe_vote(&votes.body))
}

fn describe_block(block: &Block) -> String {
    let Block { header, inputs } = block;
    let (hash, parent) = (shorten(&header.compute_hash()), shorten(&header.parent));
    let tips = inputs.tips.iter().map(|tip| format!(", {}", describe_batch(tip)));
    let entry = inputs.system_entry.iter().map(|entry| format!(", {:?}", entry.get_kind()));
    let content: String = tips.chain(entry).collect();
    format!("block {} {hash} on {parent}{content}", header.height)
}
