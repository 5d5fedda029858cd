//! The recent votes of every validator, kept to find conflicting ones.
//!
//! Votes are stored unverified, so the normal case costs one look-up. Signatures are verified only
//! when one validator has two different signatures in one slot.

use std::collections::BTreeMap;

use kiravale_types::evidence::{Offense, Statement};
use kiravale_types::{
    Committee, Digest, Epoch, Height, Signature, Signed, ValidatorIndex, View, Vote, VoteKind,
};

use crate::environment::Environment;
use crate::{Message, Parameters};

/// How many rounds below the current one are kept.
const PAST_ROUND_COUNT: u64 = 64;

/// The epoch, round and kind of a vote.
type Slot = (Epoch, u64, VoteKind);

#[derive(Default)]
pub(crate) struct VoteHistory {
    /// The first vote of each validator, per slot.
    slots: BTreeMap<Slot, Vec<Option<(Digest, Signature)>>>,
    /// This validator's epoch, view and committed height. Only votes near them are kept, so that a
    /// peer cannot displace others.
    position: (Epoch, View, Height),
    /// The number of slots at which the old ones are removed.
    prune_length: usize,
}

impl VoteHistory {
    pub fn set_position(&mut self, epoch: Epoch, view: View, height: Height) {
        self.position = (epoch, view, height);
        if self.slots.len() >= self.prune_length {
            self.slots.retain(|&slot, _| is_slot_near(slot, self.position));
            self.prune_length = self.slots.len() + PAST_ROUND_COUNT as usize;
        }
    }

    /// Records the votes in `message`, and returns the conflicts that they reveal.
    pub fn inspect_message(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        message: &Message,
    ) -> Vec<(ValidatorIndex, Offense)> {
        let single;
        let (vote, signatures) = match (message, message.get_vote()) {
            (Message::Certificate(votes), _) => (votes.body, &votes.signatures[..]),
            (_, Some(vote)) => {
                single = [(vote.signer, vote.signature)];
                (vote.body, &single[..])
            }
            _ => return Vec::new(),
        };
        let mut offenses = Vec::new();
        let (slot, size) = ((vote.epoch, vote.round, vote.kind), env.get_committee().get_size());
        if signatures.len() > size || !is_slot_near(slot, self.position) {
            return offenses;
        }
        let opposite_kind = match vote.kind {
            VoteKind::Finalize => Some(VoteKind::Nullify),
            VoteKind::Nullify => Some(VoteKind::Finalize),
            _ => None,
        };
        for kind in opposite_kind.into_iter().chain([vote.kind]) {
            let known_votes = if kind == vote.kind {
                self.slots.entry(slot).or_insert_with(|| vec![None; size])
            } else {
                let Some(votes) = self.slots.get_mut(&(vote.epoch, vote.round, kind)) else {
                    continue;
                };
                votes
            };
            for &(signer, signature) in signatures {
                let Some(known) = known_votes.get_mut(signer.as_usize()) else { continue };
                if let Some((digest, known_signature)) = *known {
                    let first = Signed {
                        body: Vote { kind, digest, ..vote },
                        signer,
                        signature: known_signature,
                    };
                    let second = Signed { body: vote, signer, signature };
                    match compare_votes(env.get_committee(), first, second) {
                        Comparison::Consistent => {}
                        Comparison::Conflict(votes) => {
                            offenses.push((signer, Offense::ConflictingVotes(*votes)))
                        }
                        Comparison::FirstForged => *known = None,
                        Comparison::SecondForged => {
                            env.report_faulty(from);
                            return offenses;
                        }
                    }
                }
                if kind == vote.kind {
                    known.get_or_insert((vote.digest, signature));
                }
            }
        }
        offenses
    }
}

enum Comparison {
    Consistent,
    Conflict(Box<[Statement<Vote>; 2]>),
    FirstForged,
    SecondForged,
}

/// Compares two votes of one signer that conflict unless their bodies are equal.
fn compare_votes(committee: &Committee, first: Signed<Vote>, second: Signed<Vote>) -> Comparison {
    if first == second {
        Comparison::Consistent
    } else if !committee.verify(&second) {
        Comparison::SecondForged
    } else if !committee.verify(&first) {
        Comparison::FirstForged
    } else if first.body == second.body {
        Comparison::Consistent
    } else {
        Comparison::Conflict(Box::new([first.into(), second.into()]))
    }
}

fn is_slot_near(
    (epoch, round, kind): Slot,
    (own_epoch, view, height): (Epoch, View, Height),
) -> bool {
    let own_round = match kind {
        VoteKind::Accept | VoteKind::Commit => height.0,
        _ if epoch == own_epoch && kind != VoteKind::Abort => view.0,
        _ => 0,
    };
    let rounds = own_round.saturating_sub(PAST_ROUND_COUNT)..=own_round + Parameters::ACCEPT_WINDOW;
    epoch.0.abs_diff(own_epoch.0) <= 1 && rounds.contains(&round)
}
