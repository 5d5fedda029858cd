use std::thread;

use std::sync::mpsc;

use kiravale_consensus::{Phase, Status};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{BatchHeader, Digest, Signature, ValidatorIndex};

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

#[test]
fn an_invalid_batch_does_not_affect_the_others_in_its_round() {
    let consortium = TestConsortium::new(4, 1);
    let (pool, (valid, forged)) = (create_pool(&consortium), sign_requests(&consortium));
    let batches = [(0, valid.clone()), (1, forged), (2, valid)].map(|(sequence, request)| {
        let header = BatchHeader {
            owner: ValidatorIndex(0),
            incarnation: Default::default(),
            sequence,
            parent: Digest::ZERO,
            clearance_head: Digest::ZERO,
        };
        let ledger_id = consortium.committee.get_ledger_id();
        Batch::sign(header, &[request], ledger_id, &consortium.validator_keys[0])
    });
    pool.verify_batches(batches, false);
    pool.close();
    pool.run_primary_worker();
    let events = pool.0.core.inbox.take_all(None).unwrap();
    let results = events.into_iter().map(|queued| match queued.event {
        Event::BatchVerified { id, is_valid } => (id.sequence, is_valid),
        other => panic!("unexpected event {other:?}"),
    });
    assert_eq!(results.collect::<Vec<_>>(), [(0, true), (1, false), (2, true)]);
}

#[test]
fn refuses_admission_at_the_backlog_limit() {
    let consortium = TestConsortium::new(4, 1);
    let (pool, (valid, _)) = (create_pool(&consortium), sign_requests(&consortium));
    pool.verify_requests(vec![valid.clone(); MAX_ADMISSION_BACKLOG], |_, _| {}).unwrap();
    assert_eq!(pool.verify_requests(vec![valid.clone()], |_, _| {}), Err(vec![valid]));
}
