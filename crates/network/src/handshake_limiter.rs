//! Limits the rate of the TLS handshakes that a listener computes.
//!
//! | Limit | Counts |
//! |---|---|
//! | Per IP address, or IPv6 /64 | Handshakes whose caller has not proven a key, minus those whose caller has |
//! | In total | All handshakes. The addresses take turns |
//!
//! A handshake over a limit waits. A refusal would let one caller take every token of an address
//! that it shares with others.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::TokenBucket;
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncBufReadExt};
use tokio::time::{Instant, sleep_until};

const ADDRESS_HANDSHAKES_PER_S: u64 = 100;
const TOTAL_HANDSHAKES_PER_S: u64 = 1000;
/// How far handshakes may run ahead of either rate.
const BURST: Duration = Duration::from_secs(5);

/// The handshake budgets of one listener.
pub struct HandshakeLimiter {
    total: FairBucket,
    addresses: Mutex<AddressTable>,
}

/// One handshake that is charged to its address.
pub struct HandshakePermit(Arc<FairBucket>);

#[derive(Default)]
struct AddressTable {
    buckets: HashMap<IpAddr, Arc<FairBucket>>,
    /// The number of buckets above which the unused ones are removed.
    prune_count: usize,
}

/// A token bucket that serves its callers in FIFO order.
struct FairBucket {
    queue: tokio::sync::Mutex<()>,
    tokens: Mutex<TokenBucket>,
    created_at: Instant,
}

impl Default for HandshakeLimiter {
    fn default() -> Self {
        Self { total: FairBucket::new(TOTAL_HANDSHAKES_PER_S), addresses: Mutex::default() }
    }
}

impl HandshakeLimiter {
    /// Waits until the ClientHello that was read from `stream` may be answered. It fails once the
    /// caller has closed `stream`, so that abandoned attempts do not delay their retries.
    pub async fn acquire_permit(
        &self,
        address: IpAddr,
        stream: &mut (impl AsyncBufRead + Unpin),
    ) -> io::Result<HandshakePermit> {
        let bucket = self.addresses.lock().get_bucket(address);
        let take_tokens = async {
            // Each address has at most one caller in the queue of the total.
            let _address_turn = bucket.take_token().await;
            drop(self.total.take_token().await);
        };
        tokio::select! {
            biased;
            Ok([]) | Err(_) = stream.fill_buf() => Err(io::ErrorKind::UnexpectedEof.into()),
            () = take_tokens => Ok(HandshakePermit(bucket.clone())),
        }
    }
}

impl HandshakePermit {
    /// Call it once the caller has proven a key. It cancels this charge and one more, because a caller
    /// that dials twice in parallel abandons the slower handshake.
    pub fn refund_address(self) {
        self.0.tokens.lock().return_tokens(2, self.0.created_at.elapsed());
    }
}

impl AddressTable {
    fn get_bucket(&mut self, address: IpAddr) -> Arc<FairBucket> {
        if self.buckets.len() > self.prune_count {
            self.buckets.retain(|_, bucket| Arc::strong_count(bucket) > 1 || !bucket.is_full());
            self.prune_count = 2 * self.buckets.len();
        }
        let network = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let create_bucket = || Arc::new(FairBucket::new(ADDRESS_HANDSHAKES_PER_S));
        self.buckets.entry(network).or_insert_with(create_bucket).clone()
    }
}

impl FairBucket {
    fn new(tokens_per_s: u64) -> Self {
        let tokens = Mutex::new(TokenBucket::new(tokens_per_s, BURST));
        Self { queue: Default::default(), tokens, created_at: Instant::now() }
    }

    /// Later callers wait until the result is dropped.
    async fn take_token(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let turn = self.queue.lock().await;
        let ready_at = self.created_at + self.tokens.lock().get_ready_time();
        if ready_at > Instant::now() {
            sleep_until(ready_at).await;
        }
        self.tokens.lock().take_tokens(1, self.created_at.elapsed());
        turn
    }

    fn is_full(&self) -> bool {
        self.tokens.lock().get_refill_duration(self.created_at.elapsed()).is_zero()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::io::empty;
    use tokio::time::sleep;

    use super::*;

    const ADDRESS: IpAddr = IpAddr::V4(std::net::Ipv4Addr::LOCALHOST);

    /// Returns a permit, and the wait for it.
    async fn wait_for_permit(
        limiter: &HandshakeLimiter,
        address: IpAddr,
    ) -> (HandshakePermit, Duration) {
        let start = Instant::now();
        (limiter.acquire_permit(address, &mut &b"open"[..]).await.unwrap(), start.elapsed())
    }

    /// Returns a limiter whose bursts one keyless caller per element of `addresses` has used up.
    async fn start_flood(addresses: impl Iterator<Item = IpAddr>) -> Arc<HandshakeLimiter> {
        let limiter = Arc::new(HandshakeLimiter::default());
        for address in addresses {
            let limiter = limiter.clone();
            tokio::spawn(async move {
                loop {
                    wait_for_permit(&limiter, address).await;
                }
            });
        }
        sleep(BURST).await;
        limiter
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_delays_only_its_own_network_and_by_one_turn() {
        let build_address = |host| IpAddr::from([0xfd00, 0, 0, 0, 0, 0, 0, host]);
        let limiter = start_flood((0..20).map(build_address)).await;
        assert_eq!(wait_for_permit(&limiter, ADDRESS).await.1, Duration::ZERO);
        let delay = wait_for_permit(&limiter, build_address(99)).await.1;
        assert!((190..=220).contains(&delay.as_millis()), "{delay:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn addresses_take_turns_at_the_total_rate() {
        let addresses = (0..2000).map(|index| IpAddr::from([10, 0, 0, (index % 50) as u8]));
        let delay = wait_for_permit(&*start_flood(addresses).await, ADDRESS).await.1;
        assert!((45..=55).contains(&delay.as_millis()), "{delay:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn all_member_systems_behind_one_address_connect_within_four_round_trips() {
        let (limiter, round_trip) = (HandshakeLimiter::default(), Duration::from_millis(300));
        let connect_client = async |_| {
            let (permit, delay) = wait_for_permit(&limiter, ADDRESS).await;
            sleep(round_trip).await;
            permit.refund_address();
            assert!(delay < 4 * round_trip, "{delay:?}");
        };
        join_all((0..2000).map(connect_client)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn each_proven_key_covers_one_abandoned_handshake() {
        let limiter = HandshakeLimiter::default();
        for _ in 0..2000 {
            assert_eq!(wait_for_permit(&limiter, ADDRESS).await.1, Duration::ZERO);
            wait_for_permit(&limiter, ADDRESS).await.0.refund_address();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn closed_connections_cost_no_token_and_leave_no_bucket() {
        let limiter = HandshakeLimiter::default();
        for index in 0..10_000u32 {
            assert!(
                limiter.acquire_permit(index.to_be_bytes().into(), &mut empty()).await.is_err()
            );
        }
        assert!(limiter.total.is_full() && limiter.addresses.lock().buckets.len() == 1);
    }
}
