//! Emulated streams over in-memory pipes, in Tokio's virtual time.

use std::time::Duration;

use kiravale_network::emulation::{
    BandwidthLimit, EmulatedLink, EmulatedStream, LinkConditions, NetworkConditions,
};
use kiravale_types::MemberId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, sleep, timeout};

fn create_link(delay_ms: f64) -> EmulatedLink {
    EmulatedLink::new(LinkConditions { delay_ms, ..Default::default() }, 0)
}

fn create_pair(
    outbound: &EmulatedLink,
    inbound: &EmulatedLink,
) -> (EmulatedStream<DuplexStream>, DuplexStream) {
    let (client, server) = duplex(1 << 16);
    (EmulatedStream::new(client, outbound.clone(), inbound.clone()), server)
}

/// Sends `byte_count` bytes, checks what arrives, and returns the elapsed milliseconds.
async fn transfer_bytes(
    writer: &mut (impl AsyncWrite + Unpin),
    reader: &mut (impl AsyncRead + Unpin),
    byte_count: usize,
) -> u128 {
    let expected: Vec<_> = (0..byte_count).map(|index| (index % 251) as u8).collect();
    let (start_time, mut received) = (Instant::now(), vec![0; byte_count]);
    tokio::try_join!(writer.write_all(&expected), reader.read_exact(&mut received)).unwrap();
    assert!(received == expected, "the stream changed the bytes");
    start_time.elapsed().as_millis()
}

#[tokio::test(start_paused = true)]
async fn perfect_link_uses_no_timer_or_task() {
    let (mut client, mut server) = create_pair(&create_link(0.0), &create_link(0.0));
    assert_eq!(transfer_bytes(&mut client, &mut server, 1 << 20).await, 0);
    assert_eq!(transfer_bytes(&mut server, &mut client, 1 << 20).await, 0);
    assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
}

#[tokio::test(start_paused = true)]
async fn each_direction_has_its_own_changeable_delay() {
    let outbound = create_link(30.0);
    let (mut client, mut server) = create_pair(&outbound, &create_link(70.0));
    assert_eq!(transfer_bytes(&mut client, &mut server, 1 << 20).await, 30);
    assert_eq!(transfer_bytes(&mut server, &mut client, 1 << 20).await, 70);
    client.write_all(b"delayed ").await.unwrap();
    outbound.set_conditions(LinkConditions::default());
    client.write_all(b"in order").await.unwrap();
    client.shutdown().await.unwrap();
    let mut received = String::new();
    server.read_to_string(&mut received).await.unwrap();
    assert_eq!(received, "delayed in order");
}

#[tokio::test(start_paused = true)]
async fn bytes_in_flight_arrive_before_the_end_of_the_stream() {
    let link = create_link(50.0);
    let (mut client, mut server) = create_pair(&link, &link);
    server.write_all(b"inbound").await.unwrap();
    server.shutdown().await.unwrap();
    let mut received = String::new();
    client.read_to_string(&mut received).await.unwrap();
    client.write_all(b" outbound").await.unwrap();
    drop(client);
    server.read_to_string(&mut received).await.unwrap();
    assert_eq!(received, "inbound outbound");
}

#[tokio::test(start_paused = true)]
async fn lossy_link_delivers_every_byte_in_order() {
    let conditions =
        LinkConditions { delay_ms: 20.0, jitter_ms: 10.0, loss_percent: 5.0, ..Default::default() };
    let link = EmulatedLink::new(conditions, 7);
    let (mut client, mut server) = create_pair(&link, &link);
    assert!(transfer_bytes(&mut client, &mut server, 10 << 20).await > 3 * 70);
    assert!(transfer_bytes(&mut server, &mut client, 10 << 20).await > 3 * 70);
}

#[tokio::test(start_paused = true)]
async fn streams_share_one_bandwidth_limit_fairly() {
    let link = create_link(0.0).with_bandwidth(BandwidthLimit::new(Some(80.0)));
    let (mut uploader, mut upload_server) = create_pair(&link, &create_link(0.0));
    let (mut downloader, mut download_server) = create_pair(&create_link(0.0), &link);
    let (mut client, mut server) = create_pair(&link, &link);
    let (upload_ms, download_ms, small_write_ms) = tokio::join!(
        transfer_bytes(&mut uploader, &mut upload_server, 5_000_000),
        transfer_bytes(&mut download_server, &mut downloader, 5_000_000),
        async {
            sleep(Duration::from_millis(500)).await;
            transfer_bytes(&mut client, &mut server, 100).await
        },
    );
    // The packets' headers add 3.6%.
    assert!((986..1046).contains(&upload_ms), "{upload_ms} ms");
    assert!((986..1046).contains(&download_ms), "{download_ms} ms");
    assert!(small_write_ms < 15, "{small_write_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn blocked_link_holds_a_bounded_window_until_it_opens() {
    let link = EmulatedLink::new(LinkConditions { is_blocked: true, ..Default::default() }, 0);
    let (mut client, mut server) = create_pair(&link, &create_link(0.0));
    let mut held_bytes = 0;
    while let Ok(result) = timeout(Duration::from_secs(10), client.write(&[1; 1 << 16])).await {
        held_bytes += result.unwrap();
    }
    assert_eq!(held_bytes, 4 << 20);
    assert!(timeout(Duration::from_secs(10), server.read_u8()).await.is_err());
    assert_eq!(transfer_bytes(&mut server, &mut client, 100).await, 0);
    link.set_conditions(LinkConditions::default());
    let mut received = vec![0; held_bytes];
    timeout(Duration::from_millis(1001), server.read_exact(&mut received)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn failed_delayed_write_fails_the_next_write() {
    let (mut client, server) = create_pair(&create_link(10.0), &create_link(0.0));
    drop(server);
    client.write_all(b"buffered").await.unwrap();
    sleep(Duration::from_millis(20)).await;
    assert_eq!(client.write(b"next").await.unwrap_err().kind(), std::io::ErrorKind::BrokenPipe);
}

#[test]
fn conditions_parse_with_defaults_and_refuse_unknown_keys() {
    let parsed: NetworkConditions =
        serde_json::from_str(r#"{"links": {"3": {"delay_ms": 50}}}"#).unwrap();
    let link = LinkConditions { delay_ms: 50.0, ..Default::default() };
    let links = [(MemberId(3), link)].into();
    assert_eq!(parsed, NetworkConditions { links, bandwidth_mbit_s: None });
    assert!(serde_json::from_str::<LinkConditions>(r#"{"delay": 50}"#).is_err());
}
