//! Two sessions on a simulated path with no delay.

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const WINDOW_BYTES: usize = 1 << 20;
/// Every path carries a chunk of this length as datagrams.
const LARGE_CHUNK_BYTES: usize = 60 << 10;
const OPTIONS: SessionOptions = SessionOptions::new(WINDOW_BYTES);

/// A stream from `sender` to `receiver`.
struct Pair {
    sender: Session,
    receiver: Session,
    random: ChaCha8Rng,
    path_mtu: usize,
    loss_probability: f64,
    next_packet_number: u64,
    sent: Vec<u8>,
    received: Vec<u8>,
    tcp_chunk_count: usize,
    padding_bytes: usize,
    drops_requests: bool,
}

impl Pair {
    fn start_on_datagrams() -> Self {
        Self::start(OPTIONS, ETHERNET_MTU)
    }

    fn start(options: SessionOptions, path_mtu: usize) -> Self {
        let mut pair = Self {
            sender: Session::new(options, LinkCounters::default()),
            receiver: Session::new(options, LinkCounters::default()),
            path_mtu,
            random: ChaCha8Rng::seed_from_u64(1),
            loss_probability: 0.0,
            next_packet_number: 0,
            sent: Vec::new(),
            received: Vec::new(),
            tcp_chunk_count: 0,
            padding_bytes: 0,
            drops_requests: false,
        };
        assert!(!pair.sender.is_using_datagrams());
        pair.run_ticks(1);
        assert!(pair.sender.is_using_datagrams());
        pair
    }

    /// Returns the number and the plaintext of each datagram of a new chunk.
    fn create_packets(&mut self, chunk_bytes: usize) -> Vec<(u64, Vec<u8>)> {
        let mut bytes = vec![0; chunk_bytes];
        self.random.fill_bytes(&mut bytes);
        self.sent.extend(&bytes);
        assert!(self.sender.has_capacity());
        self.send_chunk(bytes, false)
    }

    fn send_chunk(&mut self, bytes: Vec<u8>, is_unordered: bool) -> Vec<(u64, Vec<u8>)> {
        let mut datagrams = Datagrams::default();
        self.sender.send_chunk(vec![bytes.into()], is_unordered, &mut datagrams);
        self.split_datagrams(datagrams)
    }

    fn split_datagrams(&mut self, mut datagrams: Datagrams) -> Vec<(u64, Vec<u8>)> {
        let plaintexts = datagrams.iter_parts_mut().map(|[_, plaintext, _]| plaintext.to_vec());
        let packets: Vec<_> = (self.next_packet_number..).zip(plaintexts).collect();
        self.next_packet_number += packets.len() as u64;
        packets
    }

    fn deliver_packets(&mut self, packets: Vec<(u64, Vec<u8>)>) {
        let pending = self.sender.poll_datagrams().unwrap_or_default();
        self.receiver.poll_datagrams();
        for (number, plaintext) in [packets, self.split_datagrams(pending)].concat() {
            let packet_bytes = UDP_HEADER_BYTES + PREFIX_BYTES + plaintext.len() + TAG_BYTES;
            if !self.random.random_bool(self.loss_probability) && packet_bytes <= self.path_mtu {
                self.receiver.handle_packet(number, &plaintext).unwrap();
            }
        }
        while self.sender.has_output() || self.receiver.has_output() {
            while let Some(record) = self.sender.poll_record() {
                self.tcp_chunk_count += usize::from(matches!(record, Record::Chunk { .. }));
                if let Record::Padding { bytes, .. } = &record {
                    self.padding_bytes += bytes.len();
                }
                self.receiver.handle_record(record.encode()).unwrap();
            }
            while self.receiver.has_queued_parity() {
                self.receiver.apply_parity().unwrap();
            }
            while let Some(chunk) = self.receiver.poll_chunk() {
                self.received.extend(chunk.into_bytes());
            }
            while let Some(record) = self.receiver.poll_record() {
                if !(self.drops_requests && matches!(record, Record::Request { .. })) {
                    self.sender.handle_record(record.encode()).unwrap();
                }
            }
        }
    }

    /// Sends chunks of random lengths, two per tick.
    fn send_chunks(&mut self, chunk_count: usize) {
        for index in 1..=chunk_count {
            let chunk_bytes = self.random.random_range(1..=LARGE_CHUNK_BYTES >> (index % 8));
            let packets = self.create_packets(chunk_bytes);
            self.deliver_packets(packets);
            self.run_ticks(usize::from(index % 2 == 0));
        }
    }

