//! Accuses honest validators (T2). It builds evidence from their genuine statements, and from
//! altered ones, sends it to every peer and puts it on its own lane. It also replays all genuine
//! evidence that it has seen, and complains that the accused are flagged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::evidence::{Evidence, InvalidBatch, Offense, Statement};
use kiravale_types::receipt::{ReadReceipt, ServedContent, ServedEntry};
use kiravale_types::{
    Batch, Complaint, ComplaintCause, Digest, Position, Request, Signed, ValidatorIndex, Vote,
    VoteKind,
};

use super::{Context, Strategy};
use crate::evidence::sign_evidence_entry;
use crate::{Event, Message, Recipient, Status};

const INTERVAL: Duration = Duration::from_millis(200);
const MAX_REPLAYED_COUNT: usize = 16;

pub(super) struct FalseAccusation {
    /// The last statements of each accused validator.
    accused: BTreeMap<ValidatorIndex, Statements>,
    replayed: Vec<Arc<Evidence>>,
    /// Waits for an event that it can replace.
    lane_entry: Option<Request>,
    accusation_count: usize,
    accuse_at: Duration,
}

#[derive(Default)]
struct Statements {
    /// The last two of each, the newest first.
    votes: Option<[Signed<Vote>; 2]>,
    batches: Option<[Batch; 2]>,
}

impl FalseAccusation {
    pub(super) fn new(accused: &[ValidatorIndex]) -> Self {
        Self {
            accused: accused.iter().map(|&validator| (validator, Statements::default())).collect(),
            replayed: Vec::new(),
            lane_entry: None,
            accusation_count: 0,
            accuse_at: Duration::ZERO,
        }
    }

    fn fabricate_evidence(&self, context: &Context) -> Vec<Arc<Evidence>> {
        let (committee, mut fabricated) = (&context.config.committee, self.replayed.clone());
        for (&accused, statements) in &self.accused {
            let votes = statements.votes.iter().flat_map(|votes| fabricate_votes(votes, context));
            let offenses = votes.chain(statements.batches.iter().flat_map(fabricate_batches));
            let evidence =
                offenses.filter_map(|offense| Evidence::new(committee, accused, offense));
            fabricated.extend(evidence.chain(fabricate_response(accused, context)).map(Arc::new));
        }
        fabricated
    }
}

impl Strategy for FalseAccusation {
    fn filter_event(&mut self, event: Event, _context: &mut Context) -> Option<Event> {
        match &event {
            Event::Message(_, Message::Heartbeat(_)) if self.lane_entry.is_some() => {
                return Some(Event::Requests(self.lane_entry.take().into_iter().collect()));
            }
            Event::Message(_, Message::Evidence(evidence))
                if self.replayed.len() < MAX_REPLAYED_COUNT
                    && !self.replayed.contains(evidence) =>
            {
                self.replayed.push(evidence.clone())
            }
            Event::Message(peer, Message::Vote(vote)) => {
                self.accused.entry(*peer).and_modify(|known| push_latest(&mut known.votes, vote));
            }
            Event::Batch(peer, batch) => {
                self.accused
                    .entry(*peer)
                    .and_modify(|known| push_latest(&mut known.batches, batch));
            }
            _ => {}
        }
        Some(event)
    }

    fn poll(&mut self, status: &Status, context: &mut Context) {
        if context.now < self.accuse_at {
            return;
        }
        self.accuse_at = context.now + INTERVAL;
        let fabricated = self.fabricate_evidence(context);
        let Some(index) = self.accusation_count.checked_rem(fabricated.len()) else { return };
        self.accusation_count += 1;
        context.send(Recipient::All, Message::Evidence(fabricated[index].clone()));
        self.lane_entry = Some(sign_evidence_entry(&context.config, &fabricated[index]));
        for &accused in self.accused.keys() {
            let cause = ComplaintCause::ValidatorFlagged(accused);
            let complaint = context.sign(Complaint { epoch: status.epoch, cause });
            context.send(Recipient::All, Message::Complaint(complaint));
        }
    }

    fn get_deadline(&self) -> Option<Duration> {
        Some(self.accuse_at)
    }
}

fn push_latest<T: Clone>(pair: &mut Option<[T; 2]>, value: &T) {
    let previous = pair.take().map_or_else(|| value.clone(), |[latest, _]| latest);
    *pair = Some([value.clone(), previous]);
}

fn fabricate_votes([latest, previous]: &[Signed<Vote>; 2], context: &Context) -> [Offense; 5] {
    let altered = Vote { digest: Digest([1; 32]), ..latest.body };
    let nullify = Vote { kind: VoteKind::Nullify, digest: Digest::ZERO, ..latest.body };
    let others = [
        *latest,
        *previous,
        Signed { body: altered, ..*latest },
        Signed { body: nullify, ..*latest },
        context.sign(altered),
    ];
    others.map(|other| Offense::ConflictingVotes([(*latest).into(), other.into()]))
}

fn fabricate_batches([latest, previous]: &[Batch; 2]) -> [Offense; 4] {
    let batch = latest.to_statement();
    let mut renumbered = previous.to_statement();
    renumbered.body.header.sequence = batch.body.header.sequence;
    let pair_with = |other: Statement<_>| Offense::ConflictingBatches([batch.clone(), other]);
    let run = latest.iter_runs().next().map(|(_, bytes)| bytes.to_vec()).unwrap_or_default();
    let mut altered_run = run.clone();
    altered_run.iter_mut().skip(1).take(1).for_each(|byte| *byte ^= 1);
    let accuse_run = |run| {
        Offense::InvalidBatch(InvalidBatch {
            batch: batch.clone(),
            run_index: 0,
            run,
            request_index: 0,
        })
    };
    [
        pair_with(previous.to_statement()),
        pair_with(renumbered),
        accuse_run(run),
        accuse_run(altered_run),
    ]
}

/// Signs a false receipt with its own key, and names the key of `accused` as the signer.
fn fabricate_response(accused: ValidatorIndex, context: &Context) -> Option<Evidence> {
    let committee = &context.config.committee;
    let entry = ServedEntry { position: Position(0), leaf: Digest::ZERO, merkle_path: Vec::new() };
    let receipt =
        ReadReceipt { recent_head: Digest::ZERO, head: None, content: ServedContent::Entry(entry) };
    let mut receipt = receipt.sign(committee.get_ledger_id(), context.config.key.expose_secret());
    receipt.signer = *committee.get_public_key(accused)?;
    Some(Evidence::from_false_read(committee, receipt.into(), None))
}
