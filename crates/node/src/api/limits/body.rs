//! The bodies of a call, which report their buffered bytes and their waits to its connection.

use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame};
use kiravale_flow::Read;
use kiravale_types::MemberId;
use tokio::sync::Notify;
use tokio::time::Instant;
use tonic::Status;

use super::connection::CallUsage;
use super::{Caller, Connection, LimitError};
use crate::api::listener::MAX_MESSAGE_BYTES;
use crate::api::uploads::{UploadPermit, Uploads};

/// What an HTTP/2 client may send before it has the server's settings.
const DEFAULT_WINDOW_BYTES: usize = 65_535;
/// A gRPC message starts with a flag and its length as a big-endian `u32`.
const GRPC_PREFIX_BYTES: usize = 5;

/// One open call. Its bodies and its unsent data keep it open.
pub(in crate::api) struct Call {
    connection: Arc<Connection>,
    index: usize,
}

pub(in crate::api) struct RequestBody {
    inner: tonic::body::Body,
    call: Arc<Call>,
    framing: Framing,
    /// The largest message so far, because the decoder keeps its buffer.
    reserved_bytes: usize,
    /// Present if its messages need permits, with the member whose share they use.
    pacer: Option<(Arc<Uploads>, MemberId)>,
    /// The rest of the last frame. The end of a message does not wait for the permit of the next.
    unscanned_data: Bytes,
    paused_data: Option<(UploadPermit, ScannedData)>,
}

#[derive(Default)]
struct ScannedData {
    bytes: Bytes,
    /// The largest message length that it reveals.
    message_bytes: usize,
    /// The total length of the messages that start in it.
    started_bytes: usize,
    has_ended_message: bool,
}

enum Framing {
    /// The body is one message.
    Http { received_bytes: usize },
    /// Both fields are empty between two messages.
    Grpc { prefix: Vec<u8>, missing_bytes: usize },
}

/// A part of a response that the connection has not written yet.
#[derive(Default)]
struct UnsentData {
    bytes: Bytes,
    /// `None` for the empty part that ends a stream.
    call: Option<Arc<Call>>,
    allocated_bytes: usize,
}

/// Charges a call for memory that is kept alive for it, until this or the call is dropped.
pub(in crate::api) struct RetainedBytes {
    call: Weak<Call>,
    byte_count: usize,
}

impl Call {
    /// An eviction of `caller` notifies `cancellation`, or without one closes `connection`.
    pub fn open(
        connection: Arc<Connection>,
        caller: Caller,
        cancellation: Option<Arc<Notify>>,
    ) -> Result<Arc<Self>, LimitError> {
        let owner = connection.admit_caller(caller)?;
        let index = connection.insert_call(Some((owner, caller.role)), cancellation);
        Ok(Arc::new(Self { connection, index }))
    }

    /// Opens a call without a valid token.
    pub fn open_anonymous(
        connection: Arc<Connection>,
        cancellation: Option<Arc<Notify>>,
    ) -> Arc<Self> {
        let index = connection.insert_call(None, cancellation);
        Arc::new(Self { connection, index })
    }

