//! The routes of validator sets and the registry.

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use kiravale_types::governance::{RegistryView, ValidatorSetHistory};
use serde::Deserialize;

use super::{HandlersState, HttpError};
use crate::api::authentication::Caller;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RegistryParameters {
    clients_of: Option<String>,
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
