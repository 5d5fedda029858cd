//! A rate limiter with no clock of its own.

use std::time::Duration;

/// A token bucket that starts full. It may be overdrawn, so any positive balance admits any amount.
/// Times count from an arbitrary origin.
#[derive(Debug, Clone)]
pub struct TokenBucket {
    tokens_per_s: f64,
    /// The capacity, as the time in which it refills.
    burst: Duration,
    /// The tokens that were missing from a full bucket at `updated_at`.
    deficit: f64,
    updated_at: Duration,
}

impl TokenBucket {
    /// Returns a full bucket that holds the tokens of `burst`. A rate of 0 counts as 1.
    pub fn new(tokens_per_s: u64, burst: Duration) -> Self {
        let tokens_per_s = tokens_per_s.max(1) as f64;
        Self { tokens_per_s, burst, deficit: 0.0, updated_at: Duration::ZERO }
    }

    /// Returns the rate.
    pub fn get_rate(&self) -> u64 {
        self.tokens_per_s as u64
    }

    /// Changes the rate, and the capacity with it, from `now` on.
    pub fn set_rate(&mut self, tokens_per_s: u64, now: Duration) {
        self.add_deficit(0.0, now);
        self.tokens_per_s = tokens_per_s.max(1) as f64;
    }

    /// Returns the tokens that are left, or 0 if the bucket is overdrawn.
    pub fn get_balance(&self, now: Duration) -> usize {
        (self.burst.as_secs_f64() * self.tokens_per_s - self.compute_deficit(now)) as usize
    }

    /// Returns the time from `now` until the bucket is full.
    pub fn get_refill_duration(&self, now: Duration) -> Duration {
        Duration::from_secs_f64(self.compute_deficit(now) / self.tokens_per_s)
    }

    /// Returns the time from which the bucket is not overdrawn.
    pub fn get_ready_time(&self) -> Duration {
        (self.updated_at + self.get_refill_duration(self.updated_at)).saturating_sub(self.burst)
    }

    /// Takes `token_count` tokens, even from an overdrawn bucket.
    pub fn take_tokens(&mut self, token_count: usize, now: Duration) {
        self.add_deficit(token_count as f64, now);
    }

    /// Takes `token_count` tokens unless the bucket is overdrawn, and returns whether it did.
    pub fn try_take_tokens(&mut self, token_count: usize, now: Duration) -> bool {
        let is_ready = self.get_ready_time() <= now;
        if is_ready {
            self.take_tokens(token_count, now);
        }
        is_ready
    }

    /// Puts back tokens that were taken and not used.
    pub fn return_tokens(&mut self, token_count: usize, now: Duration) {
        self.add_deficit(-(token_count as f64), now);
    }

    fn add_deficit(&mut self, token_count: f64, now: Duration) {
        self.deficit = (self.compute_deficit(now) + token_count).max(0.0);
        self.updated_at = self.updated_at.max(now);
    }

    fn compute_deficit(&self, now: Duration) -> f64 {
        let refilled = now.saturating_sub(self.updated_at).as_secs_f64() * self.tokens_per_s;
        (self.deficit - refilled).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn overdrawn_bucket_admits_nothing_until_it_has_refilled() {
        let mut bucket = TokenBucket::new(100, SECOND);
        assert!(bucket.try_take_tokens(300, 10 * SECOND));
        assert_eq!(bucket.get_ready_time(), 12 * SECOND);
        assert!(!bucket.try_take_tokens(1, 11 * SECOND));
        assert_eq!(bucket.get_balance(20 * SECOND), 100);
    }

    #[test]
    fn higher_rate_repays_an_earlier_deficit_sooner() {
        let mut bucket = TokenBucket::new(1, Duration::ZERO);
        bucket.take_tokens(1001, Duration::ZERO);
        bucket.set_rate(1000, SECOND);
        assert_eq!(bucket.get_ready_time(), 2 * SECOND);
    }
}
