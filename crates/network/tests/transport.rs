//! Ordering, limits and reconnection of validator links.

mod common;

use std::time::Duration;

use bytes::Bytes;
use common::*;
use futures::FutureExt;
#[cfg(feature = "fault-injection")]
use kiravale_network::Priority;
#[cfg(feature = "fault-injection")]
use kiravale_network::emulation::{LinkConditions, NetworkConditions};
use kiravale_network::session::{Feedback, Record};
use kiravale_network::tls::{Identity, get_server_name};
use kiravale_network::{Channel, SendError};
use kiravale_types::{MemberId, SecretKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// Returns a frame of `index` followed by `padding_bytes` bytes.
fn build_frame(index: usize, padding_bytes: usize) -> Bytes {
    [&index.to_le_bytes()[..], &vec![index as u8; padding_bytes]].concat().into()
}

fn encode_keepalive() -> Vec<u8> {
    let feedback = Feedback::default();
    encode_frame(&Record::Status { feedback, probe: Default::default() }.encode())
}

async fn start_downloader_and_source(cluster: &Cluster) -> [Node; 2] {
    let mut nodes = [SECOND, THIRD].map(|index| cluster.start_node(index));
    for node in &mut nodes {
        node.wait_for_connections(Channel::ALL.len()).await;
    }
    nodes
}

async fn download_frame(second: &mut Node, third: &Node) {
    third.transport.send_bulk(SECOND, build_frame(0, 4000)).await.unwrap();
    second.receive_frames(THIRD, Channel::Bulk).await;
}

async fn wait_for_datagrams(nodes: &[&Node], channel: Channel) {
    let has_datagrams = |node: &&Node| count_datagram_peers(&node.transport, channel) > 0;
    wait_until(|| nodes.iter().all(has_datagrams)).await;
}

/// Sends frames of many sizes from `FIRST` to `SECOND` on the lane channel, and checks them.
async fn transfer_frames(first: &Node, second: &mut Node) {
    let expected: Vec<_> = (0..300).map(|index| build_frame(index, index * index)).collect();
    for frame in &expected {
        first.transport.send(SECOND, Channel::Lane, frame.clone());
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let mut frames = Vec::new();
    while frames.len() < expected.len() {
        frames.extend(second.receive_frames(FIRST, Channel::Lane).await);
    }
    // A lane frame may pass one that is resent.
    frames.sort_by_key(Bytes::len);
    assert!(frames == expected);
}

const BULK_VERSIONS: [u16; 2] = [kiravale_network::SYNC_PROTOCOL_VERSION; 2];

#[tokio::test]
async fn both_directions_change_to_datagrams_and_ignore_foreign_ones() {
    let cluster = Cluster::new(2);
    let [first, mut second] = cluster.start_nodes().await;
    wait_for_datagrams(&[&first, &second], Channel::Control).await;
    wait_for_datagrams(&[&first, &second], Channel::Lane).await;
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [0, 7, 8, 32, 1335, 60_000] {
        socket.send_to(&vec![1; length], cluster.get_address(SECOND)).unwrap();
    }
    transfer_frames(&first, &mut second).await;
    assert!(second.connections.try_recv().is_err());
    assert_eq!(count_datagram_peers(&first.transport, Channel::Lane), 1);
}

#[tokio::test]
async fn links_use_tcp_until_the_udp_port_is_free() {
    let cluster = Cluster::new(2);
    let socket = std::net::UdpSocket::bind(cluster.get_address(SECOND)).unwrap();
    let [first, mut second] = cluster.start_nodes().await;
    transfer_frames(&first, &mut second).await;
    assert_eq!(count_datagram_peers(&first.transport, Channel::Lane), 0);
    drop(socket);
    wait_for_datagrams(&[&first, &second], Channel::Lane).await;
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn frames_survive_loss_and_a_bandwidth_limit() {
    let [first, mut second] = Cluster::new(2).start_nodes().await;
    for (loss_percent, bandwidth_mbit_s) in [(2.0, None), (0.0, Some(50.0))] {
        wait_for_datagrams(&[&first], Channel::Lane).await;
        let link = LinkConditions { delay_ms: 5.0, loss_percent, ..Default::default() };
        let conditions = NetworkConditions { links: [(SECOND, link)].into(), bandwidth_mbit_s };
        first.transport.get_emulator().set_conditions(&conditions);
        transfer_frames(&first, &mut second).await;
    }
    assert!(second.connections.try_recv().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn broadcast_from_another_thread_arrives_on_each_channel() {
    let [mut first, second, mut third] = Cluster::new(3).start_nodes().await;
    for channel in Channel::ALL {
        let mut expected: Vec<_> = (0..500).map(|index| build_frame(index, index * 13)).collect();
        expected.extend([Bytes::new(), vec![1; channel.get_max_frame_bytes()].into()]);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for frame in &expected {
                    second.transport.broadcast(channel, frame.clone());
                }
            });
        });
        for node in [&mut first, &mut third] {
            let mut frames = Vec::new();
            while frames.len() < expected.len() {
                frames.extend(node.receive_frames(SECOND, channel).await);
            }
            if channel == Channel::Lane {
                frames.sort_by_cached_key(|frame| expected.iter().position(|it| it == frame));
            }
            assert!(frames == expected, "frames differ on {channel:?}");
        }
    }
    assert!(!second.has_frames());
}

#[tokio::test]
async fn frames_of_one_outbox_reach_the_handler_together() {
    let [mut first, mut second] = Cluster::new(2).start_nodes().await;
    let expected: Vec<_> = (0..20).map(|index| build_frame(index, 100)).collect();
    // The reply shows that the transport thread has finished the first write and is idle.
    first.transport.send(SECOND, Channel::Control, "request".into());
    second.receive_frames(FIRST, Channel::Control).await;
    second.transport.send(FIRST, Channel::Control, "reply".into());
    first.receive_frames(SECOND, Channel::Control).await;
    let mut outbox = first.transport.create_outbox();
    for frame in &expected {
        outbox.send(SECOND, Channel::Control, frame.clone());
        std::thread::sleep(Duration::from_micros(200));
    }
    drop(outbox);
    assert_eq!(second.receive_frames(FIRST, Channel::Control).await, expected);
}

#[tokio::test]
async fn oversized_outgoing_frame_affects_no_other_frame() {
    let [first, mut second] = Cluster::new(2).start_nodes().await;
    let max_bytes = Channel::Bulk.get_max_frame_bytes();
    let oversized = Bytes::from(vec![0; max_bytes + 1]);
    first.transport.send(SECOND, Channel::Bulk, oversized.clone());
    let result = first.transport.send_bulk(SECOND, oversized).await;
    assert_eq!(result, Err(SendError::Oversized { frame_bytes: max_bytes + 1, max_bytes }));
    first.transport.send(MemberId(999), Channel::Bulk, "unknown peer".into());
    first.transport.send(SECOND, Channel::Bulk, "valid".into());
    assert_eq!(second.receive_frames(FIRST, Channel::Bulk).await, ["valid"]);
}

#[tokio::test]
async fn oversized_incoming_frame_closes_the_connection() {
    let cluster = Cluster::new(2);
    let mut second = cluster.start_node(SECOND);
    let mut stream = cluster.open_control_channel().await;
    let oversized = vec![0; Channel::Control.get_max_frame_bytes() + 1];
    let input = encode_chunks(&[b"before", &oversized, b"after"]);
    let _ = stream.write_all(&input).await;
    read_until_closed(stream).await;
    assert_eq!(second.receive_frames(FIRST, Channel::Control).await, ["before"]);
    assert!(!second.has_frames());
}

#[tokio::test]
async fn links_reconnect_after_a_restart_of_either_side() {
    let cluster = Cluster::new(2);
    let mut nodes = Vec::from(cluster.start_nodes::<2>().await);
    for (restarted, survivor) in [(FIRST, SECOND), (SECOND, FIRST)] {
        drop(nodes.remove(restarted.as_usize()));
        let transport = nodes[0].transport.clone();
        let is_disconnected = |channel| count_connected_peers(&transport, channel) == 0;
        wait_until(|| Channel::ALL.into_iter().all(is_disconnected)).await;
        transport.send(restarted, Channel::Lane, "dropped".into());
        let result = transport.send_bulk(restarted, "refused".into()).await;
        assert_eq!(result, Err(SendError::Disconnected(restarted)));

        nodes.insert(restarted.as_usize(), cluster.start_node(restarted));
        for node in &mut nodes {
            node.wait_for_connections(Channel::ALL.len()).await;
        }
        transport.send(restarted, Channel::Lane, "delivered".into());
        let frames = nodes[restarted.as_usize()].receive_frames(survivor, Channel::Lane).await;
        assert_eq!(frames, ["delivered"]);
    }
}

#[tokio::test]
async fn newer_connection_replaces_the_older() {
    let cluster = Cluster::new(2);
    let mut second = cluster.start_node(SECOND);
    let older = cluster.open_control_channel().await;
    second.wait_for_connections(1).await;
    let mut newer = cluster.open_control_channel().await;
    second.wait_for_connections(1).await;
    second.transport.send(FIRST, Channel::Control, "reply".into());
    // The older connection has received less than three keepalives, so it did not time out.
    assert!(read_until_closed(older).await.len() < 3 * encode_keepalive().len());
    newer.write_all(&encode_chunks(&[b"request"])).await.unwrap();
    assert_eq!(second.receive_frames(FIRST, Channel::Control).await, ["request"]);
}

#[tokio::test]
async fn silent_peer_is_disconnected_and_idle_peer_is_not() {
    let mut idle_nodes = Cluster::new(2).start_nodes::<2>().await;
    let cluster = Cluster::new(2);
    let second = cluster.start_node(SECOND);
    let keepalives = read_until_closed(cluster.open_control_channel().await).await;
    assert!(keepalives.starts_with(&encode_keepalive()));
    assert_eq!(count_connected_peers(&second.transport, Channel::Control), 0);
    tokio::time::sleep(Duration::from_millis(500)).await;
    for node in &mut idle_nodes {
        assert!(node.connections.try_recv().is_err() && !node.has_frames());
        assert_eq!(count_connected_peers(&node.transport, Channel::Control), 1);
    }
}

#[tokio::test]
async fn stalled_bulk_connection_stays_open_while_the_control_connection_works() {
    let cluster = Cluster::new(3);
    let [mut second, third] = start_downloader_and_source(&cluster).await;
    let mut control = cluster.open_control_channel().await;
    second.wait_for_connections(1).await;
    let hello = encode_hello(BULK_VERSIONS, cluster.get_ledger_id(), Channel::Bulk as u8);
    let mut bulk = cluster.dial_second(cluster.get_key(FIRST), &hello).await.unwrap();
    for _ in 0..30 {
        control.write_all(&encode_keepalive()).await.unwrap();
        download_frame(&mut second, &third).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    bulk.write_all(&encode_frame(b"late")).await.unwrap();
    assert_eq!(second.receive_frames(FIRST, Channel::Bulk).await, ["late"]);
    drop(control);
    read_until_closed(bulk).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn dead_bulk_connection_is_closed_while_the_control_connection_works() {
    const BPF_RET: u16 = 6;
    let cluster = Cluster::new(3);
    let [mut second, third] = start_downloader_and_source(&cluster).await;
    let mut control = cluster.open_control_channel().await;
    let hello = encode_hello(BULK_VERSIONS, cluster.get_ledger_id(), Channel::Bulk as u8);
    let bulk = cluster.dial_second(cluster.get_key(FIRST), &hello).await.unwrap();
    second.wait_for_connections(2).await;
    // The filter drops every packet before TCP acknowledges it, like a firewall that lost the flow.
    let filter = [socket2::SockFilter::new(BPF_RET, 0, 0, 0)];
    socket2::SockRef::from(bulk.get_ref().0).attach_filter(&filter).unwrap();
    let deadline = tokio::time::Instant::now() + kiravale_network::socket::MAX_ROUND_TRIP * 3 / 4;
    while second.transport.is_connected(FIRST, Channel::Bulk) {
        assert!(tokio::time::Instant::now() < deadline, "the bulk connection is still open");
        control.write_all(&encode_keepalive()).await.unwrap();
        download_frame(&mut second, &third).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(second.transport.is_connected(FIRST, Channel::Control));
}

#[tokio::test]
async fn silent_bulk_connection_is_closed_once_the_download_has_paused() {
    let cluster = Cluster::new(3);
    let [mut second, third] = start_downloader_and_source(&cluster).await;
    let mut control = cluster.open_control_channel().await;
    let hello = encode_hello(BULK_VERSIONS, cluster.get_ledger_id(), Channel::Bulk as u8);
    // Its kernel acknowledges keepalives, like a proxy that forwards nothing.
    let _bulk = cluster.dial_second(cluster.get_key(FIRST), &hello).await.unwrap();
    second.wait_for_connections(2).await;
    download_frame(&mut second, &third).await;
    let deadline = tokio::time::Instant::now() + kiravale_network::socket::MAX_ROUND_TRIP / 2;
    while second.transport.is_connected(FIRST, Channel::Bulk) {
        assert!(tokio::time::Instant::now() < deadline, "the bulk connection is still open");
        control.write_all(&encode_keepalive()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(second.transport.is_connected(FIRST, Channel::Control));
}

#[tokio::test]
async fn overflow_is_reported_when_sending_works_again() {
    let [mut first, mut second, mut third] = Cluster::new(3).start_nodes().await;
    let (frame, frame_count) = (build_frame(0, 512 << 10), 1000);
    let mut outbox = first.transport.create_outbox();
    for _ in 0..frame_count {
        outbox.send(SECOND, Channel::Lane, frame.clone());
    }
    drop(outbox);
    // The receiver applies backpressure to that connection, and the others keep working.
    first.transport.send(THIRD, Channel::Lane, "other receiver".into());
    assert_eq!(third.receive_frames(FIRST, Channel::Lane).await, ["other receiver"]);
    third.transport.send(SECOND, Channel::Lane, "other sender".into());
    assert_eq!(second.receive_frames(THIRD, Channel::Lane).await, ["other sender"]);

    let resend = async {
        let connection = run_with_timeout(first.connections.recv()).await;
        assert_eq!(connection, Some((SECOND, Channel::Lane)));
        first.transport.send(SECOND, Channel::Lane, "resent".into());
    };
    let mut frames = Vec::new();
    let queue_frame_count = Channel::Lane.get_queue_limit_bytes() / frame.len();
    let receive = async {
        // The last frame may pass those that a full socket has dropped, which must still arrive.
        while !frames.contains(&"resent".into()) || frames.len() < queue_frame_count {
            frames.extend(second.receive_frames(FIRST, Channel::Lane).await);
        }
    };
    tokio::join!(resend, receive);
    assert!((queue_frame_count..frame_count).contains(&frames.len()), "{} frames", frames.len());
    assert!(first.connections.try_recv().is_err());
}

#[tokio::test]
async fn bulk_sender_waits_for_the_receiver_and_loses_nothing() {
    let [first, mut second] = Cluster::new(2).start_nodes().await;
    let (transport, frame_count) = (first.transport.clone(), 100);
    let sender = tokio::spawn(async move {
        for index in 0..frame_count {
            transport.send_bulk(SECOND, build_frame(index, 1 << 20)).await.unwrap();
        }
    });
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(!sender.is_finished());
    for index in 0..frame_count {
        assert!(second.receive_frames(FIRST, Channel::Bulk).await == [build_frame(index, 1 << 20)]);
    }
    sender.await.unwrap();
}

#[tokio::test]
async fn waiting_bulk_sender_fails_when_the_peer_stops() {
    let [first, second] = Cluster::new(2).start_nodes().await;
    let transport = first.transport.clone();
    let sender = tokio::spawn(async move {
        while transport.send_bulk(SECOND, build_frame(0, 1 << 20)).await.is_ok() {}
    });
    wait_until(|| second.has_frames()).await;
    drop(second);
    run_with_timeout(sender).await.unwrap();
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn emulated_conditions_apply_to_open_links() {
    let [mut first, mut second] = Cluster::new(2).start_nodes().await;
    let set_link = |node: &Node, peer, link| {
        let conditions = NetworkConditions { links: [(peer, link)].into(), bandwidth_mbit_s: None };
        node.transport.get_emulator().set_conditions(&conditions);
    };
    set_link(&first, SECOND, LinkConditions { is_blocked: true, ..Default::default() });
    set_link(&second, FIRST, LinkConditions { delay_ms: 300.0, ..Default::default() });
    let start_time = std::time::Instant::now();
    first.transport.send(SECOND, Channel::Control, "held".into());
    second.transport.send(FIRST, Channel::Control, "delayed".into());
    assert_eq!(first.receive_frames(SECOND, Channel::Control).await, ["delayed"]);
    assert!(start_time.elapsed() >= Duration::from_millis(299));
    assert!(!second.has_frames());
    set_link(&first, SECOND, LinkConditions::default());
    assert_eq!(second.receive_frames(FIRST, Channel::Control).await, ["held"]);

    // A long partition ends the connections, and new ones follow it.
    set_link(&first, SECOND, LinkConditions { is_blocked: true, ..Default::default() });
    let is_disconnected = |channel| count_connected_peers(&first.transport, channel) == 0;
    wait_until(|| Channel::ALL.into_iter().all(is_disconnected)).await;
    set_link(&first, SECOND, LinkConditions::default());
    first.wait_for_connections(Channel::ALL.len()).await;
    first.transport.send(SECOND, Channel::Control, "healed".into());
    assert_eq!(second.receive_frames(FIRST, Channel::Control).await, ["healed"]);
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn address_override_moves_the_links_to_another_instance() {
    // A cluster derives its keys from the indexes, so both have the same ledger id.
    let (cluster, other_cluster) = (Cluster::new(2), Cluster::new(2));
    let [mut first, mut second] = cluster.start_nodes().await;
    let mut duplicate = other_cluster.start_node(SECOND);
    let overrides = [(SECOND, other_cluster.get_address(SECOND).to_owned())].into();
    for (overrides, receiver) in [(overrides, &mut duplicate), ([].into(), &mut second)] {
        first.transport.set_address_overrides(overrides);
        first.wait_for_connections(Channel::ALL.len()).await;
        first.transport.send(SECOND, Channel::Control, "frame".into());
        assert_eq!(receiver.receive_frames(FIRST, Channel::Control).await, ["frame"]);
    }
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn vote_and_urgent_batch_pass_the_backlog_of_a_shaped_link() {
    let mut cluster = Cluster::new(2);
    cluster.uplink_mbit_s = 2.try_into().unwrap();
    let [first, mut second] = cluster.start_nodes().await;
    let conditions = NetworkConditions { bandwidth_mbit_s: Some(2.0), ..Default::default() };
    first.transport.get_emulator().set_conditions(&conditions);
    for index in 0..100 {
        first.transport.send(SECOND, Channel::Lane, build_frame(index, 50_000));
    }
    second.receive_frames(FIRST, Channel::Lane).await;
    first.transport.create_outbox().send_with_priority(
        SECOND,
        Channel::Lane,
        "urgent".into(),
        Priority::Urgent,
    );
    first.transport.send(SECOND, Channel::Control, "vote".into());
    let mut frames = Vec::new();
    while !["urgent", "vote"].iter().all(|&expected| frames.contains(&Bytes::from(expected))) {
        frames.extend(second.receive_read(FIRST).await.1);
    }
    assert!(frames.len() < 20, "{} frames", frames.len());
    assert!(first.transport.get_uplink_backlog() > Duration::from_secs(15));
}

#[tokio::test]
async fn peer_that_does_not_read_adds_nothing_to_the_uplink_backlog() {
    let [first, _second] = Cluster::new(2).start_nodes().await;
    for _ in 0..24 {
        first.transport.send(SECOND, Channel::Lane, vec![0; 1 << 20].into());
    }
    wait_until(|| first.transport.get_uplink_backlog().is_zero()).await;
    assert_eq!(count_connected_peers(&first.transport, Channel::Lane), 1);
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn blockage_of_control_datagrams_moves_the_idle_lane_to_tcp_too() {
    let [first, mut second] = Cluster::new(2).start_nodes().await;
    wait_for_datagrams(&[&first], Channel::Control).await;
    wait_for_datagrams(&[&first], Channel::Lane).await;
    let link = LinkConditions { is_udp_blocked: true, ..Default::default() };
    let conditions = NetworkConditions { links: [(SECOND, link)].into(), bandwidth_mbit_s: None };
    first.transport.get_emulator().set_conditions(&conditions);
    for _ in 0..3 {
        first.transport.send(SECOND, Channel::Control, "heartbeat".into());
        assert_eq!(second.receive_frames(FIRST, Channel::Control).await, ["heartbeat"]);
    }
    wait_until(|| count_datagram_peers(&first.transport, Channel::Lane) == 0).await;
    assert!(second.connections.try_recv().is_err());
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn links_connect_at_a_round_trip_of_six_seconds() {
    let cluster = Cluster::new(2);
    let [mut first, mut second] = [FIRST, SECOND].map(|index| cluster.start_node(index));
    for (node, peer) in [(&first, SECOND), (&second, FIRST)] {
        let links = [(peer, LinkConditions { delay_ms: 3000.0, ..Default::default() })].into();
        let conditions = NetworkConditions { links, bandwidth_mbit_s: None };
        node.transport.get_emulator().set_conditions(&conditions);
    }
    first.wait_for_connections(Channel::ALL.len()).await;
    // The acceptor has received nothing for a round trip, and must have kept the connections.
    for channel in Channel::ALL {
        first.transport.send(SECOND, channel, "frame".into());
    }
    for _ in Channel::ALL {
        assert_eq!(second.receive_read(FIRST).await.1, ["frame"]);
    }
}

#[tokio::test]
async fn silent_connections_close_soon_after_a_long_round_trip_has_ended() {
    const HANDSHAKE_ROUND_TRIP: Duration = Duration::from_secs(5);
    let cluster = Cluster::new(2);
    let _second = cluster.start_node(SECOND);
    // With an unknown key it has no links, and serves only the handshakes that measure the round trip.
    let (_first, key) =
        (cluster.start_node_with_key(FIRST, SecretKey::generate()), cluster.get_key(FIRST));
    let check_channel = async |channel: Channel| {
        let config =
            Identity::new(key).build_peer_client_config(cluster.get_key(SECOND).get_public_key());
        let socket = TcpStream::connect(cluster.get_address(SECOND)).await.unwrap();
        let mut handshake = TlsConnector::from(config).connect(get_server_name(), socket);
        // The first poll sends the ClientHello. The acceptor runs on this thread, and answers later.
        assert!((&mut handshake).now_or_never().is_none());
        tokio::time::sleep(HANDSHAKE_ROUND_TRIP).await;
        let mut stream = handshake.await.unwrap();
        let versions = if channel == Channel::Bulk { BULK_VERSIONS } else { VERSIONS };
        let hello = encode_hello(versions, cluster.get_ledger_id(), channel as u8);
        stream.write_all(&hello).await.unwrap();
        let closure = tokio::time::timeout(HANDSHAKE_ROUND_TRIP * 5 / 2, read_until_closed(stream));
        let bytes = closure.await.unwrap_or_else(|_| panic!("{channel:?} is still open"));
        assert!(bytes.len() > HELLO_BYTES);
    };
    futures::future::join_all(Channel::ALL.map(check_channel)).await;
}

#[tokio::test]
async fn replacement_is_dialed_while_the_silent_connection_is_open() {
    let cluster = Cluster::new(2);
    let (mut first, listener) = (cluster.start_node(FIRST), cluster.get_listener(SECOND));
    let acceptor =
        TlsAcceptor::from(Identity::new(cluster.get_key(SECOND)).build_peer_server_config());
    // The other channels get no hello, so they dial again only after its timeout of 5 s.
    let accept_channel = async |socket| {
        let (mut stream, mut hello) = (acceptor.accept(socket).await.unwrap(), [0; HELLO_BYTES]);
        stream.read_exact(&mut hello).await.unwrap();
        if hello[..] == encode_hello(VERSIONS, cluster.get_ledger_id(), Channel::Control as u8) {
            stream.write_all(&hello).await.unwrap();
        }
        stream
    };
    let mut silent_streams = Vec::new();
    for _ in Channel::ALL {
        silent_streams.push(accept_channel(listener.accept().await.unwrap().0).await);
    }
    let (socket, _) = run_with_timeout(listener.accept()).await.unwrap();
    assert!(first.transport.is_connected(SECOND, Channel::Control));
    let mut replacement = accept_channel(socket).await;
    replacement.write_all(&encode_chunks(&[b"frame"])).await.unwrap();
    assert_eq!(first.receive_frames(SECOND, Channel::Control).await, ["frame"]);
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn lane_without_udp_sends_padding_that_no_handler_receives() {
    let cluster = Cluster::new(2);
    let [first, mut second] = [FIRST, SECOND].map(|index| cluster.start_node(index));
    let link = LinkConditions { delay_ms: 20.0, is_udp_blocked: true, ..Default::default() };
    let conditions = NetworkConditions { links: [(SECOND, link)].into(), bandwidth_mbit_s: None };
    first.transport.get_emulator().set_conditions(&conditions);
    second.wait_for_connections(Channel::ALL.len()).await;
    wait_until(|| {
        first.transport.get_uplink().get_sent_bytes(kiravale_network::uplink::TrafficClass::Read)
            > 0
    })
    .await;
    transfer_frames(&first, &mut second).await;
    assert!(second.connections.try_recv().is_err());
}

#[tokio::test]
async fn unused_bulk_connection_sends_nothing_and_stays_open() {
    let [mut first, mut second] = Cluster::new(2).start_nodes().await;
    let uplink = first.transport.get_uplink().clone();
    let get_sent_bytes = || uplink.get_sent_bytes(kiravale_network::uplink::TrafficClass::CatchUp);
    let mut sent_bytes = None;
    run_with_timeout(async {
        while sent_bytes.replace(get_sent_bytes()) != sent_bytes {
            tokio::time::sleep(Duration::from_millis(4500)).await;
        }
    })
    .await;
    first.transport.send(SECOND, Channel::Bulk, "request".into());
    assert_eq!(second.receive_frames(FIRST, Channel::Bulk).await, ["request"]);
    assert!(first.connections.try_recv().is_err() && second.connections.try_recv().is_err());
}

#[tokio::test]
async fn unused_bulk_connection_is_closed_if_it_stays_silent_after_a_request() {
    let cluster = Cluster::new(2);
    let mut second = cluster.start_node(SECOND);
    let mut control = cluster.open_control_channel().await;
    let hello = encode_hello(BULK_VERSIONS, cluster.get_ledger_id(), Channel::Bulk as u8);
    let mut bulk = cluster.dial_second(cluster.get_key(FIRST), &hello).await.unwrap();
    second.wait_for_connections(2).await;
    let mut keep_control_open = async || {
        control.write_all(&encode_keepalive()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    for index in 0..45 {
        if index < 35 {
            bulk.write_u32_le(u32::MAX).await.unwrap();
        }
        keep_control_open().await;
    }
    second.transport.send_bulk(FIRST, "request".into()).await.unwrap();
    run_with_timeout(async {
        while second.transport.is_connected(FIRST, Channel::Bulk) {
            keep_control_open().await;
        }
    })
    .await;
    assert!(second.transport.is_connected(FIRST, Channel::Control));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn dead_connection_of_an_idle_lane_is_closed_once_a_record_waits_on_it() {
    const BPF_RET: u16 = 6;
    let cluster = Cluster::new(2);
    let mut second = cluster.start_node(SECOND);
    let mut control = cluster.open_control_channel().await;
    let hello = encode_hello(VERSIONS, cluster.get_ledger_id(), Channel::Lane as u8);
    let lane = cluster.dial_second(cluster.get_key(FIRST), &hello).await.unwrap();
    second.wait_for_connections(2).await;
    let filter = [socket2::SockFilter::new(BPF_RET, 0, 0, 0)];
    socket2::SockRef::from(lane.get_ref().0).attach_filter(&filter).unwrap();
    let (committee, key) = (cluster.consortium.committee.clone(), cluster.get_key(SECOND).clone());
    // This sends a standby record, which the session does not acknowledge.
    second.transport.update_membership(kiravale_network::Membership {
        committee,
        key,
        is_voter: false,
    });
    let deadline = tokio::time::Instant::now() + kiravale_network::socket::MAX_ROUND_TRIP * 3 / 4;
    while second.transport.is_connected(FIRST, Channel::Lane) {
        assert!(tokio::time::Instant::now() < deadline, "the lane connection is still open");
        control.write_all(&encode_keepalive()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    assert!(second.transport.is_connected(FIRST, Channel::Control));
}

#[tokio::test]
async fn frames_with_slack_leave_without_a_next_frame() {
    let [first, mut second] = Cluster::new(2).start_nodes().await;
    let priority = kiravale_network::Priority::Slack(Duration::from_millis(60));
    for _ in 0..5 {
        let mut outbox = first.transport.create_outbox();
        for frame in ["first", "second"] {
            outbox.send_with_priority(SECOND, Channel::Lane, frame.into(), priority);
        }
        drop(outbox);
        assert_eq!(second.receive_frames(FIRST, Channel::Lane).await, ["first", "second"]);
    }
}
