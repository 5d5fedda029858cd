//! F1 inside one validator.

use std::time::Duration;

use kiravale_flow::{
    Admission, AdmissionOutput, Demand, INITIAL_CREDIT_BYTES, Lane, Read, Source, UploadPacer,
    choose_alternatives,
};
use kiravale_types::status::{PeerStatus, Status};
use kiravale_types::{MemberId, ValidatorIndex};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

const REQUEST_BYTES: u64 = 512;
const OWN_MEMBER: MemberId = MemberId(0);

/// A request is its source, and a stream's handle is a number.
type TestAdmission = Admission<Source, u32>;

fn push_requests(
    admission: &mut TestAdmission,
    source: Source,
    count: usize,
    byte_count: u64,
) -> usize {
    (0..count)
        .filter(|_| admission.push_request(source, byte_count, source, Duration::ZERO).is_ok())
        .count()
}

fn poll_at(
    admission: &mut TestAdmission,
    free_bytes: u64,
    time_ms: u64,
) -> AdmissionOutput<Source, u32> {
    admission.poll_output(
        Lane { rate_bytes_s: 1 << 20, free_bytes, is_full: free_bytes == 0 },
        Duration::from_millis(time_ms),
    )
}

fn count_admitted<const COUNT: usize>(
    admission: &mut TestAdmission,
    sources: [Source; COUNT],
    free_bytes: u64,
) -> [usize; COUNT] {
    let admitted = poll_at(admission, free_bytes, 0).admitted;
    sources.map(|source| admitted.iter().filter(|&&it| it == source).count())
}

#[test]
fn flooding_member_gets_only_its_share() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let sources = [1, 2, 3, 0].map(|member| Source::Uncredited(MemberId(member)));
    for (source, count) in sources.into_iter().zip([5000, 100, 100, 200]) {
        push_requests(&mut admission, source, count, REQUEST_BYTES);
    }
    assert_eq!(count_admitted(&mut admission, sources, 240 * REQUEST_BYTES), [40, 40, 40, 120]);
    assert_eq!(count_admitted(&mut admission, sources, 1000 * REQUEST_BYTES), [800, 60, 60, 80]);
}

#[test]
fn shares_count_bytes_and_not_requests() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let sources = [1, 2].map(|member| Source::Uncredited(MemberId(member)));
    push_requests(&mut admission, sources[0], 100, 512 * REQUEST_BYTES);
    push_requests(&mut admission, sources[1], 5000, REQUEST_BYTES);
    assert_eq!(count_admitted(&mut admission, sources, 4096 * REQUEST_BYTES), [4, 2048]);
}

#[test]
fn clients_with_and_without_credit_share_their_member_equally() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let sources =
        [Source::Uncredited(OWN_MEMBER), Source::Stream(admission.open_stream(OWN_MEMBER, 0))];
    sources
        .iter()
        .for_each(|&source| _ = push_requests(&mut admission, source, 100, REQUEST_BYTES));
    assert_eq!(count_admitted(&mut admission, sources, 60 * REQUEST_BYTES), [30, 30]);
}

#[test]
fn only_requests_without_credit_are_refused_for_waiting() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let sources =
        [Source::Uncredited(OWN_MEMBER), Source::Stream(admission.open_stream(OWN_MEMBER, 0))];
    sources.iter().for_each(|&source| _ = push_requests(&mut admission, source, 1, REQUEST_BYTES));
    assert_eq!(poll_at(&mut admission, 0, 300).refused, []);
    let deadline_ms = admission.get_deadline().unwrap().as_millis() as u64;
    assert!(deadline_ms < 400);
    assert_eq!(poll_at(&mut admission, 0, deadline_ms).refused, sources[..1]);
    assert_eq!(poll_at(&mut admission, 1, 60_000).admitted, sources[1..]);
}

#[test]
fn full_queue_keeps_room_for_other_members() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let counts = [1, 2]
        .map(|it| push_requests(&mut admission, Source::Uncredited(MemberId(it)), 1000, 256 << 10));
    assert_eq!(counts, [256, 64]);
}

#[test]
fn upload_beyond_the_credit_is_not_covered() {
    let mut admission = TestAdmission::new(OWN_MEMBER, 4);
    let source = Source::Stream(admission.open_stream(OWN_MEMBER, 0));
    let sizes = [INITIAL_CREDIT_BYTES - 1, REQUEST_BYTES, 1];
    assert_eq!(sizes.map(|it| admission.record_upload(source, it)), [true, true, false]);
}

#[test]
fn unused_grant_passes_to_the_next_stream() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let streams = [0, 1].map(|handle| admission.open_stream(OWN_MEMBER, handle));
    push_requests(&mut admission, Source::Stream(streams[0]), 2, 256 << 10);
    poll_at(&mut admission, 0, 0);
    let demand = Demand { backlog_bytes: u64::MAX, next_request_bytes: u64::MAX, is_ping: false };
    streams.iter().for_each(|&stream| admission.handle_demand(stream, demand));
    for (time_ms, expected) in [(0, [true, false]), (1000, [false, true])] {
        poll_at(&mut admission, 1 << 20, time_ms);
        assert_eq!(streams.map(|it| admission.take_credit(it).unwrap().limit_bytes > 0), expected);
    }
}

