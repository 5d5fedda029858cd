//! The conversion of a validator's status to and from its message.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kiravale_types::evidence::{OffenseKind, Standing};
use kiravale_types::status::{
    Blocker, BlockerReason, CatchUpProgress, PeerStatus, Phase, RefusalReason, Status,
};
use kiravale_types::{
    AbortCause, ComplaintCause, Conviction, DecodeError, Epoch, Height, Mode, Position,
    PositionRange, ReplicaConviction, Timestamp, View,
};

use crate::{decode_validator_index, v1};

/// Converts between an enum and the message enum that has a variant for each of its own.
macro_rules! map_enum {
    ($name:ident, $($variant:ident $(= $field:ident)?),+) => {
        impl From<$name> for v1::$name {
            fn from(value: $name) -> Self {
                match value {
                    $($name::$variant => map_enum!(@field $name, $($field,)? $variant),)+
                }
            }
        }

        impl TryFrom<v1::$name> for $name {
            type Error = DecodeError;

            fn try_from(value: v1::$name) -> Result<Self, DecodeError> {
                let variant = [$(Self::$variant),+].into_iter().find(|&it| value == it.into());
                variant.ok_or_else(|| DecodeError(format!("unexpected {}", value.as_str_name())))
            }
        }
    };
    (@field $name:ident, $field:ident $(, $variant:ident)?) => {
        v1::$name::$field
    };
}

/// Converts between a structure and the message that has the same fields.
macro_rules! map_struct {
    ($name:ident, $($field:ident),+) => {
        impl From<$name> for v1::$name {
            fn from($name { $($field),+ }: $name) -> Self {
                Self { $($field),+ }
            }
        }

        impl From<v1::$name> for $name {
            fn from(v1::$name { $($field),+ }: v1::$name) -> Self {
                Self { $($field),+ }
            }
        }
    };
}

map_struct!(PositionRange, start, end);
map_struct!(
    CatchUpProgress,
    first_entry_count,
    target_entry_count,
    downloaded_bytes,
    bytes_per_s,
    remaining_s
);
map_enum!(Phase, Starting, Rejoining, Voting, Replica);
map_enum!(RefusalReason, NotReady, NoQuorum, WindowFull = Overloaded);
map_enum!(Standing, New, AlreadyFlagged, NotCurrent);
map_enum!(OffenseKind, ConflictingVotes, ConflictingBatches, InvalidBatch, FalseResponse);
map_enum!(
    BlockerReason,
    RotationRequired,
    BftModePinned,
    Unavailable,
    Damaged,
    CheckFailed,
    EvidencePending,
    RangeUnserved,
    ApiUnreachable = Unavailable,
    Rereading,
    UnderObservation,
    MinimumDuration,
    MatchMissing,
    TooFewReady
);

/// The fields that do not come from the consensus core keep their defaults.
impl From<&Status> for v1::ValidatorStatus {
    fn from(status: &Status) -> Self {
        let blockers = status.blockers.iter().map(|blocker| v1::Blocker {
            reason: v1::BlockerReason::from(blocker.reason).into(),
            validator: blocker.validator.map(|validator| validator.0.into()),
            is_api_unreachable: blocker.reason == BlockerReason::ApiUnreachable,
        });
        Self {
            phase: v1::Phase::from(status.phase).into(),
            epoch: status.epoch.0,
            sequencer: match status.mode {
                Mode::Optimistic { sequencer } => Some(sequencer.0.into()),
                Mode::Bft => None,
            },
            view: status.view.0,
            leader: status.leader.map(|leader| leader.0.into()),
            seed: Bytes::copy_from_slice(&status.seed.0),
            last_abort: status.last_abort.map(Into::into),
            height: status.height.0,
            entry_count: status.entry_count,
            refusal: status.refusal.map(|reason| v1::RefusalReason::from(reason).into()),
            free_window_bytes: status.free_window_bytes as u64,
            peers: status.peers.iter().map(encode_peer).collect(),
            convictions: status.convictions.iter().map(encode_conviction).collect(),
            replica_convictions: status
                .replica_convictions
                .iter()
                .map(encode_replica_conviction)
                .collect(),
            blockers: blockers.collect(),
            catch_up: status.catch_up.map(Into::into),
            ..Self::default()
        }
    }
}

impl TryFrom<&v1::ValidatorStatus> for Status {
    type Error = DecodeError;

    fn try_from(message: &v1::ValidatorStatus) -> Result<Self, DecodeError> {
        let sequencer = message.sequencer.map(decode_validator_index).transpose()?;
        let convictions = message.convictions.iter().map(decode_conviction);
        let replica_convictions = message.replica_convictions.iter().map(decode_replica_conviction);
        let blockers = message.blockers.iter().map(|blocker| {
            let validator = blocker.validator.map(decode_validator_index).transpose()?;
            let reason = match blocker.is_api_unreachable {
                true => BlockerReason::ApiUnreachable,
                false => blocker.reason().try_into()?,
            };
            Ok(Blocker { reason, validator })
        });
        Ok(Self {
            phase: message.phase().try_into()?,
            epoch: Epoch(message.epoch),
            mode: sequencer.map_or(Mode::Bft, |sequencer| Mode::Optimistic { sequencer }),
            view: View(message.view),
            leader: message.leader.map(decode_validator_index).transpose()?,
            seed: message.seed[..].try_into()?,
            last_abort: message.last_abort.map(TryInto::try_into).transpose()?,
            height: Height(message.height),
            entry_count: message.entry_count,
            refusal: message.refusal.map(|_| message.refusal().try_into()).transpose()?,
            free_window_bytes: message.free_window_bytes as usize,
            missing_height: None,
            read_barrier: Default::default(),
            lane_rate_bytes_s: 0,
            reserved_rate_bytes_s: 0,
            is_overloaded: message.is_overloaded,
            has_wrong_clock: message.has_wrong_clock,
            peers: message.peers.iter().map(decode_peer).collect(),
            convictions: Arc::new(convictions.collect::<Result<_, _>>()?),
            replica_convictions: Arc::new(replica_convictions.collect::<Result<_, _>>()?),
            blockers: blockers.collect::<Result<_, DecodeError>>()?,
            catch_up: message.catch_up.map(Into::into),
        })
    }
}

