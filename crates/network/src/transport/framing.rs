//! Frames on the wire: a little-endian `u32` length, then that many bytes.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll};

use bytes::{Buf, BufMut, Bytes};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter, ReadBuf, ReadHalf, WriteHalf};
use tokio_util::io::poll_read_buf;

use super::handshake::PeerStream;

/// A length with no frame after it. It shows that the connection is alive.
pub(super) const KEEPALIVE_LENGTH: u32 = u32::MAX;
pub(super) const HEADER_BYTES: usize = size_of::<u32>();
/// The rest of a longer frame is read directly into its own allocation.
const READ_BUFFER_BYTES: usize = 1 << 10;
/// What rustls encrypts before it writes to the socket.
pub(super) const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// After this much input the task yields, so that a flooding peer cannot monopolize a worker.
pub(super) const READ_BUDGET_BYTES: usize = 64 << 10;
/// A frame shares a chunk of at most this many times its length.
const MAX_SHARED_CHUNK_FACTOR: usize = 4;
/// The most parts in one vectored write.
const MAX_SLICE_COUNT: usize = 64;

/// Splits a byte stream into frames. A frame shares only a buffer of about its own size, because
/// it keeps the whole buffer alive for as long as it is retained.
pub(super) struct FrameDecoder {
    max_frame_bytes: usize,
    header: Vec<u8>,
    /// The length of the incomplete frame, and its bytes so far.
    body: Option<(usize, Vec<u8>)>,
}

impl FrameDecoder {
    pub(super) fn new(max_frame_bytes: usize) -> Self {
        Self { max_frame_bytes, header: Vec::new(), body: None }
    }

    /// Like [`FrameDecoder::decode_frames`], with no copy of a frame that fills much of `chunk`.
    pub(super) fn decode_chunk(
        &mut self,
        chunk: &Bytes,
        frames: &mut Vec<Bytes>,
    ) -> io::Result<()> {
        let mut input = &chunk[..];
        while self.is_between_frames()
            && let Some((length, body)) = input.split_first_chunk()
            && let Some((frame, remainder)) =
                body.split_at_checked(u32::from_le_bytes(*length) as usize)
            && frame.len() <= self.max_frame_bytes
        {
            let is_shared = MAX_SHARED_CHUNK_FACTOR * frame.len() >= chunk.len();
            frames.push(if is_shared {
                chunk.slice_ref(frame)
            } else {
                Bytes::copy_from_slice(frame)
            });
            input = remainder;
        }
        self.decode_frames(input, frames)
    }

    fn is_between_frames(&self) -> bool {
        self.body.is_none() && self.header.is_empty()
    }

    /// Consumes `input`, and appends the frames that it completes to `frames`.
    pub(super) fn decode_frames(
        &mut self,
        mut input: &[u8],
        frames: &mut Vec<Bytes>,
    ) -> io::Result<()> {
        loop {
            if let Some((length, body)) = &mut self.body {
                if !fill_buffer(body, *length, &mut input) {
                    return Ok(());
                }
                frames.push(std::mem::take(body).into());
                self.body = None;
            }
            if !fill_buffer(&mut self.header, HEADER_BYTES, &mut input) {
                return Ok(());
            }
            let length = u32::from_le_bytes(std::array::from_fn(|index| self.header[index]));
            self.header.clear();
            if length == KEEPALIVE_LENGTH {
                continue;
            }
            let length = length as usize;
            if length > self.max_frame_bytes {
                let message = format!(
                    "incoming frame of {length} bytes exceeds the limit of {}",
                    self.max_frame_bytes
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            self.body = Some((length, Vec::with_capacity(length)));
        }
    }
}

/// Reads frames from a connection.
pub(super) struct FrameReader<'a> {
    stream: &'a mut ReadHalf<PeerStream>,
    decoder: FrameDecoder,
    buffer: Vec<u8>,
}

impl<'a> FrameReader<'a> {
    pub(super) fn new(stream: &'a mut ReadHalf<PeerStream>, max_frame_bytes: usize) -> Self {
        Self {
            stream,
            decoder: FrameDecoder::new(max_frame_bytes),
            buffer: vec![0; READ_BUFFER_BYTES],
        }
    }

    pub(super) fn is_between_frames(&self) -> bool {
        self.decoder.is_between_frames()
    }

