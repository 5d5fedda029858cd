//! The targets, by name.

mod client;
mod consensus;
mod encryption;
mod evidence;
mod exports;
mod formats;
mod governance;
mod http;
mod ledger;
mod record_file;
mod session;
mod stream_proof;
mod trade_index;
mod validator;
mod vote_log;

use crate::Target;

/// Returns the target called `name`.
pub fn create_target(name: &str) -> Option<Box<dyn Target>> {
    Some(match name {
        "request" => Box::new(formats::RequestTarget),
        "batch" => Box::new(formats::BatchTarget),
        "message" => Box::new(formats::MessageTarget),
        "genesis_file" => Box::new(formats::GenesisTarget),
        "certificate_file" => Box::new(formats::CertificateTarget),
        "stream_proof" => Box::new(stream_proof::StreamProofTarget::new()),
        "encrypted_payload" => Box::new(encryption::PayloadTarget),
        "disclosure" => Box::new(encryption::DisclosureTarget::new()),
        "encryption_key_file" => Box::new(encryption::EncryptionKeyTarget),
        "evidence" => Box::new(evidence::EvidenceTarget),
        "governance_entry" => Box::new(governance::GovernanceEntryTarget::new()),
        "validator_sets_file" => Box::new(governance::HistoryFileTarget::new()),
        "registry_view" => Box::new(governance::RegistryViewTarget::new()),
        "key_file" => Box::new(formats::KeyFileTarget::new()),
        "token_uri" => Box::new(formats::TokenUriTarget),
        "config_file" => Box::new(formats::ConfigTarget),
        "record_file" => Box::new(record_file::RecordFileTarget),
        "keyed_record" => Box::new(record_file::KeyedRecordTarget),
        "archive" => Box::new(exports::ArchiveTarget),
        "checkpoint" => Box::new(exports::CheckpointTarget),
        "consensus" => Box::new(consensus::ConsensusTarget),
        "vote_log_files" => Box::new(vote_log::LogFileTarget::new()),
        "vote_log_records" => Box::new(vote_log::LogRecordTarget::new()),
        "ledger_files" => Box::new(ledger::LedgerFileTarget::new()),
        "trade_index_file" => Box::new(trade_index::TradeIndexTarget::new()),
        "range_import" => Box::new(ledger::RangeTarget),
        "pack" => Box::new(ledger::PackTarget),
        "peer_session" => Box::new(session::SessionTarget),
        "peer_stream" => Box::new(validator::PeerStreamTarget::new()),
        "peer_frame" => Box::new(validator::PeerFrameTarget::new()),
        "api_call" => Box::new(validator::ApiTarget::new()),
        "http_call" => Box::new(http::HttpTarget::new()),
        "api_response" => Box::new(client::ResponseTarget::new()),
        _ => return None,
    })
}