    fn run_ticks(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            self.sender.handle_tick().unwrap();
            self.receiver.handle_tick().unwrap();
            self.deliver_packets(Vec::new());
        }
    }

    #[track_caller]
    fn assert_delivered(&self) {
        assert!(self.received == self.sent, "{} of {} bytes", self.received.len(), self.sent.len());
    }
}

#[test]
fn parity_restores_nearly_every_chunk_at_one_percent_loss() {
    let mut pair = Pair::start_on_datagrams();
    pair.loss_probability = 0.01;
    pair.send_chunks(300);
    pair.tcp_chunk_count = 0;
    pair.send_chunks(3000);
    pair.assert_delivered();
    assert!(pair.sender.is_using_datagrams() && pair.tcp_chunk_count <= 1);
}

#[test]
fn congested_uplink_sends_little_parity_that_still_restores_chunks() {
    let mut pair = Pair::start_on_datagrams();
    pair.sender.set_uplink_congested(true);
    let (chunk_count, chunk_bytes, mut sent_bytes) = (600, 20_000, 0);
    for index in 0..chunk_count {
        pair.drops_requests = index > 100;
        let mut packets = pair.create_packets(chunk_bytes);
        sent_bytes += packets.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
        packets.retain(|&(number, _)| number % 300 >= 3 || index > chunk_count - 10);
        pair.deliver_packets(packets);
        pair.run_ticks((index % 4 == 0).into());
    }
    pair.assert_delivered();
    assert!(sent_bytes < chunk_count * chunk_bytes * 113 / 100, "sent_bytes is {sent_bytes}");
}

#[test]
fn parity_of_later_chunks_restores_bursts_that_span_chunks() {
    for max_chunk_bytes in [400, 4000, 30_000] {
        let mut pair = Pair::start_on_datagrams();
        // Every 300th datagram starts a burst of 1 to 8.
        let is_lost = |number: u64| number % 300 <= number / 300 % 8;
        while pair.next_packet_number < 9200 {
            // The first bursts only reveal the loss.
            pair.drops_requests = pair.next_packet_number > 2000;
            for _ in 0..4 {
                let chunk_bytes = pair.random.random_range(1..=max_chunk_bytes);
                let mut packets = pair.create_packets(chunk_bytes);
                packets.retain(|&(number, _)| !is_lost(number));
                pair.deliver_packets(packets);
            }
            pair.run_ticks(1);
        }
        pair.assert_delivered();
        assert!(pair.sender.is_using_datagrams());
    }
}

#[test]
fn any_sufficient_subset_restores_a_chunk_in_any_order() {
    let mut pair = Pair::start_on_datagrams();
    for chunk_bytes in [1, 1392, 1393, 9999, LARGE_CHUNK_BYTES] {
        let data_count = chunk_bytes.div_ceil(1392);
        for rotation in 0..=data_count {
            let (numbers, mut plaintexts): (Vec<_>, Vec<_>) =
                pair.create_packets(chunk_bytes).into_iter().unzip();
            plaintexts.rotate_left(rotation);
            plaintexts[..data_count].reverse();
            let mut packets: Vec<_> = numbers.into_iter().zip(plaintexts).collect();
            let late_packets = packets.split_off(data_count);
            pair.deliver_packets(packets.iter().flat_map(|it| [it, it]).cloned().collect());
            pair.assert_delivered();
            pair.deliver_packets(late_packets);
        }
    }
    assert_eq!(pair.tcp_chunk_count, 0);
}

#[test]
fn lost_chunk_is_resent_over_tcp_without_a_fallback() {
    let mut pair = Pair::start_on_datagrams();
    pair.create_packets(100);
    pair.send_chunks(2);
    pair.assert_delivered();

    let mut packets = pair.create_packets(3000);
    packets.truncate(1);
    pair.deliver_packets(packets);
    pair.run_ticks(2);
    pair.assert_delivered();
    assert!(pair.sender.is_using_datagrams() && pair.tcp_chunk_count == 2);
}

