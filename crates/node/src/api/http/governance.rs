//! The routes of validator sets and the registry.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use kiravale_types::governance::{RegistryView, ValidatorSetHistory};
use serde::Deserialize;

use super::{HandlersState, HttpError};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RegistryParameters {
    clients_of: Option<String>,
}

/// The body is a `validator-sets.json` file.
pub(super) async fn get_validator_sets(
    State(handlers): HandlersState,
) -> Json<ValidatorSetHistory> {
    Json(ValidatorSetHistory::from_committee(&handlers.get_newest_set()))
}

pub(super) async fn get_registry(
    State(handlers): HandlersState,
    parameters: Result<Query<RegistryParameters>, QueryRejection>,
) -> Result<Json<RegistryView>, HttpError> {
    Ok(Json(handlers.get_registry(parameters?.clients_of.as_deref())))
}
