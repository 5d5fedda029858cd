//! Key pinning, protocol versions and the limit on unauthenticated connections.

mod common;

use std::io;
use std::sync::Arc;

use common::*;
use kiravale_network::tls::{self, Identity};
use kiravale_network::{Channel, PROTOCOL_VERSION, socket};
use kiravale_types::{Digest, SecretKey};
use rustls::{ClientConfig, ProtocolVersion, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Returns the negotiated ALPN protocol.
async fn run_handshake(
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
) -> io::Result<Vec<u8>> {
    let (client_socket, server_socket) = duplex(1 << 16);
    let (client, server) = tokio::join!(
        TlsConnector::from(client).connect(tls::get_server_name(), client_socket),
        TlsAcceptor::from(server).accept(server_socket),
    );
    let (client, _server) = (client?, server?);
    let connection = client.get_ref().1;
    assert_eq!(connection.protocol_version(), Some(ProtocolVersion::TLSv1_3));
    Ok(connection.alpn_protocol().unwrap().to_vec())
}

#[tokio::test]
async fn api_client_accepts_only_the_pinned_key() {
    let key = SecretKey::generate();
    let client = tls::build_api_client_config(key.get_public_key());
    let server = Identity::new(&key).build_api_server_config(None);
    assert_eq!(run_handshake(client.clone(), server).await.unwrap(), b"h2");
    let other_server = Identity::new(&SecretKey::generate()).build_api_server_config(None);
    let error = run_handshake(client, other_server).await.unwrap_err();
    assert!(error.to_string().contains("invalid peer certificate"), "{error}");
}

#[tokio::test]
async fn peer_server_requires_a_client_certificate() {
    let key = SecretKey::generate();
    let server = Identity::new(&key).build_peer_server_config();
    let mut client = ClientConfig::clone(&tls::build_api_client_config(key.get_public_key()));
    client.alpn_protocols = server.alpn_protocols.clone();
    let error = run_handshake(Arc::new(client), server).await.unwrap_err();
    assert!(error.to_string().contains("no certificates"), "{error}");
}

#[tokio::test]
async fn tls_1_2_is_refused() {
    let client_hello = [
        &[0x16, 3, 1, 0, 55, 1, 0, 0, 51][..], // Record and handshake headers.
        &[3, 3],                               // TLS 1.2.
        &[0; 33],                              // Random and empty session id.
        &[0, 2, 0xc0, 0x2b, 1, 0],             // ECDHE-ECDSA-AES128-GCM-SHA256, no compression.
        &[0, 8, 0, 13, 0, 4, 0, 2, 8, 7],      // signature_algorithms: Ed25519.
    ]
    .concat();
    let key = SecretKey::generate();
    let identity = Identity::new(&key);
    let peer_config = identity.build_peer_server_config();
    for config in [identity.build_api_server_config(None), peer_config] {
        let (mut client, server) = duplex(1 << 16);
        client.write_all(&client_hello).await.unwrap();
        assert!(TlsAcceptor::from(config).accept(server).await.is_err());
        let fatal_protocol_version_alert = [0x15, 3, 3, 0, 2, 2, 70];
        assert_eq!(read_until_closed(client).await, fatal_protocol_version_alert);
    }
}

#[tokio::test]
async fn listener_refuses_a_wrong_key_ledger_version_or_channel() {
    let cluster = Cluster::new(2);
    let mut second = cluster.start_node(SECOND);
    let (key, ledger_id) = (cluster.get_key(FIRST), cluster.get_ledger_id());
    let cases = [
        (&SecretKey::generate(), encode_hello(VERSIONS, ledger_id, 0)),
        (cluster.get_key(SECOND), encode_hello(VERSIONS, ledger_id, 0)),
        (key, encode_hello(VERSIONS, Digest::ZERO, 0)),
        (key, encode_hello([1, 1], ledger_id, 0)),
        (key, encode_hello([3, 3], ledger_id, 0)),
        (key, encode_hello([3, 3], ledger_id, 2)),
        (key, encode_hello([PROTOCOL_VERSION + 1, 9], ledger_id, 0)),
        (key, encode_hello(VERSIONS, ledger_id, 3)),
    ];
    for (key, hello) in cases {
        let input = [hello, encode_chunks(&[b"refused"])].concat();
        if let Ok(stream) = cluster.dial_second(key, &input).await {
            assert_eq!(read_until_closed(stream).await, b"");
        }
        assert!(second.connections.try_recv().is_err() && !second.has_frames());
    }
    let input = [encode_hello([1, 9], ledger_id, 1), encode_chunks(&[b"accepted"])].concat();
    let _stream = cluster.dial_second(key, &input).await.unwrap();
    assert_eq!(second.receive_frames(FIRST, Channel::Lane).await, ["accepted"]);
}

#[tokio::test]
async fn dialer_refuses_a_wrong_key_or_ledger() {
    let cluster = Cluster::new(2);
    let mut first = cluster.start_node(FIRST);
    let listener = cluster.get_listener(SECOND);
    let accept_with_key = async |key| {
        let acceptor = TlsAcceptor::from(Identity::new(key).build_peer_server_config());
        acceptor.accept(listener.accept().await.unwrap().0).await
    };
    let wrong_key = SecretKey::generate();
    assert!(accept_with_key(&wrong_key).await.is_err());

    let mut stream = accept_with_key(cluster.get_key(SECOND)).await.unwrap();
    let mut hello = [0; HELLO_BYTES];
    stream.read_exact(&mut hello).await.unwrap();
    stream.write_all(&encode_hello(VERSIONS, Digest::ZERO, hello[HELLO_BYTES - 1])).await.unwrap();
    assert_eq!(read_until_closed(stream).await, b"");
    assert!(first.connections.try_recv().is_err());
}

#[tokio::test]
async fn idle_unauthenticated_connections_are_evicted_and_do_not_block_a_peer() {
    let cluster = Cluster::new(2);
    let mut second = cluster.start_node(SECOND);
    let mut streams = Vec::new();
    for _ in 0..140 {
        streams.push(socket::connect_stream(cluster.get_address(SECOND)).await.unwrap());
    }
    let _peer = cluster.open_control_channel().await;
    second.wait_for_connections(1).await;
    let newest = streams.pop().unwrap();
    read_until_closed(streams.remove(0)).await;
    assert_eq!(newest.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    // The handshake timeout closes the rest.
    read_until_closed(newest).await;
}
