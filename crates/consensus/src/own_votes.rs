//! Connects the kernel's [`Voter`] to the vote log and to the network (D1).

use kiravale_kernel::{Verified, ViewCertificate, VoteLog, VoteMessage, Voter};
use kiravale_types::VoteCertificate;

use crate::dissemination::Environment;
use crate::instance::{Context, Instance};
use crate::{Message, Recipient, Record, StateRecord, SyncTicket};

impl VoteLog for Environment {
    fn append_certificate(&mut self, certificate: &ViewCertificate) {
        self.log(Message::from(certificate));
    }

    fn append_vote(&mut self, message: &VoteMessage) -> SyncTicket {
        self.log(Message::from(message));
        self.request_sync()
    }

    fn request_sync(&mut self) -> SyncTicket {
        Environment::request_sync(self)
    }

    fn is_synced(&self, ticket: SyncTicket) -> bool {
        Environment::is_synced(self, ticket)
    }
}

/// Sends the next vote that has become durable, and returns it for local delivery.
pub(crate) fn release_synced(
    Context { env, voter, .. }: &mut Context,
    instance: &mut dyn Instance,
) -> Option<Message> {
    let message = Message::from(&voter.release_synced(env)?);
    match instance.route_own_vote(env, &message) {
        Some(peers) => peers.iter().for_each(|it| env.send(Recipient::One(it), message.clone())),
        None => env.send(Recipient::All, message.clone()),
    }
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
    let rejoined_at_block =
        voter.get_rejoin_block().map(|(epoch, height)| StateRecord::RejoinedAtBlock(epoch, height));
    let reconstructed = voter
        .get_reconstruction()
        .map(|(slot, accepted)| StateRecord::Reconstructed { slot, accepted });
    records.extend(
        [rejoined, rejoined_at_block, reconstructed].into_iter().flatten().map(Record::State),
    );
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

impl From<&ViewCertificate> for Message {
    fn from(certificate: &ViewCertificate) -> Self {
        match certificate {
            ViewCertificate::Uniform(votes) => votes.into(),
            ViewCertificate::Mixed(notarization) => Self::Notarization(notarization.to_shared()),
        }
    }
}
