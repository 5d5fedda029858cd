//! Serves one HTTP/2 connection. It uses `h2` directly, because hyper cannot change the receive
//! windows of an open connection.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::{FutureExt, Stream, StreamExt};
use h2::server::{Builder, SendResponse};
use h2::{Ping, PingPong, Reason, RecvStream, SendStream};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::CONTENT_LENGTH;
use hyper::{Request, Response};
use kiravale_proto::CONNECTION_WINDOW_BYTES;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::threads::ConnectionExecutor;

/// Clients assume 100 until they have the server's settings.
const MAX_STREAM_COUNT: u32 = 128;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// The time between two pings, and for the answer to one.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);

/// It returns each part of the receive window as it yields the data.
struct IncomingBody {
    stream: RecvStream,
    /// What remains of the `content-length`.
    declared_bytes: Option<u64>,
}

/// Each item of `windows`, which never ends, replaces the receive window of every stream. A
/// notification of the second argument of `start_call` resets that call's stream.
pub(super) async fn serve_http2<B, F>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    executor: ConnectionExecutor,
    windows: impl Stream<Item = u32>,
    start_call: impl Fn(Request<tonic::body::Body>, Arc<Notify>) -> F,
) -> Result<(), h2::Error>
where
    B: Body<Data: Default + Send, Error: Send> + Send + 'static,
    F: Future<Output = Result<Response<B>, Infallible>> + Send + 'static,
{
    let mut windows = pin!(windows);
    let mut connection = Builder::new()
        .max_concurrent_streams(MAX_STREAM_COUNT)
        // With the default of 20, cancelling all calls at once could close the connection.
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .max_header_list_size(MAX_HEADER_BYTES)
        .initial_window_size(windows.next().await.expect("`windows` never ends"))
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .handshake(stream)
        .await?;
    let keep_alive = send_pings(connection.ping_pong().expect("it is taken once"));
    let mut next_window = None;
    let accept_calls = poll_fn(|context| {
        loop {
            while let Poll::Ready(Some(window)) = windows.poll_next_unpin(context) {
                next_window = Some(window);
            }
            while let Poll::Ready(call) = connection.poll_accept(context)? {
                let Some((request, responder)) = call else { return Poll::Ready(Ok(())) };
                let cancellation = Arc::<Notify>::default();
                let response = start_call(wrap_request(request), cancellation.clone());
                executor
                    .spawn_task(send_response(response, responder, cancellation).map(drop).boxed());
            }
            // It fails until the client has acknowledged the previous settings.
            if next_window.take_if(|it| connection.set_initial_window_size(*it).is_ok()).is_none() {
                return Poll::Pending;
            }
        }
    });
    tokio::select! {
        biased;
        result = accept_calls => result,
        result = keep_alive => result,
    }
}

/// It returns only when the connection has failed.
async fn send_pings(mut pings: PingPong) -> Result<(), h2::Error> {
    loop {
        sleep(KEEP_ALIVE_INTERVAL).await;
        let answer = timeout(KEEP_ALIVE_INTERVAL, pings.ping(Ping::opaque()));
        answer.await.map_err(|_| Reason::CANCEL)??;
    }
}

fn wrap_request(request: Request<RecvStream>) -> Request<tonic::body::Body> {
    let header = request.headers().get(CONTENT_LENGTH);
    let declared_bytes = header.and_then(|value| value.to_str().ok()?.parse().ok());
    request.map(|stream| tonic::body::Body::new(IncomingBody { stream, declared_bytes }))
}

/// A reset by the client, or the end of the connection, cancels the call.
async fn send_response<B: Body<Data: Default>>(
    response: impl Future<Output = Result<Response<B>, Infallible>>,
    mut responder: SendResponse<B::Data>,
    cancellation: Arc<Notify>,
) -> Result<(), h2::Error> {
    let Ok(response) = tokio::select! {
        biased;
        response = response => response,
        reason = poll_fn(|context| responder.poll_reset(context)) => return Err(reason?.into()),
        () = cancellation.notified() => return Err(Reason::CANCEL.into()),
    };
    let (mut head, body) = response.into_parts();
    if body.is_end_stream() {
        return responder.send_response(Response::from_parts(head, ()), true).map(drop);
    }
    if let Some(byte_count) = body.size_hint().exact() {
        head.headers.entry(CONTENT_LENGTH).or_insert(byte_count.into());
    }
    let mut stream = responder.send_response(Response::from_parts(head, ()), false)?;
    tokio::select! {
        biased;
        () = cancellation.notified() => {}
        result = send_body(body, &mut stream) => return result,
    }
    // Unlike a drop, this frees the data that waits for the send window.
    stream.send_reset(Reason::CANCEL);
    Ok(())
}

/// It takes the next frame only once the send window has room for a part of the last one.
async fn send_body<B: Body<Data: Default>>(
    body: B,
    stream: &mut SendStream<B::Data>,
) -> Result<(), h2::Error> {
    let mut body = pin!(body);
    loop {
        let frame = tokio::select! {
            biased;
            reason = poll_fn(|context| stream.poll_reset(context)) => return Err(reason?.into()),
            frame = body.frame() => frame,
        };
        match frame.map(|frame| frame.map(Frame::into_data)) {
            Some(Ok(Ok(data))) => {
                stream.reserve_capacity(1);
                while data.has_remaining() && stream.capacity() == 0 {
                    let capacity = poll_fn(|context| stream.poll_capacity(context)).await;
                    capacity.ok_or(Reason::CANCEL)??;
                }
                stream.send_data(data, body.is_end_stream())?;
                if body.is_end_stream() {
                    return Ok(());
                }
            }
            Some(Ok(Err(frame))) => {
                return stream.send_trailers(frame.into_trailers().unwrap_or_default());
            }
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(B::Data::default(), true),
        }
    }
}

impl Body for IncomingBody {
    type Data = Bytes;
    type Error = h2::Error;

    /// No route reads trailers.
    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(data) = ready!(self.stream.poll_data(context)?) else { return Poll::Ready(None) };
        // It fails only for a stream that is closed.
        let _ = self.stream.flow_control().release_capacity(data.len());
        self.declared_bytes = self.declared_bytes.map(|it| it.saturating_sub(data.len() as u64));
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.declared_bytes.map(SizeHint::with_exact).unwrap_or_default()
    }
}