    /// Reserves input until the call ends, because its handler keeps the decoded arguments.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<(), LimitError> {
        self.connection.reserve_bytes(self.index, byte_count)
    }

    pub fn retain_bytes(self: Arc<Self>, byte_count: usize) -> RetainedBytes {
        self.update_usage(|usage| usage.request_bytes += byte_count);
        RetainedBytes { call: Arc::downgrade(&self), byte_count }
    }

    /// Charges the call for the input that arrives from now on. It fails if its owner is at its limit.
    pub fn pause_input(&self) -> Result<(), LimitError> {
        self.reserve_bytes(0).map(|()| self.update_usage(|usage| usage.is_paused = true))
    }

    /// An idle stream of submissions does not keep its connection from being replaced.
    pub fn set_idle(&self, is_idle: bool) {
        self.update_usage(|usage| usage.idle_since = is_idle.then(Instant::now));
    }

    pub(super) fn start_discarding(&self) {
        self.update_usage(|usage| usage.is_discarding = true);
    }

    pub(super) fn record_consumed_input(&self, byte_count: usize) {
        self.connection.record_consumed_input(byte_count);
    }

    fn update_usage(&self, update: impl FnOnce(&mut CallUsage)) {
        self.connection.update_call(self.index, update);
    }

    /// Reserves the declared length of `inner` at once, so that a refusal precedes the upload. An
    /// owner at its limit is also refused a call with no body.
    pub fn wrap_request(
        self: Arc<Self>,
        inner: tonic::body::Body,
        is_grpc: bool,
        pacer: Option<(Arc<Uploads>, MemberId)>,
    ) -> Result<RequestBody, LimitError> {
        let framing = match is_grpc {
            true => Framing::Grpc { prefix: Vec::new(), missing_bytes: 0 },
            false => Framing::Http { received_bytes: 0 },
        };
        let declared_bytes = inner.size_hint().lower().try_into().unwrap_or(usize::MAX);
        let mut body = RequestBody {
            inner,
            call: self,
            framing,
            reserved_bytes: 0,
            pacer,
            unscanned_data: Bytes::new(),
            paused_data: None,
        };
        body.reserve_message(declared_bytes.max(1))?;
        Ok(body)
    }

    pub fn wrap_response(
        self: Arc<Self>,
        body: tonic::body::Body,
    ) -> impl Body<Data = impl Buf + Default + Send, Error = Status> + Send {
        self.update_usage(|usage| usage.has_response = true);
        body.map_frame(move |frame| frame.map_data(|bytes| UnsentData::new(bytes, self.clone())))
    }

    /// Replaces `old_bytes` of the unsent response by `new_bytes`.
    fn update_response(&self, old_bytes: usize, new_bytes: usize) {
        self.update_usage(|usage| {
            usage.unsent_bytes = usage.unsent_bytes - old_bytes + new_bytes;
            usage.response_waits_since = (usage.unsent_bytes > 0).then(Instant::now);
        });
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.connection.remove_call(self.index);
    }
}

impl Drop for RetainedBytes {
    fn drop(&mut self) {
        if let Some(call) = self.call.upgrade() {
            call.update_usage(|usage| usage.request_bytes -= self.byte_count);
        }
    }
}

impl RequestBody {
    /// The handler refuses a message above [`MAX_MESSAGE_BYTES`] without buffering more.
    fn reserve_message(&mut self, message_bytes: usize) -> Result<(), LimitError> {
        let added_bytes = message_bytes.min(MAX_MESSAGE_BYTES).saturating_sub(self.reserved_bytes);
        if added_bytes > 0 {
            self.call.reserve_bytes(added_bytes)?;
            self.reserved_bytes += added_bytes;
        }
        Ok(())
    }

    fn record_progress(&self, read_bytes: usize, has_ended_message: bool) {
        self.call.record_consumed_input(read_bytes);
        if has_ended_message {
            self.call.update_usage(|usage| usage.upload_waits_since = None);
        }
    }

