//! Frames on the wire: a little-endian `u32` length, then that many bytes.

use std::io;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufWriter, ReadBuf, ReadHalf, WriteHalf};

use super::handshake::PeerStream;

/// A length with no frame after it. It shows that the connection is alive.
pub(super) const KEEPALIVE_LENGTH: u32 = u32::MAX;
pub(super) const HEADER_BYTES: usize = size_of::<u32>();
/// The plaintext of the largest TLS record.
const RECORD_BYTES: usize = 16 << 10;
/// What rustls encrypts before it writes to the socket.
pub(super) const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// After this much input the task yields, so that a flooding peer cannot monopolize a worker.
pub(super) const READ_BUDGET_BYTES: usize = 64 << 10;

/// Splits a byte stream into frames. Each frame is copied to an allocation of its own, because a
/// slice of the read buffer would keep the whole buffer alive for as long as the frame is retained.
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

    /// Like [`FrameDecoder::decode_frames`], with no copy if `chunk` is exactly one frame.
    pub(super) fn decode_chunk(
        &mut self,
        chunk: Vec<u8>,
        frames: &mut Vec<Bytes>,
    ) -> io::Result<()> {
        let is_one_frame = chunk.split_first_chunk().is_some_and(|(length, body)| {
            u32::from_le_bytes(*length) as usize == body.len() && body.len() <= self.max_frame_bytes
        });
        if !is_one_frame || self.body.is_some() || !self.header.is_empty() {
            return self.decode_frames(&chunk, frames);
        }
        frames.push(Bytes::from(chunk).split_off(HEADER_BYTES));
        Ok(())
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
        Self { stream, decoder: FrameDecoder::new(max_frame_bytes), buffer: vec![0; RECORD_BYTES] }
    }

    pub(super) fn is_between_frames(&self) -> bool {
        self.decoder.body.is_none() && self.decoder.header.is_empty()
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
            if Pin::new(&mut self.stream).poll_read(context, &mut buffer)?.is_pending() {
                break;
            }
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            read_bytes += buffer.filled().len();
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

pub(super) async fn write_frame(
    writer: &mut BufWriter<WriteHalf<PeerStream>>,
    frame: &[u8],
) -> io::Result<()> {
    writer.write_u32_le(frame.len() as u32).await?;
    writer.write_all(frame).await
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
