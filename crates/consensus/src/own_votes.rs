//! Connects the kernel's [`Voter`] to the vote log and to the network (D1).

use std::time::Duration;

use kiravale_kernel::{Verified, VoteLog, VoteMessage, Voter};
use kiravale_types::{VoteCertificate, VoteKind};

use crate::environment::Environment;
use crate::{Message, Recipient, Record, StateRecord, SyncTicket};

impl VoteLog for Environment {
    fn append_certificate(&mut self, certificate: &Verified<VoteCertificate>) {
        self.log(Message::from(certificate));
    }

    fn append_vote(&mut self, message: &VoteMessage) -> SyncTicket {
        self.log(Message::from(message));
        self.request_sync()
    }

    fn is_synced(&self, ticket: SyncTicket) -> bool {
        Environment::is_synced(self, ticket)
    }
}

/// Broadcasts the next vote that has become durable, and returns it for local delivery.
pub(crate) fn release_synced(
    env: &mut Environment,
    voter: &mut Voter,
    released_at: &mut Duration,
) -> Option<Message> {
    // A socket write costs far more than its bytes. Under heavy congestion, commit and finalize votes
    // wait up to one pacing interval for an accept or notarize vote to share a packet with.
    let iter_synced = || voter.iter_unreleased().take_while(|&(ticket, _)| env.is_synced(ticket));
    let is_deferrable = iter_synced().next().is_some()
        && iter_synced().all(|(_, kind)| matches!(kind, VoteKind::Commit | VoteKind::Finalize));
    if is_deferrable
        && env.peers.get_queueing_margin() > env.config.parameters.min_pacing_interval
        && *released_at != env.get_time()
        && !env.is_due(*released_at + env.peers.get_pacing_interval() * 5 / 4)
    {
        return None;
    }
    let message = Message::from(&voter.release_synced(env)?);
    *released_at = env.get_time();
    env.send(Recipient::All, message.clone());
    Some(message)
}

/// Raises the marks of `voter` to a logged message, if it carries a vote.
pub(crate) fn restore_vote(voter: &mut Voter, message: &Message) {
    voter.restore_vote(match message.clone() {
        Message::Vote(vote) => VoteMessage::Vote(vote),
        Message::OptimisticProposal(proposal) => VoteMessage::OptimisticProposal(proposal),
        Message::BftProposal(proposal) => VoteMessage::BftProposal(proposal),
        Message::AbortHistory(history) => VoteMessage::AbortHistory(history),
        _ => return,
    });
}

/// Appends the records that restore the marks of `voter`, and the votes that wait for a sync.
pub(crate) fn append_records(voter: &Voter, records: &mut Vec<Record>) {
    let rejoined = voter.get_rejoin_slot().map(|(epoch, view)| StateRecord::Rejoined(epoch, view));
    let reconstructed = voter
        .get_reconstruction()
        .map(|(slot, accepted)| StateRecord::Reconstructed { slot, accepted });
    records.extend(rejoined.into_iter().chain(reconstructed).map(Record::State));
    records.extend(voter.iter_retained_votes().map(|message| Message::from(message).into()));
}

impl From<&VoteMessage> for Message {
    fn from(message: &VoteMessage) -> Self {
        match message.clone() {
            VoteMessage::Vote(vote) => Self::Vote(vote),
            VoteMessage::OptimisticProposal(proposal) => Self::OptimisticProposal(proposal),
            VoteMessage::BftProposal(proposal) => Self::BftProposal(proposal),
            VoteMessage::AbortHistory(history) => Self::AbortHistory(history),
        }
    }
}

impl From<&Verified<VoteCertificate>> for Message {
    fn from(certificate: &Verified<VoteCertificate>) -> Self {
        Self::Certificate(certificate.to_shared())
    }
}
