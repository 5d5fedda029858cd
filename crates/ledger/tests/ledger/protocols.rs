//! The protocol of a block, and the rules that differ between protocols 4 and 5 (G8).

use std::sync::Arc;

use kiravale_ledger::{BlockBuilder, LedgerBlock, MemoryIndex};
use kiravale_types::governance::{INITIAL_PROTOCOL, PROTOCOL_VERSION};
use kiravale_types::{BlockDraft, Request};

use crate::support::{CONSORTIUM, build_draft, force_protocol, sign_record};

/// One validator builds each block, and another imports it.
struct Chain {
    builder: BlockBuilder,
    importer: BlockBuilder,
    index: MemoryIndex,
}

impl Chain {
    /// Returns a chain whose first block is empty, and has `protocol`.
    fn new(protocol: u16) -> Self {
        let [builder, importer] = [(); 2].map(|()| BlockBuilder::new(CONSORTIUM.committee.clone()));
        let mut chain = Self { builder, importer, index: MemoryIndex::default() };
        let draft = build_draft(chain.builder.get_chain_state(), &[]);
        let header = chain.builder.build(&draft, &chain.index).unwrap().unwrap().header;
        assert_eq!(header.inputs_digest, draft.inputs.compute_protocol_digest(PROTOCOL_VERSION));
        chain.commit_draft(&force_protocol(draft, header, protocol));
        chain
    }

    fn commit_requests(&mut self, requests: &[Request]) -> Arc<LedgerBlock> {
        self.commit_draft(&build_draft(self.builder.get_chain_state(), requests))
    }

    fn commit_draft(&mut self, draft: &BlockDraft) -> Arc<LedgerBlock> {
        let state = self.builder.build(draft, &self.index).unwrap().unwrap();
        let block = self.builder.commit(&state.header).unwrap().remove(0);
        self.index.insert_block(&block);
        self.importer.import_block(block.clone()).unwrap();
        assert_eq!(*self.importer.get_chain_state(), state);
        block
    }
}

#[test]
fn a_ledger_keeps_the_protocol_of_its_first_block() {
    for protocol in [INITIAL_PROTOCOL, PROTOCOL_VERSION] {
        let mut chain = Chain::new(protocol);
        let block = chain.commit_requests(&[sign_record(0, 1)]);
        let expected_digest = block.block.inputs.compute_protocol_digest(protocol);
        assert_eq!(block.get_header().inputs_digest, expected_digest);
        let state = chain.importer.get_chain_state();
        assert_eq!(state.registry.get_protocol_state().active, protocol);
        assert_eq!(state.get_child_protocol(), protocol);
    }
}
