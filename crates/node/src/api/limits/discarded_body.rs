//! Reads what a handler leaves of a request body. Most HTTP clients send all of it before they read
//! the response, and report a reset instead of the status if the server stops reading.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body as _, Frame, SizeHint};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tonic::Status;
use tonic::body::Body;

use super::{Call, STALL_TIMEOUT};

const MAX_DISCARDED_BYTES: usize = 64 << 20;

struct DiscardedBody {
    inner: Body,
    call: Arc<Call>,
}

/// Returns `inner` as a body whose rest is read in the background once it is dropped.
pub(in crate::api) fn discard_unread_rest(inner: Body, call: Arc<Call>) -> Body {
    Body::new(DiscardedBody { inner, call })
}

impl hyper::body::Body for DiscardedBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let frame = ready!(Pin::new(&mut self.inner).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.inner = Body::empty();
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}

impl Drop for DiscardedBody {
    fn drop(&mut self) {
        let (false, Ok(runtime)) = (self.inner.is_end_stream(), Handle::try_current()) else {
            return;
        };
        let mut rest = Limited::new(std::mem::take(&mut self.inner), MAX_DISCARDED_BYTES);
        let call = self.call.clone();
        call.start_discarding();
        runtime.spawn(timeout(STALL_TIMEOUT, async move {
            while let Some(Ok(frame)) = rest.frame().await {
                call.record_consumed_input(frame.data_ref().map_or(0, Bytes::len));
            }
        }));
    }
}
