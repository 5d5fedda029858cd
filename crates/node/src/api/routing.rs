//! Authenticates each call of a connection, and passes it to gRPC or to HTTP/JSON by its path.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::response::IntoResponse;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt, future};
use hyper::header::CONTENT_TYPE;
use hyper::{Request, Response};
use kiravale_proto::v1::governance_server::GovernanceServer;
use kiravale_proto::v1::ledger_server::{Ledger, LedgerServer};
use kiravale_proto::{KEY_SUCCESSION_HEADER, VALIDATOR_SET_HEADER};
use kiravale_types::encoding::encode;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::Service;
use tonic::metadata::MetadataValue;

use super::authentication::{AuthenticationError, Caller};
use super::client_version::check_client_version;
use super::grpc::GovernanceService;
use super::limits::{Call, discard_unread_rest};
use super::listener::MAX_MESSAGE_BYTES;
use super::{Handlers, grpc, http};

const LEDGER_PATH_PREFIX: &str = "/kiravale.v1.Ledger/";
const GOVERNANCE_PATH_PREFIX: &str = "/kiravale.v1.Governance/";

/// Every service of the API port.
pub(super) struct Services<L> {
    /// It is outside `router`, whose matching and boxing its calls would otherwise pay for.
    ledger: LedgerServer<L>,
    router: Router,
    handlers: Arc<Handlers>,
}

impl<L: Ledger> Services<L> {
    pub fn new(handlers: &Arc<Handlers>, ledger: L) -> Self {
        let router = http::build_router(handlers.clone());
        let governance = GovernanceServer::new(GovernanceService(handlers.clone()));
        let governance = governance.max_decoding_message_size(MAX_MESSAGE_BYTES);
        let router =
            router.route_service(&format!("{GOVERNANCE_PATH_PREFIX}{{method}}"), governance);
        Self {
            handlers: handlers.clone(),
            ledger: LedgerServer::new(ledger).max_decoding_message_size(MAX_MESSAGE_BYTES),
            router: router.merge(grpc::build_standard_router(handlers.clone())),
        }
    }

    /// Starts a call. An authenticated one carries its `Caller` and a weak `Call` as extensions.
    pub fn route_call(
        &self,
        caller: Result<Caller, AuthenticationError>,
        call: Arc<Call>,
        mut request: Request<Body>,
    ) -> BoxFuture<'static, Result<Response<Body>, Infallible>> {
        if !is_grpc_call(&request) {
            request = request.map(|body| discard_unread_rest(body, call.clone()));
        } else if let Err(status) = check_client_version(&request) {
            return future::ok(status.into_http()).boxed();
        }
        let path = request.uri().path();
        let is_public = http::is_public_path(path) || grpc::is_health_path(path);
        match caller {
            Ok(caller) => drop(request.extensions_mut().insert(caller)),
            Err(_) if is_public => return self.dispatch_call(call, request),
            Err(error) => {
                let mut status = Status::from(error);
                if path.strip_prefix(GOVERNANCE_PATH_PREFIX) == Some("GetSetChanges") {
                    let succession = encode(&self.handlers.context.get_membership().key_succession);
                    let value = MetadataValue::from_bytes(&succession);
                    status.metadata_mut().insert_bin(KEY_SUCCESSION_HEADER, value);
                }
                return future::ok(refuse_call(is_grpc_call(&request), status)).boxed();
            }
        }
        let (call, handlers) = (self.dispatch_call(call, request), self.handlers.clone());
        // The set may change during the call, and the response may hold a head of the new one.
        let add_header = move |mut response: Response<Body>| {
            if let set_number @ 1.. = handlers.authority.get_set_number() {
                response.headers_mut().insert(VALIDATOR_SET_HEADER, set_number.into());
            }
            response
        };
        call.map_ok(add_header).boxed()
    }

    fn dispatch_call(
        &self,
        call: Arc<Call>,
        request: Request<Body>,
    ) -> BoxFuture<'static, Result<Response<Body>, Infallible>> {
        let (path, is_grpc) = (request.uri().path(), is_grpc_call(&request));
        let is_ledger_service = path.starts_with(LEDGER_PATH_PREFIX);
        let is_known_service = is_ledger_service
            || path.starts_with("/grpc.")
            || path.starts_with(GOVERNANCE_PATH_PREFIX);
        let uploader =
            request.extensions().get::<Caller>().filter(|_| is_uncredited_submission(&request));
        let member = uploader.and_then(|caller| self.handlers.find_submitting_member(*caller));
        let pacer = member.map(|member| (self.handlers.uploads.clone(), member));
        let (mut head, body) = request.into_parts();
        head.extensions.insert(Arc::downgrade(&call));
        let reservation = call.reserve_bytes(head.uri.query().map_or(0, str::len));
        let request =
            match reservation.and_then(|()| call.wrap_request(body, is_known_service, pacer)) {
                Ok(body) => Request::from_parts(head, body),
                Err(error) => return future::ok(refuse_call(is_grpc, error.into())).boxed(),
            };
        if is_ledger_service {
            return self.ledger.clone().call(request);
        }
        if is_grpc && !is_known_service {
            let status = Status::unimplemented("unknown service");
            return future::ok(status.into_http()).boxed();
        }
        self.router.clone().call(request).map_ok(|response| response.map(Body::new)).boxed()
    }
}

fn refuse_call(is_grpc: bool, status: Status) -> Response<Body> {
    if is_grpc {
        status.into_http()
    } else {
        http::HttpError::from(status).into_response().map(Body::new)
    }
}

fn is_uncredited_submission(request: &Request<Body>) -> bool {
    match request.uri().path().strip_prefix(LEDGER_PATH_PREFIX) {
        Some("SubmitStream") => !grpc::negotiates_credit(request.headers()),
        Some(method) => method == "Submit",
        None => http::is_submission_path(request.uri().path()),
    }
}

pub(super) fn is_grpc_call(request: &Request<Body>) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"))
}
