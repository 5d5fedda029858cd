//! Serves range headers and chunks, at the rate that the core allows while live traffic queues (D5).

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use kiravale_flow::download::{CHUNK_BYTES, LIMIT_CHECK_INTERVAL};
use kiravale_types::ValidatorIndex;

use super::{Process, Work};
use crate::load::links::{Content, Frame};
use crate::load::{Environment, Kind};

/// The bytes of a response besides its blocks, certificates and entries.
const RESPONSE_BYTES: usize = 200;
/// The part of a block that does not depend on the number of validators.
const BLOCK_BYTES: usize = 250;
/// For each validator: its signature in a certificate, and its lane in a block's inputs.
const BLOCK_BYTES_PER_VALIDATOR: usize = 70;

#[derive(Clone, Copy)]
pub(in crate::load) enum Query {
    /// Asks for the range that starts with the block at index `start`.
    Header { start: usize, byte_count: u64 },
    /// Asks for entries of the range that ends at height `end`.
    Chunk { end: usize, byte_count: u64 },
}

pub(in crate::load) enum Response {
    /// A short range has its entries, and after a full one the server may have more.
    Header {
        indexes: Range<usize>,
        byte_count: u64,
        is_full: bool,
        has_entries: bool,
    },
    Chunk {
        end: usize,
        byte_count: u64,
    },
    Unavailable,
}

#[derive(Default)]
pub(super) struct ChunkPacer {
    waiting: VecDeque<(ValidatorIndex, Frame)>,
    last_due_at: Duration,
}

impl Process {
    pub(super) fn serve_query(
        &mut self,
        peer: ValidatorIndex,
        (id, query): (u64, Query),
        env: &mut Environment,
    ) {
        let (response, byte_count) = match query {
            Query::Header { start, byte_count } if start < self.ledger.height => {
                self.export_range(start, byte_count, env)
            }
            Query::Chunk { end, byte_count } if end <= self.ledger.height => {
                (Response::Chunk { end, byte_count }, byte_count as usize)
            }
            _ => (Response::Unavailable, 0),
        };
        let is_chunk = matches!(response, Response::Chunk { .. });
        let content = Content::DownloadResponse(id, response);
        let frame = self.build_frame(peer, RESPONSE_BYTES + byte_count, content);
        if !is_chunk {
            return self.send_response_frame(peer, frame, env);
        }
        self.pacer.waiting.push_back((peer, frame));
        if self.pacer.waiting.len() == 1 {
            self.release_chunks(env);
        }
    }

    pub(super) fn release_chunks(&mut self, env: &mut Environment) {
        let rate_limit = self.core.validator.collect_metrics().catch_up_rate_limit;
        let now = env.get_now();
        while let Some((_, frame)) = self.pacer.waiting.front() {
            let due_at = rate_limit.map_or(now, |bytes_per_s| {
                let duration_s = frame.byte_count as f64 / bytes_per_s.max(1) as f64;
                self.pacer.last_due_at + Duration::from_secs_f64(duration_s)
            });
            if due_at > now {
                let time = due_at.min(now + LIMIT_CHECK_INTERVAL);
                return self.set_timer(time, Work::ReleaseChunks, env);
            }
            self.pacer.last_due_at = due_at.max(now.saturating_sub(LIMIT_CHECK_INTERVAL));
            let (peer, frame) = self.pacer.waiting.pop_front().expect("a chunk waits");
            self.send_response_frame(peer, frame, env);
        }
    }

    /// Returns the range from `start` to the first certificate after `max_bytes`, and its encoded length.
    fn export_range(&self, start: usize, max_bytes: u64, env: &Environment) -> (Response, usize) {
        let (mut end, mut byte_count, mut is_full) = (start, 0, false);
        let block_bytes = BLOCK_BYTES + BLOCK_BYTES_PER_VALIDATOR * self.core.status.peers.len();
        for block in &env.ledger.blocks[start..self.ledger.height] {
            (end, byte_count) = (end + 1, byte_count + block.byte_count);
            is_full = (byte_count + (end - start) * block_bytes) as u64 >= max_bytes;
            if is_full && block.head.is_some() {
                break;
            }
        }
        let header_bytes = (end - start) * block_bytes;
        let has_entries = (header_bytes + byte_count) as u64 <= max_bytes.min(CHUNK_BYTES);
        let response = Response::Header {
            indexes: start..end,
            byte_count: byte_count as u64,
            is_full,
            has_entries,
        };
        (response, header_bytes + usize::from(has_entries) * byte_count)
    }

    fn send_response_frame(&self, peer: ValidatorIndex, frame: Frame, env: &mut Environment) {
        let actor = self.get_actor(env);
        let Some(time) = env.coalition.schedule_output(actor, peer, Kind::CatchUp, None) else {
            return;
        };
        env.links.count_traffic(Kind::CatchUp.into(), 1, frame.byte_count);
        if time > actor.now {
            self.set_timer(time, Work::Send(vec![frame]), env);
        } else {
            self.send_frames(vec![frame], env);
        }
    }
}