#[test]
fn blocked_or_congested_path_falls_back_to_tcp_and_returns() {
    for loss_probability in [1.0, 0.1] {
        let mut pair = Pair::start_on_datagrams();
        pair.loss_probability = loss_probability;
        pair.send_chunks(2000);
        assert!(pair.tcp_chunk_count > 1500, "{} chunks", pair.tcp_chunk_count);
        pair.loss_probability = 0.0;
        pair.run_ticks(650);
        pair.assert_delivered();
        assert!(pair.sender.is_using_datagrams());
    }
}

#[test]
fn unconfirmed_probes_back_off_and_still_find_a_recovered_path() {
    let mut pair = Pair::start_on_datagrams();
    pair.loss_probability = 1.0;
    pair.sender.handle_blockage();
    pair.run_ticks(1200);
    assert!(pair.next_packet_number < 60, "{} probes in 60 s", pair.next_packet_number);
    pair.loss_probability = 0.0;
    pair.run_ticks(640);
    assert!(pair.sender.is_using_datagrams());
}

#[test]
fn announcement_passes_a_blockage_within_150_ms_and_before_any_feedback() {
    for phase in 0..3 {
        let mut pair =
            Pair::start(SessionOptions { announces_every_chunk: true, ..OPTIONS }, ETHERNET_MTU);
        pair.run_ticks(phase);
        pair.loss_probability = 1.0;
        pair.create_packets(100);
        pair.create_packets(100);
        (0..3).for_each(|_| pair.sender.handle_tick().unwrap());
        pair.deliver_packets(Vec::new());
        assert!(pair.receiver.take_announcement() && pair.sender.is_using_datagrams());
        pair.run_ticks(2);
        pair.assert_delivered();
        assert!(!pair.sender.is_using_datagrams() && pair.sender.take_blockage());
    }
}

/// An open bug: only the announcement arrives that early, and the chunks follow a round trip later.
#[test]
#[should_panic(expected = "the chunks wait for feedback")]
fn control_chunks_pass_a_blockage_within_150_ms_and_before_any_feedback() {
    for phase in 0..3 {
        let mut pair =
            Pair::start(SessionOptions { announces_every_chunk: true, ..OPTIONS }, ETHERNET_MTU);
        pair.run_ticks(phase);
        pair.loss_probability = 1.0;
        pair.create_packets(100);
        pair.create_packets(100);
        (0..3).for_each(|_| pair.sender.handle_tick().unwrap());
        pair.deliver_packets(Vec::new());
        assert!(pair.received == pair.sent, "the chunks wait for feedback");
    }
}

#[test]
fn loss_of_the_last_chunk_is_repaired_without_a_fallback() {
    let mut pair = Pair::start_on_datagrams();
    pair.create_packets(100);
    pair.run_ticks(17);
    pair.assert_delivered();
    assert!(pair.sender.is_using_datagrams());
}

#[test]
fn paused_receiver_whose_socket_overflows_gets_only_the_lost_chunks_again() {
    let mut pair = Pair::start_on_datagrams();
    let buffered: Vec<_> = (0..10).flat_map(|_| pair.create_packets(30_000)).collect();
    let packet_count = buffered.len() / 10;
    (0..20).for_each(|_| drop(pair.create_packets(30_000)));
    (0..40).for_each(|_| pair.sender.handle_tick().unwrap());
    pair.receiver.handle_socket_overflow();
    pair.deliver_packets(buffered);
    pair.send_chunks(20);
    pair.assert_delivered();
    assert_eq!((pair.tcp_chunk_count, pair.create_packets(30_000).len()), (20, packet_count));
}

#[test]
fn datagrams_fit_the_path_also_after_its_mtu_shrinks() {
    let mut pair = Pair::start(SessionOptions { mtu: 65_536, ..OPTIONS }, 65_536);
    for (path_mtu, expected_bytes) in [(65_536, 45_088), (9000, 8928), (1500, 1440), (1400, 1312)] {
        pair.path_mtu = path_mtu;
        pair.send_chunks(400);
        pair.assert_delivered();
        let packets = pair.create_packets(pair.sender.get_max_chunk_bytes());
        assert_eq!(packets[0].1.len(), expected_bytes, "path_mtu = {path_mtu}");
        pair.deliver_packets(packets);
    }
}

