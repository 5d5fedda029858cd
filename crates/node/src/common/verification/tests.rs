use std::thread;

use std::sync::mpsc;

use kiravale_consensus::{Phase, Status};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{BatchHeader, Digest, MemberId, Signature};

use super::*;

fn create_pool(consortium: &TestConsortium) -> VerificationPool {
    let status = Status { phase: Phase::Voting, ..Status::default() };
    VerificationPool::new(consortium.committee.clone(), CoreHandle::new(status))
}

/// Returns a valid request, and the same request with an invalid signature.
fn sign_requests(consortium: &TestConsortium) -> (Request, Request) {
    let valid = consortium.sign_request(0, &TestConsortium::build_content(1, b"payload"));
    let forged = Request::assemble(&valid.to_envelope(), &Signature([1; 64]), b"payload");
    (valid, forged.unwrap())
}

#[test]
fn delivers_admission_results_in_order_across_workers() {
    let consortium = TestConsortium::new(4, 1);
    let (pool, (valid, forged)) = (create_pool(&consortium), sign_requests(&consortium));
    let (sender, receiver) = mpsc::channel();
    // The forged request makes the first round the slowest.
    let is_forged = |job_index, request_index| (job_index, request_index) == (1, 7);
    for job_index in 0..12 {
        let requests =
            (0..100).map(|index| if is_forged(job_index, index) { &forged } else { &valid });
        let sender = sender.clone();
        let callback = move |_, results| sender.send((job_index, results)).unwrap();
        pool.verify_requests(requests.cloned().collect(), callback).unwrap();
    }
    let deliveries: Vec<_> = thread::scope(|scope| {
        scope.spawn(|| pool.run_primary_worker());
        scope.spawn(|| pool.run_overflow_worker());
        let deliveries = receiver.iter().take(12).collect();
        pool.close();
        deliveries
    });
    for (expected_index, (job_index, results)) in deliveries.into_iter().enumerate() {
        assert_eq!(job_index, expected_index);
        let expected = (0..100).map(|index| match is_forged(job_index, index) {
            true => Err(RequestError::Signature),
            false => Ok(()),
        });
        assert_eq!(results, expected.collect::<Vec<_>>());
    }
}

fn sign_batch(
    consortium: &TestConsortium,
    owner: u16,
    sequence: u64,
    requests: &[Request],
) -> Batch {
    let header = BatchHeader {
        owner: MemberId(owner),
        incarnation: Default::default(),
        sequence,
        parent: Digest::ZERO,
        clearance_head: Digest::ZERO,
    };
    let key = &consortium.validator_keys[usize::from(owner)];
    Batch::sign(header, requests, consortium.committee.get_ledger_id(), key)
}

/// Runs the queued jobs, and returns the sequence number and the validity of each batch.
fn run_queued_jobs(pool: &VerificationPool) -> Vec<Option<(u64, bool)>> {
    pool.close();
    pool.run_primary_worker();
    let events = pool.0.core.inbox.take_all(None).unwrap();
    let results = events.into_iter().map(|queued| match queued.event {
        Event::BatchVerified { id, is_valid } => Some((id.sequence, is_valid)),
        _ => None,
    });
    results.collect()
}

#[test]
fn an_invalid_batch_does_not_affect_the_others_in_its_round() {
    let consortium = TestConsortium::new(4, 1);
    let (pool, (valid, forged)) = (create_pool(&consortium), sign_requests(&consortium));
    let batches = [(0, valid.clone()), (1, forged), (2, valid)]
        .map(|(sequence, request)| sign_batch(&consortium, 0, sequence, &[request]));
    pool.verify_batches(batches, false);
    assert_eq!(run_queued_jobs(&pool), [(0, true), (1, false), (2, true)].map(Some));
}

#[test]
fn urgent_batches_go_first_then_the_lanes_in_turn_then_admission() {
    let consortium = TestConsortium::new(4, 1);
    let (pool, (valid, _)) = (create_pool(&consortium), sign_requests(&consortium));
    let (core, requests) = (pool.0.core.clone(), vec![valid; ROUND_SIGNATURE_COUNT / 2]);
    let build_batch = |(owner, sequence)| sign_batch(&consortium, owner, sequence, &requests);
    pool.verify_requests(requests.clone(), move |_, _| core.request_fresh_head()).unwrap();
    let first_job_at = Instant::now();
    pool.verify_batches([(0, 0), (0, 1), (0, 3), (1, 10)].map(build_batch), false);
    pool.verify_batches([build_batch((0, 2))], true);
    assert!(first_job_at.elapsed() <= pool.get_backlog());
    let expected = [2, 0, 10, 1, 3].map(|sequence| Some((sequence, true)));
    assert_eq!(run_queued_jobs(&pool), [&expected[..], &[None]].concat());
    assert_eq!(pool.get_backlog(), Duration::ZERO);
}

#[test]
fn backlog_of_batches_does_not_starve_admission() {
    let consortium = TestConsortium::new(4, 1);
    let requests = vec![sign_requests(&consortium).0; ROUND_SIGNATURE_COUNT];
    let bypass_count = job_queue::MAX_BYPASS_COST.div_ceil(ROUND_SIGNATURE_COUNT);
    let batches = vec![sign_batch(&consortium, 1, 0, &requests); 2 * bypass_count];
    for is_urgent in [false, true] {
        let pool = create_pool(&consortium);
        let core = pool.0.core.clone();
        pool.verify_requests(requests[..1].to_vec(), move |_, _| core.request_fresh_head())
            .unwrap();
        pool.verify_batches(batches.clone(), is_urgent);
        assert_eq!(run_queued_jobs(&pool).iter().position(Option::is_none), Some(bypass_count));
    }
}

#[test]
fn refuses_admission_at_the_backlog_limit() {
    let consortium = TestConsortium::new(4, 1);
    let (pool, (valid, _)) = (create_pool(&consortium), sign_requests(&consortium));
    pool.verify_requests(vec![valid.clone(); MAX_ADMISSION_BACKLOG], |_, _| {}).unwrap();
    assert_eq!(pool.verify_requests(vec![valid.clone()], |_, _| {}), Err(vec![valid]));
}
