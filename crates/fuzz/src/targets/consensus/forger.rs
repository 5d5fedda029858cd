//! Edits a packet, then repairs every digest and signature that one validator's key can.

use std::sync::Arc;

use arbitrary::Arbitrary;
use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_consensus::{BftProposal, Message};
use kiravale_simulator::Payload;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    AbortCertificate, Batch, BatchHeader, Block, EntryKind, Handover, MemberId, Request,
    RequestContent, Seal, SecretKey, Signable, Signed, ValidatorIndex,
};

use crate::mutation::{FieldEdit, edit_field};

#[derive(Debug, Arbitrary)]
pub struct Forgery {
    edit: FieldEdit,
    second_edit: Option<FieldEdit>,
    /// The new length of the packet's list, which is cut or repeated.
    list_length: Option<u8>,
    /// Whether a packet with a handover or a seal has that edited instead.
    is_system_entry_edited: bool,
}

pub struct Forger<'a> {
    pub consortium: &'a TestConsortium,
    pub signer: ValidatorIndex,
    pub forgery: &'a Forgery,
}

impl Forger<'_> {
    pub fn forge_payload(&self, payload: Payload) -> Option<Payload> {
        Some(match payload {
            Payload::Message(message) => Payload::Message(self.forge_message(message)),
            Payload::Batch(batch) => Payload::Batch(self.forge_batch(&batch)?),
        })
    }

    fn forge_batch(&self, batch: &Batch) -> Option<Batch> {
        let header = BatchHeader::deserialize(&mut &batch.as_bytes()[1..]).ok()?;
        let mut header = BatchHeader { owner: MemberId(self.signer.0), ..header };
        self.edit_fields(&mut header);
        let mut requests = batch.get_requests().to_vec();
        self.resize_list(&mut requests);
        let ledger_id = self.consortium.committee.get_ledger_id();
        Some(Batch::sign(header, &requests, ledger_id, self.get_key()))
    }

    fn forge_message(&self, mut message: Message) -> Message {
        if self.edit_system_entry(&mut message).is_none() {
            self.edit_fields(&mut message);
        }
        match &mut message {
            Message::Announcements(announcements) => self.resize_list(announcements),
            Message::Fetch(items) => self.resize_list(items),
            Message::Block(block) => self.repair_block(block),
            Message::Head(head) => self.resize_list(&mut Arc::make_mut(head).votes.signatures),
            Message::Certificate(votes) => self.resize_list(&mut Arc::make_mut(votes).signatures),
            Message::Vote(vote) => self.sign_again(vote),
            Message::Attestation(attestation) => self.sign_again(attestation),
            Message::Notarization(notarization) => {
                let notarization = Arc::make_mut(notarization);
                let lists = [
                    &mut notarization.notarize_signatures,
                    &mut notarization.header_signatures,
                    &mut notarization.attestations.signatures,
                ];
                // Lengths that differ by 8 resize different lists.
                let index = usize::from(self.forgery.list_length.unwrap_or(0) / 8) % lists.len();
                self.resize_list(lists[index]);
            }
            Message::Complaint(complaint) => self.sign_again(complaint),
            Message::Abort(abort) => match Arc::make_mut(abort) {
                AbortCertificate::FaultReport(report) => self.sign_again(report),
                AbortCertificate::Complaints(votes) => self.resize_list(&mut votes.signatures),
            },
            Message::OptimisticProposal(proposal) => {
                self.repair_block(&mut proposal.block);
                proposal.vote.body.round = proposal.block.header.height.0;
                proposal.vote.body.digest = proposal.block.header.compute_hash();
                self.sign_again(&mut proposal.vote);
            }
            Message::BftProposal(proposal) => {
                let BftProposal { parent_view, head, block, vrf_proof, vote } =
                    Arc::make_mut(proposal);
                if let Some(block) = block {
                    self.repair_block(block);
                    *head = block.header.compute_hash();
                }
                vote.body.digest =
                    BftProposal::compute_digest(*parent_view, *head, block.is_some(), *vrf_proof);
                self.sign_again(vote);
            }
            Message::AbortHistory(signed) => {
                let signed = Arc::make_mut(signed);
                let headers = &mut signed.history.accepted;
                self.resize_list(headers);
                for index in 1..headers.len() {
                    headers[index].parent = headers[index - 1].compute_hash();
                }
                signed.vote.body.digest = signed.history.compute_digest();
                self.sign_again(&mut signed.vote);
            }
            Message::Match(statement) => {
                self.resize_list(&mut statement.body.round_trips_ms);
                self.sign_again(statement);
            }
            Message::Rejoin(entry) => *entry = self.sign_entry(entry, entry.get_payload()),
            Message::RecoveryAnswer { votes, .. } => self.resize_list(votes),
            _ => {}
        }
        message
    }

    /// Returns `None` if it edits nothing.
    fn edit_system_entry(&self, message: &mut Message) -> Option<()> {
        let Message::BftProposal(proposal) = message else { return None };
        let block = Arc::make_mut(Arc::make_mut(proposal).block.as_mut()?);
        let entry = block.inputs.system_entry.as_mut();
        let entry = entry.filter(|_| self.forgery.is_system_entry_edited)?;
        let payload = if entry.get_kind() == EntryKind::Seal {
            let mut seal: Seal = decode(entry.get_payload()).ok()?;
            self.edit_fields(&mut seal);
            self.resize_list(&mut seal.matches);
            let own_matches = seal.matches.iter_mut().filter(|signed| signed.signer == self.signer);
            own_matches.for_each(|statement| self.sign_again(statement));
            encode(&seal)
        } else {
            let mut handover: Handover = decode(entry.get_payload()).ok()?;
            self.edit_fields(&mut handover);
            self.resize_list(&mut handover.histories);
            encode(&handover)
        };
        *entry = self.sign_entry(entry, &payload);
        Some(())
    }

    fn repair_block(&self, block: &mut Arc<Block>) {
        let block = Arc::make_mut(block);
        if block.inputs.system_entry.is_none() {
            self.resize_list(&mut block.inputs.tips);
        }
        block.header.inputs_digest = block.inputs.compute_digest();
    }

    fn edit_fields<T: BorshSerialize + BorshDeserialize>(&self, value: &mut T) {
        let edits = std::iter::once(&self.forgery.edit).chain(&self.forgery.second_edit);
        edits.for_each(|edit| edit_field(value, edit));
    }

    /// Most lists keep their length, because a wrong one usually ends the validation early.
    fn resize_list<T: Clone>(&self, list: &mut Vec<T>) {
        if let Some(length @ (0..64 | 250..)) = self.forgery.list_length {
            let length = if length < 64 { length % 8 } else { length };
            *list = list.iter().cycle().take(length.into()).cloned().collect();
        }
    }

    fn sign_again<T: Signable + Clone>(&self, signed: &mut Signed<T>) {
        let is_out_of_range = !self.consortium.committee.contains(signed.signer);
        let signer = if is_out_of_range { signed.signer } else { self.signer };
        *signed = Signed { signer, ..self.consortium.sign(signed.body.clone(), self.signer) };
    }

    fn sign_entry(&self, entry: &Request, payload: &[u8]) -> Request {
        let content = RequestContent {
            request_id: entry.get_key().request_id,
            kind: entry.get_kind(),
            ..TestConsortium::build_content(0, payload)
        };
        Request::sign(*self.consortium.committee.get_ledger_id(), self.get_key(), &content).unwrap()
    }

    fn get_key(&self) -> &SecretKey {
        &self.consortium.validator_keys[self.signer.as_usize()]
    }
}
