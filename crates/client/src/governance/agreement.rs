//! Derives one answer from the unproven registries of several validators, each at its own head.

use std::collections::{BTreeMap, BTreeSet};

use kiravale_types::governance::{Proposal, RegistryView};

/// Returns the registry that `views` establish if at most `fault_limit` of them are false. One
/// member can change the proposals and clients in every block, so each of those is decided alone.
pub(super) fn merge_views(views: &[RegistryView], fault_limit: usize) -> Option<RegistryView> {
    if let Some(view) = find_agreed_value(views, fault_limit) {
        return Some(view);
    }
    let remove_lists = |view| RegistryView {
        proposals: Vec::new(),
        clients: Vec::new(),
        read_only_clients: Vec::new(),
        client_labels: BTreeMap::new(),
        ..view
    };
    let bases: Vec<_> = views.iter().cloned().map(remove_lists).collect();
    let base = find_agreed_value(&bases, fault_limit)?;
    let list_labels = |view: &RegistryView| view.client_labels.clone().into_iter().collect();
    Some(RegistryView {
        clients: merge_field(views, fault_limit, |view| view.clients.clone())?,
        read_only_clients: merge_field(views, fault_limit, |view| view.read_only_clients.clone())?,
        client_labels: merge_field(views, fault_limit, list_labels)?.into_iter().collect(),
        proposals: merge_proposals(views, fault_limit)?,
        ..base
    })
}

fn merge_field<T: Ord + Clone>(
    views: &[RegistryView],
    fault_limit: usize,
    get_list: impl Fn(&RegistryView) -> Vec<T>,
) -> Option<Vec<T>> {
    merge_lists(&views.iter().map(get_list).collect::<Vec<_>>(), fault_limit)
}

/// Returns a list with every item that all true `lists` have, and none that no true one has.
pub(crate) fn merge_lists<T: Ord + Clone>(lists: &[Vec<T>], fault_limit: usize) -> Option<Vec<T>> {
    find_agreed_value(lists, fault_limit).or_else(|| {
        let mut counts = BTreeMap::<&T, usize>::new();
        for item in lists.iter().flat_map(BTreeSet::from_iter) {
            *counts.entry(item).or_default() += 1;
        }
        counts.retain(|_, count| *count > fault_limit);
        (lists.len() > 2 * fault_limit).then(|| counts.into_keys().cloned().collect())
    })
}

fn merge_proposals(views: &[RegistryView], fault_limit: usize) -> Option<Vec<Proposal>> {
    // It covers every field except `approvals`.
    let compute_key =
        |it: &Proposal| (it.position, it.get_id(), it.proposer.clone(), it.expires_at);
    let indexes: Vec<BTreeMap<_, _>> = views
        .iter()
        .map(|view| view.proposals.iter().map(|it| (compute_key(it), it)).collect())
        .collect();
    let keys: Vec<Vec<_>> = indexes.iter().map(|index| index.keys().collect()).collect();
    let merge_proposal = |key| {
        let mut copies = indexes.iter().map(|index| index.get(key).copied());
        let approvals: Vec<_> =
            copies.clone().map(|copy| copy.map_or(Vec::new(), |it| it.approvals.clone())).collect();
        let approvals = merge_lists(&approvals, fault_limit)?;
        Some(Proposal { approvals, ..copies.find_map(|copy| copy)?.clone() })
    };
    merge_lists(&keys, fault_limit)?.into_iter().map(merge_proposal).collect()
}

/// Returns a value that occurs more than `fault_limit` times.
fn find_agreed_value<T: PartialEq + Clone>(values: &[T], fault_limit: usize) -> Option<T> {
    let count_copies = |value| values.iter().filter(|&other| other == value).count();
    values.iter().find(|&value| count_copies(value) > fault_limit).cloned()
}

#[cfg(test)]
mod tests {
    use kiravale_types::governance::{
        EncryptionPublicKey, GovernanceAction, KeyHolder, RegisteredEncryptionKey,
    };
    use kiravale_types::{Position, PublicKey, Timestamp};

    use super::*;

    /// Each of `numbers` becomes a client key and a proposal with `approvals`.
    fn build_view(numbers: &[u8], approvals: &[&str]) -> RegistryView {
        let build_proposal = |&number: &u8| Proposal {
            position: Position(number.into()),
            action: GovernanceAction::SuspendValidator { member: "d".into() },
            proposer: "a".into(),
            approvals: approvals.iter().map(ToString::to_string).collect(),
            expires_at: Timestamp(1),
        };
        RegistryView {
            protocol: Default::default(),
            quotas: Default::default(),
            encryption_keys: Vec::new(),
            entry_count: 1,
            set_number: 0,
            approval_quorum: 3,
            members: Vec::new(),
            auditors: Vec::new(),
            read_only_clients: Vec::new(),
            client_labels: BTreeMap::new(),
            proposals: numbers.iter().map(build_proposal).collect(),
            clients: numbers.iter().map(|&number| PublicKey([number; 32])).collect(),
        }
    }

    #[test]
    fn views_at_different_heads_yield_what_did_not_change() {
        let views = [(2, "b"), (3, "c"), (4, "d")];
        let views = views.map(|(number, name)| build_view(&[1, number], &["a", name]));
        assert_eq!(merge_views(&views, 1), Some(build_view(&[1], &["a"])));
    }

    #[test]
    fn false_views_neither_substitute_nor_hide_an_encryption_key() {
        let build_key_view = |seed: Option<u8>| {
            let key = seed.map(|seed| RegisteredEncryptionKey {
                holder: KeyHolder::Member("a".into()),
                encryption_key: EncryptionPublicKey([seed; 32]),
                position: Position(0),
            });
            RegistryView { encryption_keys: Vec::from_iter(key), ..build_view(&[], &[]) }
        };
        for false_seed in [Some(9), None] {
            let views = [false_seed, false_seed, Some(1), Some(1), Some(1)].map(build_key_view);
            assert!((1..5).all(|view_count| merge_views(&views[..view_count], 2).is_none()));
            assert_eq!(merge_views(&views, 2), Some(build_key_view(Some(1))));
        }
    }

    #[test]
    fn a_false_view_neither_hides_nor_adds_an_item() {
        for numbers in [&[9, 9][..], &[1, 1]] {
            let false_view =
                RegistryView { approval_quorum: 1, ..build_view(numbers, &["x", "x"]) };
            let views = [false_view, build_view(&[1, 2], &["a"]), build_view(&[1, 3], &["a"])];
            assert_eq!(merge_views(&views[..2], 1), None);
            assert_eq!(merge_views(&views, 1), Some(build_view(&[1], &["a"])));
        }
        assert_eq!(merge_lists(&[vec![], vec![1]], 1), None);
    }
}
