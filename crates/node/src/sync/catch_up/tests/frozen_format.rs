//! Freezes the frames of the range download. A validator of any earlier protocol must decode them to
//! get the seal that activates a later one, so a failure here calls for no new fixture after a release.

use super::*;

/// A list of frames: each request, then its response.
const FIXTURE: &[u8] = include_bytes!("../../../../tests/fixtures/range_download.bin");
const QUERIES: [Query; 5] = [
    Query::Header { start_offset: 0, byte_count: CHUNK_BYTES },
    Query::Chunk { start: Position(1), count: 2 },
    Query::Chunk { start: Position(9), count: 1 },
    Query::Height,
    Query::Ancestors { start: Height(1), count: 2 },
];

#[tokio::test]
async fn server_answers_each_query_with_the_frozen_frame() {
    let fixture = TestConsortium::new(4, 1);
    let (mut ledger, _directory) = open_temporary_ledger(&fixture);
    // The blocks up to the first activation have protocol 4.
    let draft = build_draft(&fixture, &ledger, 2, 10);
    let mut header = ledger.build(&draft).unwrap().unwrap().header;
    header.inputs_digest = draft.inputs.compute_protocol_digest(4);
    let voted_hash = Some(header.compute_hash());
    commit_draft(&fixture, &mut ledger, &BlockDraft { voted_hash, ..draft });
    commit_block(&fixture, &mut ledger, 2, 10);
    let responder = spawn_responder(&fixture, &ledger, &CoreHandle::new(Default::default()));
    let mut frames = Vec::new();
    for query in QUERIES {
        let request = Request { protocol_version: 4, query, ..build_header_request(0) };
        let encode_frame = move |response: Response| response.encode_frame(request.request_id);
        let response = responder.answer_request(request, std::time::Instant::now(), encode_frame);
        frames.extend([encode(&BulkMessage::Request(request)).into(), response.await.unwrap()]);
    }
    if encode(&frames) != FIXTURE {
        let (_, path) = tempfile::NamedTempFile::new().unwrap().keep().unwrap();
        std::fs::write(&path, encode(&frames)).unwrap();
        panic!("the frames in {path:?} differ from tests/fixtures/range_download.bin");
    }
}

#[test]
fn client_imports_the_frozen_range() {
    let fixture = TestConsortium::new(4, 1);
    let frames: Vec<Vec<u8>> = decode(FIXTURE).unwrap();
    let BulkMessage::Response { response: Response::Header { header, chunk, .. }, .. } =
        decode(&frames[1]).unwrap()
    else {
        panic!("the second frame is no range header");
    };
    let header = header.verify(&fixture.committee).unwrap();
    let chunk = chunk.unwrap().decode(SOURCES[0], header.get_positions(), None).unwrap();
    assert!(matches!(chunk.judge_source(&fixture.committee), ChunkVerdict::Certified));
    let (mut ledger, _directory) = open_temporary_ledger(&fixture);
    ledger.import_range(header.attach_entries(chunk.requests.into_iter()).unwrap()).unwrap();
    assert_eq!(ledger.get_chain_state().header.entry_count, 4);
}