    /// Returns the next data that has its permit.
    fn poll_data(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<ScannedData>, Status>> {
        loop {
            if let Some((permit, _)) = &mut self.paused_data {
                ready!(Pin::new(permit).poll(context)).expect("`self.pacer` holds the sender");
                return Poll::Ready(Ok(self.take_paused_data()));
            }
            while self.unscanned_data.is_empty() {
                match Pin::new(&mut self.inner).poll_frame(context)? {
                    Poll::Ready(Some(frame)) => {
                        self.unscanned_data = frame.into_data().unwrap_or_default()
                    }
                    Poll::Ready(None) => return Poll::Ready(Ok(None)),
                    Poll::Pending => {
                        self.record_wait();
                        return Poll::Pending;
                    }
                }
            }
            let data = self.framing.scan_data(&mut self.unscanned_data, self.reserved_bytes);
            let Some((uploads, member)) = &self.pacer else { return Poll::Ready(Ok(Some(data))) };
            let read = match data.started_bytes {
                0 => Read::Continuation(data.bytes.len()),
                byte_count => Read::Start(byte_count),
            };
            let Some(permit) = uploads.request_permit(*member, read)? else {
                return Poll::Ready(Ok(Some(data)));
            };
            self.call.update_usage(|it| (it.is_paused, it.upload_waits_since) = (true, None));
            if !std::mem::replace(&mut self.call.connection.state.lock().has_paused, true) {
                uploads.record_unpaced_input(data.message_bytes.min(DEFAULT_WINDOW_BYTES));
            }
            self.paused_data = Some((permit, data));
        }
    }

    fn take_paused_data(&mut self) -> Option<ScannedData> {
        let (_, data) = self.paused_data.take()?;
        self.call.update_usage(|usage| usage.is_paused = false);
        Some(data)
    }

    /// Only a stream responds before its request has ended, and it may be idle between messages.
    fn record_wait(&self) {
        self.call.update_usage(|usage| {
            if !usage.has_response || !self.framing.is_between_messages() {
                usage.upload_waits_since.get_or_insert_with(Instant::now);
            }
        });
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let Some(data) = ready!(self.poll_data(context))? else {
            self.record_progress(0, true);
            return Poll::Ready(None);
        };
        self.record_progress(data.bytes.len(), data.has_ended_message);
        self.reserve_message(data.message_bytes)?;
        Poll::Ready(Some(Ok(Frame::data(data.bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream() && self.unscanned_data.is_empty() && self.paused_data.is_none()
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        self.take_paused_data();
        self.record_progress(0, true);
    }
}

impl Framing {
    fn is_between_messages(&self) -> bool {
        matches!(self, Self::Grpc { prefix, missing_bytes: 0 } if prefix.is_empty())
    }

    /// Takes the rest of the current message from `input`, or else everything. `reserved_bytes`
    /// covers the declared length of an HTTP body.
    fn scan_data(&mut self, input: &mut Bytes, reserved_bytes: usize) -> ScannedData {
        let mut scanned = ScannedData::default();
        let (prefix, missing_bytes) = match self {
            Self::Grpc { prefix, missing_bytes } => (prefix, missing_bytes),
            Self::Http { received_bytes } => {
                let counted_bytes =
                    if *received_bytes == 0 { 0 } else { reserved_bytes.max(*received_bytes) };
                *received_bytes += input.len();
                scanned.started_bytes = reserved_bytes.max(*received_bytes) - counted_bytes;
                (scanned.bytes, scanned.message_bytes) = (std::mem::take(input), *received_bytes);
                return scanned;
            }
        };
        let byte_count =
            if *missing_bytes > 0 { input.len().min(*missing_bytes) } else { input.len() };
        scanned.bytes = input.split_to(byte_count);
        let mut data = &scanned.bytes[..];
        while data.has_remaining() {
            if *missing_bytes == 0 {
                prefix.push(data.get_u8());
                if prefix.len() < GRPC_PREFIX_BYTES {
                    continue;
                }
                *missing_bytes = (&prefix[1..]).get_u32() as usize;
                scanned.message_bytes = scanned.message_bytes.max(*missing_bytes);
                scanned.started_bytes += GRPC_PREFIX_BYTES + MAX_MESSAGE_BYTES.min(*missing_bytes);
                prefix.clear();
            }
            let skipped_bytes = data.len().min(*missing_bytes);
            data.advance(skipped_bytes);
            *missing_bytes -= skipped_bytes;
            scanned.has_ended_message |= *missing_bytes == 0;
        }
        scanned
    }
}

impl UnsentData {
    fn new(bytes: Bytes, call: Arc<Call>) -> Self {
        call.update_response(0, bytes.len());
        Self { allocated_bytes: bytes.len(), bytes, call: Some(call) }
    }
}

impl Buf for UnsentData {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, byte_count: usize) {
        self.bytes.advance(byte_count);
        if let Some(call) = self.call.as_ref().filter(|_| !self.bytes.is_empty()) {
            call.update_response(0, 0);
        }
    }
}

impl Drop for UnsentData {
    fn drop(&mut self) {
        self.call.iter().for_each(|call| call.update_response(self.allocated_bytes, 0));
    }
}