#[test]
fn demand_counts_the_backlog_and_returns_to_zero() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    push_requests(&mut admission, Source::Uncredited(OWN_MEMBER), 100, 1000);
    assert_eq!(poll_at(&mut admission, 0, 100).demand_bytes_s, Some(1_000_000 + 400_000));
    let mut demand = None;
    while let Some(deadline) = admission.get_deadline() {
        demand = poll_at(&mut admission, 1 << 20, deadline.as_millis() as u64).demand_bytes_s;
    }
    assert_eq!(demand, Some(0));
}

#[test]
fn allowances_total_at_most_one_window_right_after_an_overload() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let streams: Vec<_> =
        (0..256).map(|handle| admission.open_stream(OWN_MEMBER, handle)).collect();
    admission.set_input_delay(Duration::from_secs(1));
    poll_at(&mut admission, 1 << 20, 0);
    admission.set_input_delay(Duration::ZERO);
    let mut limits_bytes = [0; 256];
    for time_ms in (10..=2000).step_by(10) {
        poll_at(&mut admission, 1 << 20, time_ms);
        for (&stream, limit_bytes) in streams.iter().zip(&mut limits_bytes) {
            *limit_bytes = admission.take_credit(stream).map_or(*limit_bytes, |it| it.limit_bytes);
        }
        let total_bytes: u64 = limits_bytes.iter().sum();
        assert!(time_ms >= 1000 || total_bytes <= 1 << 20, "{total_bytes} bytes at {time_ms} ms");
    }
    assert_eq!(limits_bytes, [64 << 10; 256]);
}

#[test]
fn allowances_are_revoked_while_the_driver_is_behind() {
    let mut admission = Admission::new(OWN_MEMBER, 4);
    let stream = admission.open_stream(OWN_MEMBER, 0);
    for (time_ms, delay_ms, expected) in
        [(0, 10, true), (0, 200, false), (500, 10, false), (1000, 10, true)]
    {
        admission.set_input_delay(Duration::from_millis(delay_ms));
        poll_at(&mut admission, 1 << 20, time_ms);
        assert_eq!(admission.take_credit(stream).is_some_and(|it| it.limit_bytes > 0), expected);
    }
}

#[test]
fn alternatives_are_at_the_nearest_site() {
    let build_peer = |round_trip_ms| PeerStatus {
        is_alive: true,
        round_trip: Some(Duration::from_millis(round_trip_ms)),
        ..PeerStatus::default()
    };
    let status = Status { peers: [0, 72, 3, 86, 2].map(build_peer).into(), ..Status::default() };
    let mut alternatives =
        choose_alternatives(&status, ValidatorIndex(0), &mut Xoshiro256PlusPlus::seed_from_u64(0));
    alternatives.sort();
    assert_eq!(alternatives, [2, 4].map(ValidatorIndex));
}

#[test]
fn members_share_the_rate_of_uploads_and_cancelled_ones_use_none_of_it() {
    const CANCELLING_MEMBER: usize = 3;
    let mut pacer = UploadPacer::new(OWN_MEMBER, 4, 10_000_000);
    for member in (0..4).cycle().take(4000) {
        pacer
            .push_read(MemberId(member), Read::Start(10_000), member.into(), Duration::ZERO)
            .unwrap();
    }
    assert!(!pacer.try_permit_read(Read::Start(1), Duration::ZERO));
    let (mut started_counts, mut now) = ([0; 4], Duration::ZERO);
    while let Some(deadline) = pacer.poll_reads(now, |member: usize| {
        started_counts[member] += u32::from(now < Duration::from_millis(900));
        member != CANCELLING_MEMBER
    }) {
        now = deadline;
    }
    for (count, expected) in started_counts.into_iter().zip([180, 60, 60]) {
        assert!(count.abs_diff(expected) <= 2, "{started_counts:?}");
    }
    assert!((10_800..11_000).contains(&now.as_millis()), "throttling ended at {now:?}");
    assert!(pacer.try_permit_read(Read::Start(1), now));
}

#[test]
fn unpaced_input_leaves_uploads_a_quarter_of_their_rate() {
    let mut pacer = UploadPacer::new(OWN_MEMBER, 4, 10_000_000);
    (0..300).for_each(|_| {
        pacer.push_read(OWN_MEMBER, Read::Start(10_000), (), Duration::ZERO).unwrap()
    });
    let mut now = Duration::ZERO;
    while let Some(deadline) = pacer.poll_reads(now, |()| true) {
        pacer.record_unpaced_input(1 << 30, now);
        now = deadline;
    }
    assert!((4500..5000).contains(&now.as_millis()), "throttling ended at {now:?}");
}

#[test]
fn data_of_started_messages_is_paced_and_precedes_new_messages() {
    let mut pacer = UploadPacer::new(OWN_MEMBER, 4, 10_000_000);
    assert!(pacer.try_permit_read(Read::Continuation(3_300_000), Duration::ZERO));
    for (index, read) in [Read::Start(1), Read::Continuation(1)].into_iter().enumerate() {
        pacer.push_read(OWN_MEMBER, read, index, Duration::ZERO).unwrap();
    }
    let deadline = pacer.poll_reads(Duration::ZERO, |index| panic!("read {index} is early"));
    assert_eq!(deadline, Some(Duration::from_secs(1)));
    let mut indexes = Vec::new();
    pacer.poll_reads(Duration::from_secs(1), |index| {
        indexes.push(index);
        true
    });
    assert_eq!(indexes, [1, 0]);
}
