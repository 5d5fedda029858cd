//! Valid values from which the targets build their seeds.

use std::path::Path;
use std::sync::{Arc, LazyLock};

use kiravale_consensus::{
    AbortHistory, Announcement, Attestation, BftProposal, FetchItem, Heartbeat, LogIdentity,
    Message, Notarization, OptimisticProposal, ReportedVote, SignedHistory, VotePlan,
};
use kiravale_ledger::{Ledger, LedgerOptions};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    AbortCertificate, Batch, BatchHeader, Block, BlockDraft, BlockInputs, CertifiedHead, Complaint,
    ComplaintCause, Digest, EntryKind, Epoch, Header, Height, Incarnation, LedgerMatch, MemberId,
    Request, RequestContent, Timestamp, ValidatorIndex, View, Vote, VoteKind,
};
use tempfile::TempDir;

/// The validator whose key the targets use.
pub const SIGNER: ValidatorIndex = ValidatorIndex(0);

pub static CONSORTIUM: LazyLock<TestConsortium> = LazyLock::new(|| TestConsortium::new(4, 2));

/// Uses tmpfs where there is one, because opening a ledger calls fsync many times.
pub fn create_directory() -> TempDir {
    match std::env::var_os("TMPDIR") {
        None => TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap(),
        Some(_) => TempDir::new().unwrap(),
    }
}

pub fn sign_request(number: u64) -> Request {
    let content = TestConsortium::build_content(number.into(), b"payload");
    CONSORTIUM.sign_request(number as usize % 2, &content)
}

pub fn sign_batch(sequence: u64, requests: &[Request]) -> Batch {
    let (parent, clearance_head) = (Digest::ZERO, Digest::ZERO);
    let incarnation = Incarnation::default();
    let header =
        BatchHeader { owner: MemberId(SIGNER.0), incarnation, sequence, parent, clearance_head };
    let key = &CONSORTIUM.validator_keys[SIGNER.as_usize()];
    Batch::sign(header, requests, CONSORTIUM.committee.get_ledger_id(), key)
}

/// The sizes are so small that a few blocks span segments, checkpoints and runs.
pub fn open_ledger(directory: &Path) -> std::io::Result<Ledger> {
    let options = LedgerOptions {
        segment_bytes: 4096,
        certificate_interval_bytes: 1500,
        checkpoint_interval_bytes: 3000,
        cache_bytes: 0,
        ..LedgerOptions::default()
    };
    Ledger::open(directory, CONSORTIUM.committee.clone(), options)
}

/// Commits blocks in which the entry at position `p` is `sign_request(p)`.
pub fn commit_blocks(ledger: &mut Ledger, block_count: usize) -> std::io::Result<()> {
    for _ in 0..block_count {
        let parent = ledger.get_chain_state();
        let Header { height, entry_count, .. } = parent.header;
        let positions = entry_count..entry_count + 1 + height.0 % 3;
        let batch = sign_batch(height.0, &positions.map(sign_request).collect::<Vec<_>>());
        let draft = BlockDraft {
            parent: parent.head,
            epoch: Epoch(0),
            timestamp: Timestamp(height.0),
            inputs: BlockInputs { tips: vec![*batch.get_id()], ..BlockInputs::default() },
            batches: vec![batch],
            voted_hash: None,
        };
        let state = ledger.build(&draft)?.expect("the draft extends the head");
        ledger.commit(&Arc::new(CONSORTIUM.certify_header(state.header)))?;
    }
    Ok(())
}

/// Returns a ledger of `block_count` blocks, and its directory.
pub fn create_ledger(block_count: usize) -> (Ledger, TempDir) {
    let directory = create_directory();
    let mut ledger = open_ledger(directory.path()).unwrap();
    commit_blocks(&mut ledger, block_count).unwrap();
    (ledger, directory)
}

