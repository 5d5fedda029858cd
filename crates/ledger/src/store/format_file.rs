//! Keeps the format file of an open ledger current.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use kiravale_types::governance::PROTOCOL_VERSION;
use kiravale_types::{ChainState, Height};

use super::layout::restore_format;
use super::shared::Shared;
use crate::{LedgerOptions, StorageKey};

/// What the format file states, besides the constants of the ledger.
#[derive(Debug, Clone)]
pub struct FormatFields {
    pub key: StorageKey,
    pub protocol: u16,
}

impl Shared {
    /// Rewrites the format file, and returns its path, if it has another content.
    pub fn restore_format_file(&self) -> io::Result<Option<PathBuf>> {
        self.store_format(&self.format.lock())
    }

    /// Durably makes the format file name `key`.
    pub fn store_format_key(&self, key: &StorageKey) -> io::Result<()> {
        let mut fields = self.format.lock();
        fields.key = key.clone();
        self.store_format(&fields).map(drop)
    }

    /// Durably makes earlier releases refuse the ledger, before it gets the blocks that lead to `state`.
    pub fn raise_format_protocol(&self, state: &ChainState) -> io::Result<()> {
        // After a seal, `state` may name a protocol that this binary writes no block of.
        let protocol = state.registry.get_protocol_state().active.min(PROTOCOL_VERSION);
        // A commit must not wait for a check that reads the file.
        if state.header.height == Height(0) || self.format_protocol.load(Relaxed) >= protocol {
            return Ok(());
        }
        let mut fields = self.format.lock();
        fields.protocol = protocol;
        self.store_format(&fields)?;
        self.format_protocol.store(protocol, Relaxed);
        Ok(())
    }

    fn store_format(&self, fields: &FormatFields) -> io::Result<Option<PathBuf>> {
        let options = LedgerOptions { key: fields.key.clone(), ..self.options.clone() };
        restore_format(&self.directory, &self.get_committee(), &options, fields.protocol)
    }
}
