//! D5: the way from a subscription to the live path.
//!
//! The live traffic leaves a download only a part of the link, at which that may never reach the head. So
//! the download ends at the blocks whose batches precede the subscription, and the stored batches follow.

use std::time::Duration;

use kiravale_types::Height;

use crate::dissemination::Environment;

#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Subscription {
    /// The ordinary rules of catch-up apply.
    #[default]
    None,
    /// The batches that preceded the subscription have committed by `committed_at`.
    Starting { committed_at: Duration },
    /// The blocks up to `final_height` must be downloaded.
    Downloading { final_height: Height },
    /// It builds the later blocks and fetches their lost batches, unless it stays at `height` until `deadline`.
    Building { height: Height, deadline: Duration },
}

impl Subscription {
    pub fn start(env: &Environment) -> Self {
        Self::Starting { committed_at: env.get_time() + compute_exchange_duration(env) }
    }

    /// `height` is the committed one, and `target_height` the highest that an honest peer has committed.
    pub fn update_state(&mut self, env: &mut Environment, height: Height, target_height: Height) {
        let deadline = env.get_time() + env.timing.commit_timeout + compute_exchange_duration(env);
        *self = match *self {
            Self::Starting { committed_at } if env.is_due(committed_at) => {
                Self::Downloading { final_height: target_height }
            }
            Self::Downloading { final_height } if final_height <= height => {
                Self::Building { height, deadline }
            }
            Self::Building { height: previous, .. } if previous < height => {
                Self::Building { height, deadline }
            }
            Self::Building { deadline, .. } if env.is_due(deadline) => Self::None,
            unchanged => unchanged,
        };
    }

    pub fn get_final_height(self) -> Option<Height> {
        match self {
            Self::Downloading { final_height } => Some(final_height),
            _ => None,
        }
    }

    pub fn is_building(self) -> bool {
        matches!(self, Self::Building { .. })
    }
}

/// Returns the time for a message to the peers, the commit that follows, and their reports of that.
fn compute_exchange_duration(env: &Environment) -> Duration {
    3 * env.timing.quorum_round_trip + 2 * env.get_processing_margin()
}