/// Returns one message of each variant. Its certificates have the signatures of the first
/// `signer_count` validators.
pub fn build_messages(signer_count: usize) -> Vec<Message> {
    let id = *sign_batch(0, &[sign_request(0)]).get_id();
    let inputs = BlockInputs { tips: vec![id], ..BlockInputs::default() };
    let genesis = Header::new_genesis(&CONSORTIUM.committee);
    let (height, parent) = (Height(1), genesis.compute_hash());
    let header = Header { height, parent, inputs_digest: inputs.compute_digest(), ..genesis };
    let (block, digest) = (Arc::new(Block { header, inputs }), header.compute_hash());
    let (epoch, view, nonce) = (Epoch(0), View(1), [0; 16]);
    let sign_vote = |kind| CONSORTIUM.sign(Vote { kind, epoch, round: 1, digest }, SIGNER);
    let certify = |kind| CONSORTIUM.sign_by_many(sign_vote(kind).body, signer_count);
    let certificate = Arc::new(certify(VoteKind::Notarize));
    let head = Arc::new(CertifiedHead { header, votes: certify(VoteKind::Finalize) });
    let complaint = Complaint { epoch, cause: ComplaintCause::ValidatorStalled(SIGNER) };
    let history =
        AbortHistory { commit: None, prepare: Some(certificate.clone()), accepted: vec![header] };
    let (checked_at, round_trips_ms) = (Timestamp(0), vec![1; 4]);
    let statement =
        LedgerMatch { epoch, height, head: digest, checked_at, is_ready: true, round_trips_ms };
    let rejoin =
        RequestContent { kind: EntryKind::Rejoin, ..TestConsortium::build_content(1, b"") };
    let attestation = Attestation { epoch, view, head: digest };
    let [header_signatures, notarize_signatures] =
        [VoteKind::Header, VoteKind::Notarize].map(|kind| certify(kind).signatures);
    // The first signer votes notarize. The others vote for the header and attest.
    let mut attestations = CONSORTIUM.sign_by_many(attestation, signer_count);
    attestations.signatures.retain(|&(signer, _)| signer != SIGNER);
    let notarization = Notarization {
        attestations,
        notarize_signatures: notarize_signatures.into_iter().take(1).collect(),
        header_signatures: header_signatures.into_iter().skip(1).collect(),
    };
    let (is_voting, sent_at_us, echo_us) = (true, 1, Some(1));
    vec![
        Message::Heartbeat(Heartbeat {
            epoch,
            view,
            height,
            head_timestamp: Timestamp(1),
            receiver_lag_ms: 0,
            is_behind: false,
            is_voting,
            flow: Default::default(),
            verifier_round_trip_us: 2000,
            quorum_round_trip_us: 3000,
            sync_duration_ms: 1,
            build_duration_ms: 1,
            is_stopping: false,
            can_seal: true,
            needs_all_votes: false,
            is_link_quiet: false,
            pacing_interval_ms: 20,
            lost_percent: 0,
            wall_clock: Timestamp(1),
            sent_at_us,
            echo_us,
        }),
        Message::Announcements(vec![Announcement { id, is_verified: true }]),
        Message::Fetch(vec![
            FetchItem::Batch(id),
            FetchItem::Block(digest),
            FetchItem::Proposal(certificate.body),
            FetchItem::AbortHistory(SIGNER, digest),
            FetchItem::ViewCertificates(epoch, view),
            FetchItem::Head(Height(1)),
        ]),
        Message::VotePlan(Arc::new(VotePlan {
            epoch,
            height: Height(1),
            collectors: vec![SIGNER; 4],
            commit_voters: [SIGNER].into_iter().collect(),
        })),
        Message::VoteReport(vec![ReportedVote {
            vote: certificate.body,
            signers: [SIGNER].into_iter().collect(),
        }]),
        Message::ConflictingVote(sign_vote(VoteKind::Finalize)),
        Message::ConflictingBatch(id, sign_batch(0, &[]).to_statement().into()),
        Message::Block(block.clone()),
        Message::Head(head.clone()),
        Message::Vote(sign_vote(VoteKind::Notarize)),
        Message::Certificate(certificate),
        Message::OptimisticProposal(OptimisticProposal {
            block: block.clone(),
            vote: sign_vote(VoteKind::Accept),
        }),
        Message::Complaint(CONSORTIUM.sign(complaint, SIGNER)),
        Message::Abort(Arc::new(AbortCertificate::Complaints(
            CONSORTIUM.sign_by_many(complaint, signer_count),
        ))),
        Message::AbortHistory(Arc::new(SignedHistory {
            history,
            vote: sign_vote(VoteKind::Abort),
        })),
        Message::BftProposal(Arc::new(BftProposal {
            parent_view: View(0),
            head: digest,
            block: Some(block),
            vrf_proof: None,
            vote: sign_vote(VoteKind::Propose),
        })),
        Message::Match(CONSORTIUM.sign(statement, SIGNER)),
        Message::Rejoin(CONSORTIUM.sign_request(0, &rejoin)),
        Message::RecoveryQuery {
            nonce,
            log_identity: CONSORTIUM.sign(LogIdentity { set_number: 0, nonce }, SIGNER),
        },
        Message::RecoveryAnswer {
            nonce,
            head: Some(head),
            votes: vec![sign_vote(VoteKind::Finalize)],
            log_identity: Some(CONSORTIUM.sign(LogIdentity { set_number: 0, nonce }, SIGNER)),
            barrier_vote: None,
        },
        Message::Attestation(CONSORTIUM.sign(attestation, SIGNER)),
        Message::Notarization(Arc::new(notarization)),
    ]
}
