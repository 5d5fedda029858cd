//! Random strategies, and random changes of one.

use kiravale_consensus::Behavior;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use super::{Actors, Chain, Claim, Effect, Members, Move, Padding, Strategy, TargetSize, Targets};
use crate::load::Kind;

const MAX_MOVE_COUNT: usize = 8;
const REPEAT_COUNT: u8 = 8;
/// How far a timestamp may be behind and ahead of a voter's clock (R5).
const CLOCK_LIMITS_MS: [i64; 2] = [-10_000, 2000];
/// Bound the time of one run: the most batches of one chain with all its repetitions, by padding.
const MAX_SMALL_BATCH_COUNT: u16 = 3072;
const MAX_FULL_BATCH_COUNT: u16 = 128;

/// The source of every random choice of a search.
pub(super) struct Mutator {
    pub(super) rng: ChaCha8Rng,
    pub(super) excluded: Vec<MoveClass>,
}

/// What a search can leave out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum MoveClass {
    /// All chains.
    Chains,
    /// Chains whose batches are not empty.
    Padding,
    /// False statements in heartbeats.
    Claims,
    /// Serving honest clients, which can then be kept waiting.
    Clients,
}

impl Mutator {
    pub(super) fn draw_strategy(&mut self) -> Strategy {
        let mut strategy = Strategy { members: self.draw_members(), ..Strategy::default() };
        strategy.refuses_clients = self.excluded.contains(&MoveClass::Clients);
        let effect = Effect::Withhold { kinds: self.draw_kinds() };
        let (actors, targets) = Default::default();
        strategy.moves.push(Move { actors, targets, start_ms: 0, duration_ms: None, effect });
        strategy.moves.extend([self.draw_move(), self.draw_move()]);
        (0..4).for_each(|_| self.change_strategy(&mut strategy));
        strategy
    }

    /// Returns `parent` with one or a few changes, and sometimes with a move of `donor`.
    pub(super) fn derive_strategy(&mut self, parent: &Strategy, donor: &Strategy) -> Strategy {
        let mut strategy = parent.clone();
        if self.rng.random_bool(0.15) {
            strategy.moves.extend(donor.moves.choose(&mut self.rng).cloned());
        }
        while strategy == *parent || self.rng.random_bool(0.5) {
            self.change_strategy(&mut strategy);
        }
        while strategy.moves.len() > MAX_MOVE_COUNT {
            strategy.moves.remove(self.rng.random_range(0..strategy.moves.len()));
        }
        strategy
    }

    fn change_strategy(&mut self, strategy: &mut Strategy) {
        let moves = &mut strategy.moves;
        let index = self.rng.random_range(0..moves.len().max(1));
        match self.rng.random_range(0..21) {
            0 => strategy.members = self.draw_members(),
            1 | 2 => strategy.clock_offset_ms = self.draw_clock_offset_ms(),
            3 if self.rng.random() && !self.excluded.contains(&MoveClass::Clients) => {
                strategy.refuses_clients ^= true
            }
            3 => strategy.fills_pipeline ^= true,
            4 => strategy.behavior = self.draw_behavior(),
            _ if moves.is_empty() => moves.push(self.draw_move()),
            5..=8 => moves.push(self.draw_move()),
            9 | 10 => drop(moves.remove(index)),
            11 => moves.push(Move { targets: self.draw_targets(), ..moves[index].clone() }),
            16 => {
                let mut other = moves[index].clone();
                other.targets.is_inverted ^= true;
                (0..3).for_each(|_| self.change_effect(&mut other.effect));
                moves.push(other);
            }
            12 => moves[index].actors = self.draw_variant(),
            13 | 14 => moves[index].targets = self.draw_targets(),
            15 => (moves[index].start_ms, moves[index].duration_ms) = self.draw_period_ms(),
            _ => self.change_effect(&mut moves[index].effect),
        }
    }