#[test]
fn small_chunk_of_a_busy_link_takes_one_datagram_and_survives_its_loss() {
    let mut pair = Pair::start_on_datagrams();
    for next_chunk_bytes in [Some(200), Some(1200), Some(9000), None] {
        for _ in 0..5 {
            let packets = pair.create_packets(200);
            pair.deliver_packets(packets);
        }
        pair.run_ticks(1);
        assert_eq!(pair.create_packets(200).len(), 1);
        match next_chunk_bytes.map(|chunk_bytes| pair.create_packets(chunk_bytes)) {
            Some(packets) => pair.deliver_packets(packets),
            None => pair.run_ticks(2),
        }
        pair.assert_delivered();
        pair.send_chunks(200);
    }
    assert_eq!(pair.tcp_chunk_count, 0);
}

#[test]
fn unordered_chunk_passes_a_lost_one_and_is_delivered_once() {
    let mut pair = Pair::start_on_datagrams();
    for (byte, is_unordered) in [(0, true), (1, false), (2, true)] {
        let packets = pair.send_chunk(vec![byte; 2000], is_unordered);
        pair.deliver_packets(if byte == 0 {
            Vec::new()
        } else {
            [&packets[..], &packets].concat()
        });
    }
    assert!(pair.received == [[2; 2000], [0; 2000], [1; 2000]].concat());
    assert_eq!(pair.tcp_chunk_count, 1);
}

#[test]
fn sender_waits_until_the_receiver_consumes() {
    let mut pair = Pair::start_on_datagrams();
    while pair.sender.has_capacity() {
        for (number, plaintext) in pair.create_packets(30_000) {
            pair.receiver.handle_packet(number, &plaintext).unwrap();
        }
    }
    assert!((WINDOW_BYTES * 9 / 10..=WINDOW_BYTES).contains(&pair.sent.len()));
    pair.deliver_packets(Vec::new());
    pair.assert_delivered();
    assert!(pair.sender.has_capacity());
}

