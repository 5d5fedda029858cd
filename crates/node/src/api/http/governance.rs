//! The routes of validator sets and the registry.

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use kiravale_types::governance::{RegistryView, ValidatorSetHistory};
use kiravale_types::{CommitCertificate, PublicKey};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{HandlersState, HttpError};
use crate::api::Handlers;
use crate::api::authentication::Caller;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RegistryParameters {
    clients_of: Option<String>,
}

/// The query parameter `version` of a route that returns a certificate.
#[derive(Default, Clone, Copy, Deserialize)]
pub(super) enum CertificateVersion {
    #[default]
    #[serde(rename = "1")]
    Plain,
    #[serde(rename = "2")]
    Attributed,
}

#[derive(Deserialize)]
pub(super) struct CertificateParameters {
    #[serde(default)]
    pub version: CertificateVersion,
    #[serde(default)]
    pub allow_stale: bool,
}

impl CertificateVersion {
    pub async fn convert_certificate(
        self,
        handlers: &Handlers,
        caller: Caller,
        certificate: &mut CommitCertificate,
    ) -> Result<(), HttpError> {
        if let Self::Attributed = self {
            *certificate = handlers.attribute_certificate(caller, certificate.clone()).await?;
        }
        Ok(())
    }
}

pub(super) async fn get_member_proof(
    State(handlers): HandlersState,
    Extension(caller): Extension<Caller>,
    key: Result<Path<PublicKey>, PathRejection>,
    parameters: Result<Query<CertificateParameters>, QueryRejection>,
) -> Result<Json<Value>, HttpError> {
    let Path(key) = key?;
    let proof = handlers.get_member_proof(caller, key, parameters?.allow_stale).await?;
    Ok(Json(json!({ "member": handlers.find_member(&key), "member_proof": proof })))
}

/// The body is a `validator-sets.json` file.
pub(super) async fn get_validator_sets(
    State(handlers): HandlersState,
    Extension(caller): Extension<Caller>,
) -> Result<Json<ValidatorSetHistory>, HttpError> {
    let changes = handlers.get_set_changes(caller, 0).await?;
    Ok(Json(ValidatorSetHistory { version: ValidatorSetHistory::VERSION, changes }))
}

pub(super) async fn get_registry(
    State(handlers): HandlersState,
    Extension(caller): Extension<Caller>,
    parameters: Result<Query<RegistryParameters>, QueryRejection>,
) -> Result<Json<RegistryView>, HttpError> {
    Ok(Json(handlers.get_registry(caller, parameters?.clients_of.as_deref()).await?))
}