    fn change_effect(&mut self, effect: &mut Effect) {
        match effect {
            Effect::Delay { delay_ms: time_ms, .. }
            | Effect::Pace { interval_ms: time_ms, .. }
            | Effect::Ignore { delay_ms: Some(time_ms), .. }
                if self.rng.random_bool(0.6) =>
            {
                // Small steps find the value just inside a limit.
                let exponent = self.rng.random_range(-1.0..1.0f64).powi(3);
                *time_ms = (f64::from(*time_ms) * 3f64.powf(exponent)).clamp(1.0, 2e4) as u32;
            }
            Effect::Withhold { kinds }
            | Effect::Delay { kinds, .. }
            | Effect::Pace { kinds, .. }
            | Effect::Repeat { kinds, .. }
            | Effect::Ignore { kinds, .. } => {
                let toggled: Kind = self.draw_variant();
                let is_kept = |kind: &Kind| kinds.contains(kind) != (*kind == toggled);
                *kinds = Kind::VARIANTS.iter().copied().filter(is_kept).collect();
            }
            Effect::Claim(claim) => *claim = self.draw_claim(),
            Effect::Forge(forgery) => *forgery = self.draw_variant(),
            Effect::Chain(chain) => {
                let other = self.draw_chain();
                match self.rng.random_range(0..10) {
                    0 => chain.length = other.length,
                    1 => chain.padding = other.padding,
                    2 => chain.count = other.count,
                    3 => chain.interval_ms = other.interval_ms,
                    4 => chain.succession = other.succession,
                    5 => chain.delivery = other.delivery,
                    6 => chain.announcements = other.announcements,
                    7 => chain.is_relayed ^= true,
                    8 => chain.relay_recipients = other.relay_recipients,
                    _ => chain.is_shared ^= true,
                }
                *chain = limit_chain(*chain);
            }
        }
    }

    fn draw_move(&mut self) -> Move {
        let (kinds, time_ms) = (self.draw_kinds(), self.draw_time_ms());
        let is_excluded = |choice: &u8| match choice {
            0..8 | 12 | 13 => false,
            8 | 9 => self.excluded.contains(&MoveClass::Claims),
            _ => self.excluded.contains(&MoveClass::Chains),
        };
        let choices: Vec<_> = (0..14).filter(|choice| !is_excluded(choice)).collect();
        let effect = match self.choose_value(&choices) {
            0 if self.rng.random_bool(0.3) => Effect::Repeat { kinds, count: REPEAT_COUNT },
            0..=2 => Effect::Withhold { kinds },
            3 | 4 => Effect::Delay { kinds, delay_ms: time_ms },
            5 | 6 => Effect::Pace { kinds, interval_ms: time_ms },
            7 => Effect::Ignore { kinds, delay_ms: self.choose_value(&[None, Some(time_ms)]) },
            8 | 9 => Effect::Claim(self.draw_claim()),
            12 | 13 => Effect::Forge(self.draw_variant()),
            _ => Effect::Chain(self.draw_chain()),
        };
        let actors = if self.rng.random_bool(0.6) { Actors::All } else { self.draw_variant() };
        let (start_ms, duration_ms) = self.draw_period_ms();
        Move { actors, targets: self.draw_targets(), start_ms, duration_ms, effect }
    }

    fn draw_members(&mut self) -> Members {
        Members {
            includes_leader: self.rng.random_bool(0.6),
            order: self.draw_variant(),
            start_percent: self.rng.random_range(0..100),
        }
    }

    fn draw_targets(&mut self) -> Targets {
        match self.draw_variant() {
            size if size == TargetSize::All || self.rng.random_bool(0.3) => Targets::default(),
            size => Targets {
                size,
                start_percent: self.rng.random_range(0..10) * 10,
                step_percent: self.choose_value(&[0, 0, 0, 5, 33, 50]),
                follows_leader: self.rng.random_bool(0.3),
                is_inverted: false,
            },
        }
    }

    fn draw_kinds(&mut self) -> Vec<Kind> {
        let (required, probability) = (self.draw_variant(), self.choose_value(&[0.0, 0.2, 0.5]));
        let is_drawn = |kind: &Kind| {
            *kind == required || *kind != Kind::Heartbeat && self.rng.random_bool(probability)
        };
        Kind::VARIANTS.iter().copied().filter(is_drawn).collect()
    }

    fn draw_claim(&mut self) -> Claim {
        let (time_ms, sign) = (self.draw_time_ms(), self.choose_value(&[-1, 1]));
        let rate = self.choose_value(&[0, 4000 * time_ms, u32::MAX]);
        let claims = [
            Claim::AddedRoundTripMs(i64::from(time_ms)),
            Claim::AddedRoundTripMs(-i64::from(time_ms) / 10),
            Claim::ReportedRoundTripMs(self.choose_value(&[0, time_ms])),
            Claim::AddedHeight(sign << self.rng.random_range(0..12)),
            Claim::NotVoting,
            Claim::GrantBytesS(rate),
            Claim::DemandBytesS(rate),
            Claim::RelayQuotaBytesS(rate),
            Claim::NothingReceived,
            Claim::Unsubscribed,
            Claim::Behind,
            Claim::Stopping,
        ];
        self.choose_value(&claims)
    }

