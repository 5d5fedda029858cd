//! Votes and certificates with invalid or too few signatures. `z` is Byzantine.

use std::sync::Arc;

use kiravale_consensus::{AbortHistory, Message, SignedHistory};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    AbortCertificate, CertifiedHead, Complaint, ComplaintCause, Digest, Epoch, FaultReport, Height,
    Signed, SignedByMany, ValidatorIndex, Vote, VoteCertificate, VoteKind,
};

use crate::script::{build_vote, has_kind, is_protocol_packet_from, run_optimistic};

/// O2, O3: a prepare certificate would cause a commit vote, and a commit certificate a commit.
#[test]
fn certificate_with_a_forged_signature_has_no_effect() {
    for kind in [VoteKind::Accept, VoteKind::Commit] {
        run_optimistic(|script| {
            let [a, _, _, z] = script.assign_roles();
            script.drop_packets(move |packet| {
                is_protocol_packet_from(packet, z)
                    || packet.source == a && has_kind(packet, VoteKind::Accept)
            });
            let now = script.read_wall_clock(z);
            let chain = script.build_chain(z, now, 1);
            script.inject_proposals(z, &[a], &chain);
            script.wait_for_votes(&[a], VoteKind::Accept, Epoch(1))?;
            let forged = forge_certificate(script.get_consortium(), build_vote(kind, &chain[0]));
            script.inject_message(z, &[a], Message::Certificate(forged));
            script.run_for_ms(200)?;
            assert_eq!(script.find_last_vote(a, VoteKind::Commit), None);
            assert!(!script.has_committed(a, &chain[0]));
            Ok(())
        });
    }
}

/// D5.
#[test]
fn head_with_a_forged_certificate_does_not_commit() {
    run_optimistic(|script| {
        let [a, _, _, z] = script.assign_roles();
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z) || has_kind(packet, VoteKind::Accept)
        });
        let now = script.read_wall_clock(z);
        let chain = script.build_chain(z, now, 1);
        script.inject_proposals(z, &[a], &chain);
        script.wait_for_votes(&[a], VoteKind::Accept, Epoch(1))?;
        let vote = build_vote(VoteKind::Commit, &chain[0]);
        let votes = (*forge_certificate(script.get_consortium(), vote)).clone();
        let head = CertifiedHead { header: chain[0].header, votes };
        script.inject_message(z, &[a], Message::Head(Arc::new(head)));
        script.run_for_ms(200)?;
        assert!(!script.has_committed(a, &chain[0]));
        Ok(())
    });
}

/// O3: the accept vote of `z` is the only one that the block lacks.
#[test]
fn vote_with_an_invalid_signature_completes_no_certificate() {
    run_optimistic(|script| {
        let [a, b, z, sequencer] = script.assign_roles();
        let height = script.read_state(a).header.height;
        script.drop_packets(move |packet| {
            is_protocol_packet_from(packet, z) || has_kind(packet, VoteKind::Commit)
        });
        script.submit_new_request(sequencer);
        script.wait_for_votes(&[a, b, sequencer], VoteKind::Commit, Epoch(1))?;
        let body = script.find_last_vote(a, VoteKind::Accept).unwrap();
        let vote = Signed { body, ..script.sign(z, Vote { digest: Digest::ZERO, ..body }) };
        script.inject_message(z, &[a], Message::Vote(vote));
        script.run_for_ms(200)?;
        assert_eq!(script.read_state(a).header.height, height);
        Ok(())
    });
}

/// A2: each certificate goes to another node, because a node ignores `z` after the first.
#[test]
fn invalid_abort_certificate_ends_no_epoch() {
    run_optimistic(|script| {
        let [a, b, z, _] = script.assign_roles();
        let Signed { body, signer, signature } =
            script.sign(z, Complaint { epoch: Epoch(1), cause: ComplaintCause::NoProgress });
        let one_complaint = SignedByMany { body, signatures: vec![(signer, signature)] };
        let report = script.sign(z, FaultReport { epoch: Epoch(1) });
        let forged_report = Signed { signer: ValidatorIndex(a as u16), ..report };
        for (node, certificate) in [
            (a, AbortCertificate::Complaints(one_complaint)),
            (b, AbortCertificate::FaultReport(forged_report)),
        ] {
            script.inject_message(z, &[node], Message::Abort(Arc::new(certificate)));
        }
        script.run_for_ms(200)?;
        assert_eq!(script.count_branch("aborted"), 0);
        Ok(())
    });
}

/// A3.
#[test]
fn history_with_an_invalid_signature_is_rejected() {
    run_optimistic(|script| {
        let [a, _, _, z] = script.assign_roles();
        script.drop_packets(move |packet| is_protocol_packet_from(packet, z));
        let history = AbortHistory { commit: None, prepare: None, accepted: Vec::new() };
        let digest = history.compute_digest();
        let body = Vote { kind: VoteKind::Abort, epoch: Epoch(1), round: 0, digest };
        let vote = Signed { body, ..script.sign(z, Vote { digest: Digest::ZERO, ..body }) };
        script.inject_abort(z);
        let message = Message::AbortHistory(Arc::new(SignedHistory { history, vote }));
        script.inject_message(z, &[a], message);
        script.run_for_ms(200)?;
        assert_eq!(script.count_branch("history_invalid"), 1);
        Ok(())
    });
}

/// A3.
#[test]
fn history_with_a_forged_certificate_is_invalid() {
    let consortium = TestConsortium::new(4, 0);
    let (epoch, seal) = (Epoch(1), (Height(1), Digest::ZERO));
    for kind in [VoteKind::Accept, VoteKind::Commit] {
        let is_valid = |certificate: Arc<VoteCertificate>| {
            let commit = (kind == VoteKind::Commit).then(|| certificate.clone());
            let prepare = (kind == VoteKind::Accept).then_some(certificate);
            let history = AbortHistory { commit, prepare, accepted: Vec::new() };
            history.is_valid(&consortium.committee, epoch, seal)
        };
        let vote = Vote { kind, epoch, round: 2, digest: Digest([1; 32]) };
        assert!(is_valid(Arc::new(consortium.sign_by_many(vote, 3))));
        assert!(!is_valid(Arc::new(consortium.sign_by_many(vote, 2))));
        assert!(!is_valid(forge_certificate(&consortium, vote)));
    }
}

/// Returns a certificate of three signers, in which the last signature is a copy of the first.
fn forge_certificate(consortium: &TestConsortium, vote: Vote) -> Arc<VoteCertificate> {
    let mut certificate = consortium.sign_by_many(vote, 3);
    certificate.signatures[2].1 = certificate.signatures[0].1;
    Arc::new(certificate)
}
