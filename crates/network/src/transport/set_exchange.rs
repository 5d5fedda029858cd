//! Passes validator-set changes between two validators, whichever of them dials (G5).
//!
//! Each may have a key and addresses that the other does not know, so TLS pins no key here. The
//! changes prove themselves, and are sent only to the holder of a key of the newest set.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Committee, Digest, PublicKey, SecretKey, Signable, Signature};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_rustls::{TlsConnector, TlsStream};

use crate::dialer::Dialer;
use crate::resolver::resolve_address;
use crate::socket::{DialTimeouts, scale_timeout};
use crate::{socket, tls};

/// The changes that have arrived by then are kept, and the next exchange continues after them.
pub(super) const MIN_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_GREETING_BYTES: u32 = 1 << 10;
/// A change of 256 validators has 200 KB.
const MAX_CHANGE_BYTES: u32 = 512 << 10;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-kiravale-set-exchange";

/// The newest validator set that this validator knows. Clones share it.
#[derive(Clone)]
pub struct SetExchange {
    key: Arc<Mutex<SecretKey>>,
    next_key: Arc<Mutex<Option<SecretKey>>>,
    newest_set: watch::Sender<Arc<Committee>>,
    /// By peer address.
    dialers: Arc<Mutex<HashMap<String, Dialer<DialedConnection>>>>,
}

/// A connection and its round trip.
type DialedConnection = (TlsStream<TcpStream>, Duration);

/// Records `committee` when it is dropped, so that a validator enters only the last set of a transfer.
struct ProvenSet<'a> {
    exchange: &'a SetExchange,
    committee: Arc<Committee>,
}

impl Drop for ProvenSet<'_> {
    fn drop(&mut self) {
        self.exchange.record_set(self.committee.clone());
    }
}

/// The first frame in each direction, the dialer's first.
#[derive(BorshSerialize, BorshDeserialize)]
struct Greeting {
    ledger_id: Digest,
    set_number: u64,
    /// Signatures of the [`ChannelBinding`], by the sender's key and by its next key.
    proofs: [Option<(PublicKey, Signature)>; 2],
}

/// One direction of one TLS connection.
#[derive(BorshSerialize)]
struct ChannelBinding {
    keying_material: [u8; 32],
    is_dialer: bool,
}

impl Signable for ChannelBinding {
    const DOMAIN: &str = "kiravale/set-exchange/v1";
}

impl SetExchange {
    /// `key` is the validator's current key.
    pub fn new(committee: Arc<Committee>, key: SecretKey) -> Self {
        Self {
            key: Arc::new(Mutex::new(key)),
            next_key: Arc::default(),
            newest_set: watch::Sender::new(committee),
            dialers: Arc::default(),
        }
    }

    /// Sets the key that a rotation which this validator has missed may have registered.
    pub fn set_next_key(&self, next_key: Option<SecretKey>) {
        *self.next_key.lock() = next_key;
    }

    pub(super) fn set_key(&self, key: SecretKey) {
        *self.key.lock() = key;
    }

    /// Does nothing unless `committee` is later than the newest known set.
    pub(super) fn record_set(&self, committee: Arc<Committee>) {
        self.newest_set.send_if_modified(|newest| {
            let is_later = committee.get_number() > newest.get_number();
            if is_later {
                *newest = committee;
            }
            is_later
        });
    }

