//! Governance entries, the validator-set history and the registry view.

use kiravale_types::encoding::{decode, encode, format_json, parse_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{
    EncryptionPublicKey, EntryLocation, GovernanceAction, GovernanceEntry, KeyHolder, Proposal,
    ProvenKey, RegistryView, ValidatorKeys,
};
use kiravale_types::limits::MIN_VALIDATOR_COUNT;
use kiravale_types::{
    Addresses, ChainState, Digest, Height, Position, Registry, SecretKey, Timestamp,
    ValidatorSetHistory,
};

use crate::Target;

/// The input is the payload of an entry. One member submits it, every member
/// approves the proposals that it opens, and a seal follows.
pub struct GovernanceEntryTarget(TestConsortium);
pub struct HistoryFileTarget(TestConsortium);
pub struct RegistryViewTarget(TestConsortium);

fn create_consortium() -> TestConsortium {
    TestConsortium::new(5, 2)
}

impl GovernanceEntryTarget {
    pub fn new() -> Self {
        Self(create_consortium())
    }

    fn apply_entry(
        &self,
        registry: &mut Registry,
        key: &SecretKey,
        entry: &GovernanceEntry,
    ) -> bool {
        let location = EntryLocation {
            ledger_id: *self.0.committee.get_ledger_id(),
            position: Position(1),
            height: Height(1),
            timestamp: Timestamp(1),
        };
        let before = registry.clone();
        let result = registry.apply_entry(&self.0.sign_governance_entry(key, 0, entry), &location);
        assert!(result.is_ok() || *registry == before, "a refused entry changed the registry");
        result.is_ok()
    }
}

impl Target for GovernanceEntryTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        use GovernanceAction as Action;
        let [new_key, other_key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let get_name = || "member-1".to_owned();
        let key =
            ProvenKey::prove_possession(&new_key, self.0.committee.get_ledger_id(), &get_name());
        let (keys, public_key) = (ValidatorKeys::derive(&new_key), other_key.get_public_key());
        let addresses =
            Addresses { peer_address: "[::1]:1".into(), api_address: "a.example:2".into() };
        let client_key = self.0.client_keys[1].get_public_key();
        let actions = [
            Action::RegisterClient { member: get_name(), key },
            Action::RegisterReadOnlyClient { member: get_name(), key },
            Action::LabelClient {
                member: get_name(),
                public_key: client_key,
                label: "payments".to_owned(),
            },
            Action::RevokeClient { member: get_name(), public_key: client_key },
            Action::ReplaceGovernanceKey { member: get_name(), key },
            Action::ChangeAddresses { member: get_name(), addresses: addresses.clone() },
            Action::new_addition("new".into(), &other_key, keys, addresses.clone()),
            Action::AddValidatorWithoutProof {
                member: "new".into(),
                governance_key: public_key,
                keys,
                addresses,
            },
            Action::RemoveValidator { member: get_name() },
            Action::SuspendValidator { member: get_name() },
            Action::RotateValidatorKey { member: get_name(), keys },
            Action::AddAuditor { auditor: "auditor".into(), public_key },
            Action::RegisterEncryptionKey {
                holder: KeyHolder::Member(get_name()),
                encryption_key: EncryptionPublicKey([9; 32]),
            },
        ];
        let entries =
            actions.map(GovernanceEntry::Propose).into_iter().chain([GovernanceEntry::Cancel]);
        entries.map(|entry| entry.encode()).collect()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(entry) = GovernanceEntry::decode(input) else { return false };
        assert_eq!(entry.encode(), input);
        let mut registry = Registry::new(&self.0.genesis);
        let is_accepted = self.apply_entry(&mut registry, &self.0.governance_keys[0], &entry);
        let ids: Vec<Digest> =
            registry.iter_proposals(Timestamp(1)).map(Proposal::get_id).collect();
        for key in &self.0.governance_keys {
            ids.iter().for_each(|&id| {
                _ = self.apply_entry(&mut registry, key, &GovernanceEntry::Approve(id))
            });
        }
        let validator_count = registry.compute_next_set().len();
        assert!(validator_count >= MIN_VALIDATOR_COUNT);
        assert_eq!(registry.start_next_set().len(), validator_count);
        assert_eq!(decode::<Registry>(&encode(&registry)).unwrap(), registry);
        is_accepted
    }
}

impl HistoryFileTarget {
    pub fn new() -> Self {
        let (second, _) = create_consortium().change_validator_set(Height(3), &[0, 2, 3, 4]);
        Self(second.change_validator_set(Height(8), &[3, 2, 1, 0]).0)
    }
}

impl Target for HistoryFileTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        vec![format_json(&ValidatorSetHistory::from_committee(&self.0.committee)).into()]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let history = parse_json::<ValidatorSetHistory>(&String::from_utf8_lossy(input));
        let committee = history.ok().and_then(|it| it.build_committee(&self.0.genesis).ok());
        let Some(committee) = committee else { return false };
        let original = self.0.committee.get_set_by_number(committee.get_number());
        assert_eq!(
            Some(committee.get_validators()),
            original.map(|set| set.get_validators()),
            "a forgery verifies"
        );
        true
    }
}

impl RegistryViewTarget {
    pub fn new() -> Self {
        Self(create_consortium())
    }
}

impl Target for RegistryViewTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let state = ChainState::new_genesis(&self.0.committee);
        vec![encode(&RegistryView::new(&state, Timestamp(0), Some("member-1")))]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(view) = decode::<RegistryView>(input) else { return false };
        assert_eq!(encode(&view), input);
        !format_json(&view).is_empty()
    }
}
