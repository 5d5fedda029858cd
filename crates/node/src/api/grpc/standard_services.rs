//! The standard gRPC services: health and reflection.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use kiravale_proto::v1::ledger_server;
use tonic::{Request, Response, Result, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{self, Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};
use tonic_reflection::pb::{v1, v1alpha};
use tonic_reflection::server::Builder;

use crate::api::Handlers;

const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// tonic allocates a message's declared length before it arrives, by default up to 4 MiB, and the
/// health service has callers without a token.
const MAX_MESSAGE_BYTES: usize = 1024;

/// Reads the status only when it is asked, so it costs nothing without callers.
#[derive(Clone)]
struct HealthService(Arc<Handlers>);

/// Returns whether `path` is a call of the health service, which probes make without a token.
pub(in crate::api) fn is_health_path(path: &str) -> bool {
    path.starts_with("/grpc.health.v1.Health/")
}

/// Builds the routes of the health service and of both versions of reflection.
pub(in crate::api) fn build_standard_router(handlers: Arc<Handlers>) -> Router {
    let configure_reflection = || {
        Builder::configure()
            .register_encoded_file_descriptor_set(kiravale_proto::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_types::pb::FILE_DESCRIPTOR_SET)
    };
    let format_path = |service_name: &str| format!("/{service_name}/{{method}}");
    Router::new()
        .route_service(
            &format_path(health_server::SERVICE_NAME),
            HealthServer::new(HealthService(handlers)).max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
        .route_service(
            &format_path(v1::server_reflection_server::SERVICE_NAME),
            configure_reflection()
                .build_v1()
                .expect("the descriptors are generated")
                .max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
        .route_service(
            &format_path(v1alpha::server_reflection_server::SERVICE_NAME),
            configure_reflection()
                .build_v1alpha()
                .expect("the descriptors are generated")
                .max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
}

impl HealthService {
    fn get_serving_status(&self, service_name: &str) -> ServingStatus {
        if !["", ledger_server::SERVICE_NAME].contains(&service_name) {
            ServingStatus::ServiceUnknown
        } else if self.0.check_readiness().is_ok() {
            ServingStatus::Serving
        } else {
            ServingStatus::NotServing
        }
    }
}

#[tonic::async_trait]
impl Health for HealthService {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse>>;

    async fn check(
        &self,
        call: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>> {
        match self.get_serving_status(&call.get_ref().service) {
            ServingStatus::ServiceUnknown => Err(Status::not_found("unknown service")),
            status => Ok(Response::new(HealthCheckResponse { status: status.into() })),
        }
    }

    async fn watch(
        &self,
        call: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>> {
        let state = (self.clone(), call.into_inner().service, None);
        let changes = stream::unfold(state, async |(health, service_name, last_status)| {
            loop {
                let status = health.get_serving_status(&service_name);
                if Some(status) != last_status {
                    let response = HealthCheckResponse { status: status.into() };
                    return Some((Ok(response), (health, service_name, Some(status))));
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        });
        Ok(Response::new(changes.boxed()))
    }
}