    /// Returns the newest set that an exchange has proven, or that this validator has been in.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.newest_set.borrow().clone()
    }

    /// Waits until an exchange has proven a set whose number exceeds `set_number`.
    pub async fn wait_for_set_after(&self, set_number: u64) {
        let _ = self.newest_set.subscribe().wait_for(|set| set.get_number() > set_number).await;
    }

    /// Performs one exchange with the validator at `peer_address`. It fails if either side stays behind.
    pub async fn dial_peer(&self, peer_address: &str) -> io::Result<()> {
        let mut dialer = self.dialers.lock().remove(peer_address).unwrap_or_default();
        let result = dialer.dial_peer(|it| connect_peer(peer_address.to_owned(), it)).await;
        self.dialers.lock().insert(peer_address.to_owned(), dialer);
        let (stream, round_trip) = result?;
        self.run_exchange(stream, round_trip).await
    }

    pub(super) async fn run_exchange<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        mut stream: TlsStream<S>,
        round_trip: Duration,
    ) -> io::Result<()> {
        let exchange = self.greet_peer(&mut stream);
        timeout(scale_timeout(MIN_EXCHANGE_TIMEOUT, round_trip), exchange).await?
    }

    /// Applies the changes that a peer in a later set sends, after it has been told the number of
    /// `committee`. Cancellation keeps the changes that have verified.
    pub(super) async fn receive_changes(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        committee: Arc<Committee>,
        peer_set_number: u64,
    ) -> io::Result<()> {
        let mut proven = ProvenSet { exchange: self, committee };
        while proven.committee.get_number() < peer_set_number {
            let change = read_value(stream, MAX_CHANGE_BYTES).await?;
            proven.committee = proven.committee.apply_change(&change).map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Exchanges the greetings, and then the changes.
    async fn greet_peer<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: &mut TlsStream<S>,
    ) -> io::Result<()> {
        let committee = &self.get_committee();
        let (binding, ledger_id) = (ChannelBinding::new(stream)?, *committee.get_ledger_id());
        if binding.is_dialer {
            write_value(stream, &self.sign_greeting(committee, &binding)).await?;
        }
        let peer: Greeting = read_value(stream, MAX_GREETING_BYTES).await?;
        if peer.ledger_id != ledger_id {
            let message = format!("peer has ledger id {}, expected {ledger_id}", peer.ledger_id);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        if !binding.is_dialer {
            write_value(stream, &self.sign_greeting(committee, &binding)).await?;
        }
        let peer_binding = ChannelBinding { is_dialer: !binding.is_dialer, ..binding };
        let is_authorized = |(key, signature): &(PublicKey, Signature)| {
            committee.find_validator(key).is_some()
                && key.verify(&peer_binding.get_signing_message(&ledger_id), signature)
        };
        let has_key = || peer.proofs.iter().flatten().any(is_authorized);
        send_changes(stream, committee, peer.set_number, has_key).await?;
        self.receive_changes(stream, committee.clone(), peer.set_number).await?;
        stream.shutdown().await
    }

    fn sign_greeting(&self, committee: &Committee, binding: &ChannelBinding) -> Greeting {
        let ledger_id = *committee.get_ledger_id();
        let message = binding.get_signing_message(&ledger_id);
        let sign_binding = |key: &SecretKey| (key.get_public_key(), key.sign(&message));
        let proofs =
            [Some(sign_binding(&self.key.lock())), self.next_key.lock().as_ref().map(sign_binding)];
        Greeting { ledger_id, set_number: committee.get_number(), proofs }
    }
}

impl ChannelBinding {
    /// Returns the binding of the direction in which this side sends.
    fn new<S>(stream: &TlsStream<S>) -> io::Result<Self> {
        let (output, label) = ([0; 32], EXPORTER_LABEL);
        let material = match stream {
            TlsStream::Client(it) => it.get_ref().1.export_keying_material(output, label, None),
            TlsStream::Server(it) => it.get_ref().1.export_keying_material(output, label, None),
        };
        let is_dialer = matches!(stream, TlsStream::Client(_));
        Ok(Self { keying_material: material.map_err(io::Error::other)?, is_dialer })
    }
}

/// Sends the changes that a peer in an earlier set lacks, if it `has_key` of `committee`.
pub(super) async fn send_changes(
    stream: &mut (impl AsyncWrite + Unpin),
    committee: &Committee,
    peer_set_number: u64,
    has_key: impl FnOnce() -> bool,
) -> io::Result<()> {
    if peer_set_number < committee.get_number() && !has_key() {
        let message = format!("peer has no key of validator set {}", committee.get_number());
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    for change in committee.get_changes_after(peer_set_number) {
        write_value(stream, &change).await?;
    }
    Ok(())
}

async fn connect_peer(
    peer_address: String,
    timeouts: DialTimeouts,
) -> io::Result<DialedConnection> {
    let connector = &TlsConnector::from(tls::build_set_exchange_client_config());
    let connect = |address| async move {
        let socket = socket::connect_socket(address, timeouts.connect).await?;
        let started_at = Instant::now();
        let stream = connector.connect(tls::get_server_name(), socket).await?;
        Ok((stream.into(), started_at.elapsed()))
    };
    socket::try_addresses(resolve_address(&peer_address).await?, timeouts.attempt, connect).await
}

async fn write_value(
    stream: &mut (impl AsyncWrite + Unpin),
    value: &impl BorshSerialize,
) -> io::Result<()> {
    // The encoding of a byte string is a frame.
    stream.write_all(&encode(&encode(value))).await?;
    stream.flush().await
}

async fn read_value<T: BorshDeserialize>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: u32,
) -> io::Result<T> {
    let length = stream.read_u32_le().await?;
    if length > max_bytes {
        let message = format!("frame has {length} bytes, expected at most {max_bytes}");
        return Err(io::Error::other(message));
    }
    let mut frame = Vec::new();
    stream.take(length.into()).read_to_end(&mut frame).await?;
    decode(&frame).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use kiravale_types::Height;
    use kiravale_types::fixtures::TestConsortium;
    use tokio::net::TcpListener;

    use super::*;
    use crate::transport::handshake::{HandshakeLimiters, accept_peer};
    use crate::{Membership, Transport};

    /// Returns once both sides have ended the exchange, with the dialer's result.
    async fn connect_pair(dialer: &Transport, acceptor: &Transport) -> io::Result<()> {
        let (dialer, limiters) = (dialer.get_set_exchange(), HandshakeLimiters::default());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let accept = async { accept_peer(acceptor, &limiters, listener.accept().await?.0).await };
        tokio::join!(dialer.dial_peer(&address), accept).0
    }

    fn create_transport(committee: Arc<Committee>, key: SecretKey) -> Transport {
        Transport::new(Membership { committee, key, is_voter: false }, std::num::NonZeroU32::MAX)
    }

    /// A validator of any earlier protocol must decode these frames, so a failure here calls for no
    /// new fixture after a release.
    #[tokio::test]
    async fn greeting_and_changes_keep_their_frozen_format() {
        let mut fixture = &include_bytes!("../../tests/fixtures/set_exchange.bin")[..];
        let first = TestConsortium::new(5, 0);
        let (second, _) = first.change_validator_set(Height(1), &[0, 1, 2, 3]);
        let exchange = SetExchange::new(first.committee.clone(), first.validator_keys[0].clone());
        exchange.set_next_key(Some(first.validator_keys[1].clone()));
        let binding = ChannelBinding { keying_material: [7; 32], is_dialer: true };
        let (greeting, mut frames) =
            (exchange.sign_greeting(&second.committee, &binding), Vec::new());
        write_value(&mut frames, &greeting).await.unwrap();
        send_changes(&mut frames, &second.committee, 0, || true).await.unwrap();
        if frames != fixture {
            let path =
                std::env::temp_dir().join(format!("set_exchange_{}.bin", std::process::id()));
            std::fs::write(&path, frames).unwrap();
            panic!("the frames in {path:?} differ from tests/fixtures/set_exchange.bin");
        }
        let Greeting { set_number, .. } =
            read_value(&mut fixture, MAX_GREETING_BYTES).await.unwrap();
        exchange.receive_changes(&mut fixture, first.committee, set_number).await.unwrap();
        assert_eq!(exchange.get_committee().get_size(), 4);
    }

    #[tokio::test]
    async fn changes_pass_in_either_direction_and_only_to_a_key_of_the_newest_set() {
        let first = TestConsortium::new(5, 0);
        let (second, _) = first.change_validator_set(Height(1), &[0, 1, 2, 3, 4]);
        let (third, _) = second.change_validator_set(Height(2), &[0, 1, 2, 3]);
        let (kept_key, removed_key) = (&first.validator_keys[1], &first.validator_keys[4]);
        for (key, next_key, expected_number) in [
            (kept_key, None, 2),
            (removed_key, Some(kept_key), 2),
            (removed_key, Some(&SecretKey::generate()), 0),
        ] {
            for is_dialer_behind in [false, true] {
                let ahead = create_transport(third.committee.clone(), SecretKey::generate());
                let behind = create_transport(first.committee.clone(), key.clone());
                behind.get_set_exchange().set_next_key(next_key.cloned());
                let result = match is_dialer_behind {
                    true => connect_pair(&behind, &ahead).await,
                    false => connect_pair(&ahead, &behind).await,
                };
                assert_eq!(result.is_ok(), expected_number == 2, "result is {result:?}");
                assert_eq!(behind.get_set_exchange().get_committee().get_number(), expected_number);
            }
        }
    }
}