    /// Decodes the available input, up to [`READ_BUDGET_BYTES`], and returns its size.
    pub(super) fn poll_frames(
        &mut self,
        context: &mut Context<'_>,
        frames: &mut Vec<Bytes>,
    ) -> Poll<io::Result<usize>> {
        let mut read_bytes = 0;
        while read_bytes < READ_BUDGET_BYTES {
            let mut buffer = ReadBuf::new(&mut self.buffer);
            let stream = Pin::new(&mut self.stream);
            let result = match &mut self.decoder.body {
                Some((length, body)) => {
                    let missing_bytes = *length - body.len();
                    poll_read_buf(stream, context, &mut body.limit(missing_bytes))?
                }
                None => stream.poll_read(context, &mut buffer)?.map(|()| buffer.filled().len()),
            };
            match result {
                Poll::Pending => break,
                Poll::Ready(0) => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                Poll::Ready(byte_count) => read_bytes += byte_count,
            }
            self.decoder.decode_frames(buffer.filled(), frames)?;
        }
        if read_bytes == 0 { Poll::Pending } else { Poll::Ready(Ok(read_bytes)) }
    }
}

/// Returns the prefix of a frame of `frame_bytes`. That of a short frame needs no allocation.
pub(super) fn encode_length(frame_bytes: usize) -> Bytes {
    static PREFIXES: LazyLock<[[u8; HEADER_BYTES]; 4096]> =
        LazyLock::new(|| std::array::from_fn(|length| (length as u32).to_le_bytes()));
    match PREFIXES.get(frame_bytes) {
        Some(prefix) => Bytes::from_static(prefix),
        None => Bytes::copy_from_slice(&(frame_bytes as u32).to_le_bytes()),
    }
}

pub(super) fn create_writer<S: AsyncWrite>(stream: S) -> BufWriter<S> {
    BufWriter::with_capacity(WRITE_BUFFER_BYTES, stream)
}

/// Writes and removes all of `parts`, which share TLS records with no copy before the encryption.
pub(super) async fn write_parts(
    writer: &mut WriteHalf<PeerStream>,
    parts: &mut VecDeque<Bytes>,
) -> io::Result<()> {
    parts.retain(|part| !part.is_empty());
    while !parts.is_empty() {
        let slices = parts.iter().take(MAX_SLICE_COUNT).map(|part| IoSlice::new(part));
        let slices: SmallVec<[_; 8]> = slices.collect();
        let mut written_bytes = writer.write_vectored(&slices).await?;
        drop(slices);
        if written_bytes == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        while let Some(part) = parts.pop_front_if(|part| part.len() <= written_bytes) {
            written_bytes -= part.len();
        }
        parts.front_mut().into_iter().for_each(|part| part.advance(written_bytes));
    }
    writer.flush().await
}

/// Moves bytes from `input` to `buffer`, and returns whether `buffer` has reached `length`.
fn fill_buffer(buffer: &mut Vec<u8>, length: usize, input: &mut &[u8]) -> bool {
    let (moved, remainder) = input.split_at(input.len().min(length - buffer.len()));
    buffer.extend_from_slice(moved);
    *input = remainder;
    buffer.len() == length
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_frame_that_fills_much_of_its_chunk_shares_it() {
        let parts = [&encode_length(100)[..], &[1; 100], &encode_length(1), &[2]].concat();
        let (chunk, mut frames) = (Bytes::from(parts), Vec::new());
        FrameDecoder::new(100).decode_chunk(&chunk, &mut frames).unwrap();
        assert_eq!(frames, [&[1; 100][..], &[2]]);
        assert!(
            frames.iter().map(|it| chunk.as_ptr_range().contains(&it.as_ptr())).eq([true, false])
        );
        assert!(FrameDecoder::new(99).decode_chunk(&chunk, &mut frames).is_err());
    }

    #[test]
    fn decodes_the_same_frames_at_every_chunk_size() {
        let expected: [&[u8]; 4] = [b"first", b"", &[7; 16], b""];
        let mut input = Vec::new();
        for frame in expected {
            input.extend(KEEPALIVE_LENGTH.to_le_bytes());
            input.extend((frame.len() as u32).to_le_bytes());
            input.extend(frame);
        }
        for chunk_bytes in 1..=input.len() {
            let (mut decoder, mut frames) = (FrameDecoder::new(16), Vec::new());
            for chunk in input.chunks(chunk_bytes) {
                decoder.decode_frames(chunk, &mut frames).unwrap();
            }
            assert_eq!(frames, expected, "chunk_bytes = {chunk_bytes}");
            assert_eq!(Vec::from(frames.swap_remove(0)).capacity(), 5);
        }
    }
}