#[test]
fn records_outside_the_window_end_the_session() {
    let build_chunk = |sequence, length| Record::Chunk { sequence, bytes: vec![0; length].into() };
    let feedback = Feedback { consumed_count: 1, ..Feedback::default() };
    let scripts = [
        vec![build_chunk(0, 0)],
        vec![build_chunk(0, MAX_CHUNK_BYTES + 1)],
        vec![build_chunk(u64::MAX, 1)],
        vec![build_chunk(1, 1), build_chunk(1, 2)],
        (0..17).map(|sequence| build_chunk(sequence, LARGE_CHUNK_BYTES)).collect(),
        vec![Record::Announcement { sent_count: u64::MAX }],
        vec![Record::Status { feedback, probe: ProbeReceipt::default() }],
    ];
    for mut records in scripts {
        let (mut session, last) =
            (Session::new(OPTIONS, LinkCounters::default()), records.pop().unwrap());
        records.iter().for_each(|record| session.handle_record(record.encode()).unwrap());
        let error = session.handle_record(last.encode()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}

#[test]
fn parity_count_follows_the_loss_its_bursts_and_the_length() {
    let choose_counts = |source_count| {
        [(1, 0), (99, 1), (19, 1), (297, 3)].map(|(period, gap)| {
            let mut estimator = loss::LossEstimator::default();
            (0..50_000)
                .for_each(|index| estimator.record_datagram(gap * u64::from(index % period == 0)));
            estimator.build_report().choose_parity_count(source_count, 3e-5, 20)
        })
    };
    assert_eq!(choose_counts(1), [1, 2, 3, 12]);
    assert_eq!(choose_counts(32), [1, 5, 10, 20]);
}

#[test]
fn broadcast_over_paths_with_different_mtus_is_restored_on_each() {
    // Both pairs have the same seed, and so send the same bytes.
    for path_mtu in [1500, 1400] {
        let mut pair = Pair::start(OPTIONS, path_mtu);
        let packets = pair.create_packets(5400).split_off(1);
        pair.deliver_packets(packets);
        pair.assert_delivered();
    }
}

#[test]
fn silence_timeout_shrinks_after_a_long_round_trip_has_ended() {
    let mut pair = Pair::start_on_datagrams();
    pair.sender.set_round_trip(Duration::from_secs(8));
    pair.send_chunks(600);
    pair.assert_delivered();
    let tick_count = 5000 / TICK_INTERVAL.as_millis();
    let has_failed = (0..tick_count).any(|_| pair.sender.handle_tick().is_err());
    assert!(has_failed, "the session outlasts 5 s of silence");
}

#[test]
fn silence_timeout_stays_long_while_acknowledgements_are_slow() {
    let mut pair = Pair::start_on_datagrams();
    pair.sender.set_round_trip(160 * TICK_INTERVAL);
    let packets = pair.create_packets(100);
    (0..160).for_each(|_| pair.sender.handle_tick().unwrap());
    pair.deliver_packets(packets);
    pair.run_ticks(20);
    (0..400).for_each(|_| pair.sender.handle_tick().unwrap());
}

#[test]
fn unordered_chunks_behind_a_gap_do_not_hide_a_stall_of_tcp() {
    let mut pair = Pair::start_on_datagrams();
    pair.send_chunk(vec![0; LARGE_CHUNK_BYTES], true);
    let has_failed = (0..5000 / TICK_INTERVAL.as_millis()).any(|_| {
        for (number, plaintext) in pair.send_chunk(vec![1; 100], true) {
            pair.receiver.handle_packet(number, &plaintext).unwrap();
        }
        assert!(pair.receiver.poll_chunk().unwrap().is_early());
        pair.receiver.handle_tick().is_err()
    });
    assert!(has_failed, "the gap outlasts 5 s");
}

/// The first probes are lost, as they are if they arrive before the peer has its session.
#[test]
fn probes_continue_at_a_long_round_trip_unless_tcp_has_a_backlog() {
    let mut session = Session::new(OPTIONS, LinkCounters::default());
    session.set_round_trip(120 * TICK_INTERVAL);
    session.send_chunk(vec![vec![0; 100].into()], false, &mut Datagrams::default());
    let probe_ticks = (0..300).filter(|_| {
        session.handle_tick().unwrap();
        session.poll_datagrams().is_some()
    });
    let last_probe_tick = probe_ticks.max().unwrap();
    assert!((60..150).contains(&last_probe_tick), "last_probe_tick is {last_probe_tick}");
}

#[test]
fn padding_is_sent_once_on_a_path_without_udp_and_ends_when_that_is_full() {
    for (loss_probability, round_tick_count, expected_kib) in
        [(0.0, 0, 0), (1.0, 0, 16 + 32 + 64), (1.0, 25, 16)]
    {
        let mut pair = Pair::start_on_datagrams();
        pair.sender.enable_warm_up(100 << 10, Duration::from_secs(1));
        pair.loss_probability = loss_probability;
        pair.sender.handle_blockage();
        for _ in 0..1000 {
            pair.run_ticks(1);
            while pair.sender.is_padding_due() {
                pair.sender.send_padding();
                (0..round_tick_count).for_each(|_| pair.sender.handle_tick().unwrap());
            }
        }
        assert_eq!(pair.padding_bytes, expected_kib << 10);
    }
}

#[test]
fn acknowledged_chunks_and_keepalives_of_a_working_path_need_no_tcp_record() {
    let mut pair = Pair::start_on_datagrams();
    for _ in 0..100 {
        let packets = pair.create_packets(100);
        pair.deliver_packets(packets);
        pair.run_ticks(4);
    }
    pair.run_ticks(400);
    pair.assert_delivered();
    assert_eq!(pair.sender.counters.get_count(LinkEvent::TcpRecord), 0);
}

#[test]
fn idle_session_hears_its_peer_over_tcp_once_keepalive_datagrams_are_dropped() {
    let mut pair = Pair::start_on_datagrams();
    pair.loss_probability = 1.0;
    for _ in 0..400 {
        pair.run_ticks(1);
        assert!(pair.receiver.get_silence() < PING_TICK_COUNT * TICK_INTERVAL);
    }
}

#[test]
fn keepalive_datagrams_do_not_hide_a_stall_of_tcp() {
    let mut pair = Pair::start_on_datagrams();
    pair.create_packets(100);
    let has_failed = (0..5000 / TICK_INTERVAL.as_millis()).any(|_| {
        let _ = pair.sender.handle_tick();
        let datagrams = pair.sender.poll_datagrams().unwrap_or_default();
        for (number, plaintext) in pair.split_datagrams(datagrams) {
            pair.receiver.handle_packet(number, &plaintext).unwrap();
        }
        pair.receiver.handle_tick().is_err()
    });
    assert!(has_failed, "the missing chunk outlasts 5 s");
}

#[test]
fn chunk_is_announced_once_it_is_older_than_recent_ones_at_their_acknowledgement() {
    let mut pair = Pair::start_on_datagrams();
    pair.send_chunks(400);
    pair.run_ticks(5);
    pair.create_packets(100);
    (0..7).for_each(|_| pair.sender.handle_tick().unwrap());
    assert!(matches!(pair.sender.poll_record(), Some(Record::Announcement { .. })));
}

#[test]
fn padding_opens_the_tcp_window_as_far_as_the_datagrams_in_flight_would_need_it() {
    // A status acknowledges each fifth chunk.
    for (chunk_bytes, expected_kib) in [(1000, 0), (10_000, 16 + 32 + 64)] {
        let mut pair = Pair::start_on_datagrams();
        pair.sender.enable_warm_up(WINDOW_BYTES, Duration::from_secs(1));
        for _ in 0..1000 {
            let packets = pair.create_packets(chunk_bytes);
            pair.deliver_packets(packets);
            pair.sender.send_padding();
            pair.run_ticks(1);
        }
        pair.assert_delivered();
        assert_eq!((pair.padding_bytes, pair.tcp_chunk_count), (expected_kib << 10, 0));
    }
}

#[test]
fn single_chunk_needs_no_early_status_and_is_still_repaired() {
    let options = SessionOptions { defers_single_acknowledgement: true, ..OPTIONS };
    let mut pair = Pair::start(options, ETHERNET_MTU);
    let count_records = |pair: &Pair| {
        [&pair.sender, &pair.receiver].map(|it| it.counters.get_count(LinkEvent::TcpRecord))
    };
    let record_counts = count_records(&pair);
    pair.send_chunks(1);
    pair.run_ticks(KEEPALIVE_TICK_COUNT as usize - 1);
    assert_eq!(count_records(&pair), record_counts);
    pair.loss_probability = 1.0;
    pair.send_chunks(1);
    pair.run_ticks(PING_TICK_COUNT as usize);
    pair.assert_delivered();
}

#[test]
fn activity_of_another_session_replaces_keepalives_only_while_nothing_is_outstanding() {
    let mut pair = Pair::start_on_datagrams();
    let run_tick = |session: &mut Session| {
        session.handle_peer_activity();
        session.handle_tick().is_ok()
    };
    assert!((0..100).all(|_| run_tick(&mut pair.sender)) && !pair.sender.has_output());
    pair.create_packets(100);
    pair.receiver.handle_record(Record::Announcement { sent_count: 1 }.encode()).unwrap();
    for session in [&mut pair.sender, &mut pair.receiver] {
        assert!(!(0..100).all(|_| run_tick(session)), "a missing chunk outlasts 5 s");
    }
}

#[test]
fn chunk_record_has_one_encoding_with_and_without_a_copy() {
    let bytes = ChunkParts(["first", "", "second"].map(Bytes::from).into_iter().collect());
    let record = Record::Chunk { sequence: 7, bytes };
    let encoded = Bytes::from(record.encode());
    assert_eq!(record.encode_parts().concat(), encoded);
    let expected = Record::Chunk { sequence: 7, bytes: "firstsecond".into() };
    assert_eq!(Record::decode(&encoded).unwrap(), expected);
    assert!((0..encoded.len()).all(|length| Record::decode(&encoded.slice(..length)).is_err()));
    assert!(Record::decode(&[&encoded[..], &[0]].concat().into()).is_err());
}

#[test]
fn raised_mtu_is_probed_without_a_fallback() {
    let mut pair = Pair::start(OPTIONS, 9000);
    pair.send_chunks(40);
    pair.sender.set_mtu(65_536);
    pair.send_chunks(4);
    pair.assert_delivered();
    let packets = pair.create_packets(pair.sender.get_max_chunk_bytes());
    assert_eq!((packets[0].1.len(), pair.tcp_chunk_count), (8928, 0));
}

#[test]
fn parity_restores_chunks_again_after_megabytes_over_tcp() {
    let mut pair = Pair::start_on_datagrams();
    pair.send_chunks(10);
    pair.loss_probability = 1.0;
    pair.send_chunks(1000);
    pair.loss_probability = 0.0;
    pair.run_ticks(650);
    pair.send_chunks(10);
    pair.tcp_chunk_count = 0;
    let packets = pair.create_packets(5000).split_off(1);
    pair.deliver_packets(packets);
    pair.assert_delivered();
    assert_eq!(pair.tcp_chunk_count, 0);
}