impl From<AbortCause> for v1::Abort {
    fn from(cause: AbortCause) -> Self {
        let (cause, validator) = match cause {
            AbortCause::FaultReport(validator) => (v1::AbortCause::FaultReport, validator.0),
            AbortCause::Complaints(cause) => match cause {
                ComplaintCause::SequencerSilent => (v1::AbortCause::SequencerSilent, 0),
                ComplaintCause::NoProgress => (v1::AbortCause::NoProgress, 0),
                ComplaintCause::Governance => (v1::AbortCause::Governance, 0),
                ComplaintCause::BatchDelayed => (v1::AbortCause::BatchDelayed, 0),
                ComplaintCause::ValidatorFlagged(validator) => {
                    (v1::AbortCause::ValidatorFlagged, validator.0)
                }
                ComplaintCause::PlannedStop(validator) => {
                    (v1::AbortCause::PlannedStop, validator.0)
                }
                ComplaintCause::ValidatorStalled(validator) => {
                    (v1::AbortCause::ValidatorStalled, validator.0)
                }
            },
        };
        Self { cause: cause.into(), validator: validator.into() }
    }
}

impl TryFrom<v1::Abort> for AbortCause {
    type Error = DecodeError;

    fn try_from(abort: v1::Abort) -> Result<Self, DecodeError> {
        let validator = decode_validator_index(abort.validator)?;
        let complaint = match abort.cause() {
            v1::AbortCause::FaultReport => return Ok(Self::FaultReport(validator)),
            v1::AbortCause::SequencerSilent => ComplaintCause::SequencerSilent,
            v1::AbortCause::NoProgress => ComplaintCause::NoProgress,
            v1::AbortCause::Governance => ComplaintCause::Governance,
            v1::AbortCause::BatchDelayed => ComplaintCause::BatchDelayed,
            v1::AbortCause::PlannedStop => ComplaintCause::PlannedStop(validator),
            v1::AbortCause::ValidatorStalled => ComplaintCause::ValidatorStalled(validator),
            v1::AbortCause::ValidatorFlagged => ComplaintCause::ValidatorFlagged(validator),
            v1::AbortCause::Unspecified => {
                return Err(DecodeError(format!("unknown abort cause {}", abort.cause)));
            }
        };
        Ok(Self::Complaints(complaint))
    }
}

fn encode_peer(peer: &PeerStatus) -> v1::PeerStatus {
    v1::PeerStatus {
        is_alive: peer.is_alive,
        round_trip_ms: peer.round_trip.map(|round_trip| round_trip.as_secs_f64() * 1000.0),
        height: peer.height.0,
        lag_ms: peer.lag.as_millis() as u64,
        remaining_observation_ms: peer.remaining_observation.as_millis() as u64,
        is_flagged: peer.is_flagged,
        is_distant: peer.is_distant,
        required_range: peer.required_range.map(Into::into),
    }
}

fn decode_peer(peer: &v1::PeerStatus) -> PeerStatus {
    PeerStatus {
        is_alive: peer.is_alive,
        round_trip: peer.round_trip_ms.and_then(|ms| Duration::try_from_secs_f64(ms / 1000.0).ok()),
        height: Height(peer.height),
        lag: Duration::from_millis(peer.lag_ms),
        remaining_observation: Duration::from_millis(peer.remaining_observation_ms),
        is_flagged: peer.is_flagged,
        is_distant: peer.is_distant,
        required_range: peer.required_range.map(Into::into),
    }
}

fn encode_replica_conviction(conviction: &ReplicaConviction) -> v1::ReplicaConviction {
    v1::ReplicaConviction {
        position: conviction.position.0,
        timestamp_ms: conviction.timestamp.0,
        accused: conviction.accused.0.to_vec().into(),
    }
}

fn decode_replica_conviction(
    message: &v1::ReplicaConviction,
) -> Result<ReplicaConviction, DecodeError> {
    Ok(ReplicaConviction {
        position: Position(message.position),
        timestamp: Timestamp(message.timestamp_ms),
        accused: message.accused[..].try_into()?,
    })
}

fn encode_conviction(conviction: &Conviction) -> v1::Conviction {
    v1::Conviction {
        validator: conviction.validator.0.into(),
        accused: Bytes::copy_from_slice(&conviction.accused.0),
        offense: v1::OffenseKind::from(conviction.offense).into(),
        position: conviction.position.0,
        height: conviction.height.0,
        timestamp_ms: conviction.timestamp.0,
        disputed: Some(conviction.disputed.into()),
    }
}

fn decode_conviction(conviction: &v1::Conviction) -> Result<Conviction, DecodeError> {
    Ok(Conviction {
        validator: decode_validator_index(conviction.validator)?,
        accused: conviction.accused[..].try_into()?,
        offense: conviction.offense().try_into()?,
        position: Position(conviction.position),
        height: Height(conviction.height),
        timestamp: Timestamp(conviction.timestamp_ms),
        disputed: conviction.disputed.map(Into::into).unwrap_or_default(),
    })
}
