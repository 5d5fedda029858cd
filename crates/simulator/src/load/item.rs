//! The messages and batches between validators, and their classes.

use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Event, Heartbeat, Message, Route};
use kiravale_types::{Batch, ValidatorIndex, VoteKind};
use serde::{Deserialize, Serialize};
use strum::VariantArray;

/// What one validator sends to another.
#[derive(Clone)]
pub(super) enum Item {
    Message(Rc<Message>),
    /// With its slack.
    Batch(Batch, Route, Duration),
}

/// A class of what validators send.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    VariantArray,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum Kind {
    OwnBatch,
    RelayedBatch,
    FetchedBatch,
    Announcements,
    Proposal,
    /// An accept, notarize or header vote.
    FirstVote,
    /// One that follows a header vote.
    Attestation,
    /// Commit or finalize.
    SecondVote,
    /// A complaint, an abort, an abort history or a nullify vote.
    FailureVote,
    Certificate,
    Fetch,
    Heartbeat,
    CatchUp,
    OtherControl,
}

impl Item {
    pub(super) fn into_event(self, sender: ValidatorIndex) -> Event {
        match self {
            Self::Message(message) => Event::Message(sender, Rc::unwrap_or_clone(message)),
            Self::Batch(batch, route, _) => route.build_event(sender, batch),
        }
    }

    pub(super) fn get_heartbeat_mut(&mut self) -> Option<&mut Heartbeat> {
        let Self::Message(message) = self else { return None };
        match Rc::make_mut(message) {
            Message::Heartbeat(heartbeat) => Some(heartbeat),
            _ => None,
        }
    }

    pub(super) fn get_kind(&self, sender: ValidatorIndex) -> Kind {
        let message = match self {
            Self::Batch(_, Route::Answer, _) => return Kind::FetchedBatch,
            Self::Batch(batch, _, _) if batch.get_id().owner == sender => return Kind::OwnBatch,
            Self::Batch(..) => return Kind::RelayedBatch,
            Self::Message(message) => &**message,
        };
        match message {
            Message::Heartbeat(_) => Kind::Heartbeat,
            Message::Announcements(_) => Kind::Announcements,
            Message::Fetch(_) => Kind::Fetch,
            Message::Vote(vote) => match vote.body.kind {
                VoteKind::Accept | VoteKind::Notarize | VoteKind::Header => Kind::FirstVote,
                VoteKind::Commit | VoteKind::Finalize => Kind::SecondVote,
                _ => Kind::FailureVote,
            },
            Message::Complaint(_) | Message::Abort(_) | Message::AbortHistory(_) => {
                Kind::FailureVote
            }
            Message::Attestation(_) => Kind::Attestation,
            Message::Certificate(_) | Message::Notarization(_) | Message::Head(_) => {
                Kind::Certificate
            }
            Message::OptimisticProposal(_) | Message::BftProposal(_) | Message::Block(_) => {
                Kind::Proposal
            }
            _ => Kind::OtherControl,
        }
    }
}