    fn draw_chain(&mut self) -> Chain {
        let is_padded = !self.excluded.contains(&MoveClass::Padding) && self.rng.random_bool(0.3);
        limit_chain(Chain {
            length: self.choose_value(&[1, 4, 32, 64, 256, 512, 1024]),
            padding: if is_padded { self.draw_variant() } else { Padding::Empty },
            count: self.choose_value(&[1, 2, 3, 6, 30, 1000]),
            interval_ms: if self.rng.random_bool(0.3) { 0 } else { self.draw_time_ms() / 4 },
            succession: self.draw_variant(),
            delivery: self.draw_variant(),
            announcements: self.draw_variant(),
            is_shared: self.rng.random(),
            is_relayed: self.rng.random_bool(0.2),
            relay_recipients: self.draw_targets(),
        })
    }

    fn draw_behavior(&mut self) -> Option<Behavior> {
        let behavior = self.choose_value(&[
            Behavior::SplitVote,
            Behavior::ProposeEmpty,
            Behavior::FalsifyHandover,
            Behavior::VoteForEverything,
            Behavior::EquivocateLane,
            Behavior::InvalidBatches,
            Behavior::FalseHeights,
            Behavior::Replay,
            Behavior::RequestSwitches { rate: 5.0 },
        ]);
        self.rng.random_bool(0.5).then_some(behavior)
    }

    fn draw_clock_offset_ms(&mut self) -> i64 {
        let (limit_ms, margin_ms) = (self.choose_value(&CLOCK_LIMITS_MS), self.draw_time_ms());
        i64::from(self.rng.random_bool(0.8)) * (limit_ms - limit_ms.signum() * i64::from(margin_ms))
    }

    fn draw_period_ms(&mut self) -> (u32, Option<u32>) {
        let start_ms = if self.rng.random_bool(0.7) { 0 } else { 2 * self.draw_time_ms() };
        (start_ms, self.rng.random_bool(0.15).then(|| 2 * self.draw_time_ms()))
    }

    /// Log-uniform from 40 ms to 2.5 s, which spans the round trips and the timeouts.
    fn draw_time_ms(&mut self) -> u32 {
        (40.0 * self.rng.random_range(0.0..6.0f64).exp2()) as u32
    }

    fn draw_variant<T: VariantArray + Clone>(&mut self) -> T {
        self.choose_value(T::VARIANTS)
    }

    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.rng).expect("`values` is not empty").clone()
    }
}

fn limit_chain(chain: Chain) -> Chain {
    let max_count = match chain.padding {
        Padding::Empty | Padding::Signatures => MAX_SMALL_BATCH_COUNT,
        Padding::MaxSignatures | Padding::MaxBytes => MAX_FULL_BATCH_COUNT,
    };
    let length = chain.length.clamp(1, max_count);
    Chain { length, count: chain.count.min(max_count / length), ..chain }
}

/// Returns the strategies that lack one part of `strategy`.
pub(super) fn list_simplifications(strategy: &Strategy) -> Vec<Strategy> {
    let mut candidates = Vec::new();
    let mut add_candidate = |edit: &dyn Fn(&mut Strategy)| {
        let mut candidate = strategy.clone();
        edit(&mut candidate);
        candidates.extend((candidate != *strategy).then_some(candidate));
    };
    (0..strategy.moves.len()).for_each(|index| add_candidate(&|it| drop(it.moves.remove(index))));
    add_candidate(&|it| it.behavior = None);
    add_candidate(&|it| it.clock_offset_ms = 0);
    add_candidate(&|it| it.fills_pipeline = false);
    for (index, removed) in (0..strategy.moves.len())
        .flat_map(|index| Kind::VARIANTS.iter().map(move |kind| (index, kind)))
    {
        add_candidate(&|it| {
            if let Some(kinds) = it.moves[index].effect.get_kinds_mut() {
                kinds.retain(|kind| kind != removed);
            }
        });
    }
    candidates
}

impl Effect {
    fn get_kinds_mut(&mut self) -> Option<&mut Vec<Kind>> {
        match self {
            Self::Withhold { kinds }
            | Self::Delay { kinds, .. }
            | Self::Pace { kinds, .. }
            | Self::Repeat { kinds, .. }
            | Self::Ignore { kinds, .. } => Some(kinds),
            Self::Claim(_) | Self::Chain(_) | Self::Forge(_) => None,
        }
    }
}
