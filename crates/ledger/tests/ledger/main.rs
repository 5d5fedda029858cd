//! Tests of the block builder, the vote log and the store, through the public API.

mod builder;
mod catch_up;
mod certificate_gaps;
mod certificate_records;
mod damage_findings;
mod edited_fields;
mod edited_files;
mod file_editor;
mod file_faults;
mod file_types;
mod links;
mod long_certificates;
mod manifest;
mod member_ids;
mod protocols;
mod quotas;
mod recovery;
mod repair;
mod replaced_directories;
mod retention;
mod store;
mod streams;
mod support;
mod tampering;
mod trade_index;
mod vote_log;
