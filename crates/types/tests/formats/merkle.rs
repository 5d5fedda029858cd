//! The Merkle tree against RFC 6962.

use kiravale_types::Digest;
use kiravale_types::fixtures::verify_range_proof;
use kiravale_types::merkle::{self, Frontier, verify_inclusion_proof};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::{build_path, compute_reference_root, hash_subtree};

/// The test vectors of the Certificate Transparency implementations.
const LEAF_INPUTS: [&str; 8] = [
    "",
    "00",
    "10",
    "2021",
    "3031",
    "40414243",
    "5051525354555657",
    "606162636465666768696a6b6c6d6e6f",
];
const ROOTS: [&str; 9] = [
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855",
    "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
    "fac54203e7cc696cf0dfcb42c92a1d9dbaf70ad9e621f4bd8d98662f00e3c125",
    "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
    "d37ee418976dd95753c1c73862b9398fa2a2cf9b4ff0fdfe8b30cd95209614b7",
    "4e3bbb1f7b478dcfe71fb631631519a3bca12c9aefca1612bfce4c13a86264d4",
    "76e67dadbcdf1e10e1b74ddc608abd2f98dfb16fbce75277b5232a127f2087ef",
    "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
    "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328",
];

fn hash_vector_leaves() -> [Digest; 8] {
    LEAF_INPUTS
        .map(|input| Digest::hash_parts(&[&[merkle::LEAF_PREFIX], &hex::decode(input).unwrap()]))
}

fn generate_leaves() -> impl Strategy<Value = Vec<Digest>> {
    (1..200u32)
        .prop_map(|count| (0..count).map(|index| Digest::hash_value("leaf", &index)).collect())
}

/// RFC 6962, section 2.1.1.
fn build_reference_path(leaves: &[Digest], index: usize) -> Vec<Digest> {
    if leaves.len() == 1 {
        return Vec::new();
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    match index.checked_sub(left.len()) {
        None => [build_reference_path(left, index), vec![compute_reference_root(right)]].concat(),
        Some(index) => {
            [build_reference_path(right, index), vec![compute_reference_root(left)]].concat()
        }
    }
}

#[test]
fn roots_match_the_rfc_6962_vectors() {
    let mut frontier = Frontier::default();
    assert_eq!(frontier.compute_root().to_string(), ROOTS[0]);
    for (leaf, root) in hash_vector_leaves().into_iter().zip(&ROOTS[1..]) {
        frontier.append_leaf(leaf, |_, _| {});
        assert_eq!(frontier.compute_root().to_string(), *root);
    }
}

#[test]
fn audit_path_matches_the_rfc_6962_vector() {
    let expected = [
        "bc1a0643b12e4d2d7c77918f44e0f4f79a838b6cf9ec5b5c283e1f4d88599e6b",
        "ca854ea128ed050b41b35ffc1b87b8eb2bde461e9e3b5596ece6b9d5975a0ae0",
        ROOTS[4],
    ];
    assert_eq!(build_path(&hash_vector_leaves(), 5), expected.map(|text| text.parse().unwrap()));
}

proptest! {
    #[test]
    fn frontier_matches_the_definition(leaves in generate_leaves(), split: Index) {
        let split = split.index(leaves.len());
        let mut frontier = Frontier::load(split as u64, |subtree| hash_subtree(&leaves, subtree)).unwrap();
        for &leaf in &leaves[split..] {
            frontier.append_leaf(leaf, |subtree, &hash| assert_eq!(Ok(hash), hash_subtree(&leaves, subtree)));
        }
        prop_assert_eq!(frontier.compute_root(), compute_reference_root(&leaves));
    }

    #[test]
    fn audit_path_proves_only_its_leaf(leaves in generate_leaves(), index: Index) {
        let (index, root) = (index.index(leaves.len()), compute_reference_root(&leaves));
        let path = build_path(&leaves, index);
        prop_assert_eq!(&path, &build_reference_path(&leaves, index));
        let verify_path = |leaf, index: usize, path: &[Digest]| {
            verify_inclusion_proof(leaf, index as u64, path, leaves.len() as u64, &root)
        };
        for claimed in 0..leaves.len() + 2 {
            prop_assert_eq!(verify_path(leaves[index], claimed, &path), claimed == index);
        }
        prop_assert!(!verify_path(Digest::ZERO, index, &path));
        prop_assert!(!verify_path(leaves[index], index, &[&path[..], &[root]].concat()));
        for length in 0..path.len() {
            prop_assert!(!verify_path(leaves[index], index, &path[..length]));
        }
    }

    #[test]
    fn range_proof_proves_only_its_leaves(leaves in generate_leaves(), start: Index, length: Index, changed: Index) {
        let start = start.index(leaves.len());
        let range = &leaves[start..=start + length.index(leaves.len() - start)];
        let (start, count, root) = (start as u64, leaves.len() as u64, compute_reference_root(&leaves));
        let get_hash = |subtree| hash_subtree(&leaves, subtree);
        let proof = merkle::build_range_proof(start, start + range.len() as u64, count, get_hash).unwrap();
        prop_assert!(verify_range_proof(range, start, &proof, count, &root));
        prop_assert!(!verify_range_proof(range, start + 1, &proof, count, &root));
        prop_assert!(!verify_range_proof(&range[1..], start, &proof, count, &root));
        let mut hashes = [range, &proof].concat();
        *changed.get_mut(&mut hashes) = Digest::ZERO;
        let (range, proof) = hashes.split_at(range.len());
        prop_assert!(!verify_range_proof(range, start, proof, count, &root));
    }

    #[test]
    fn extreme_indexes_are_refused_without_a_panic(
        index in prop_oneof![any::<u64>(), u64::MAX - 4.., 0..4u64],
        count in prop_oneof![any::<u64>(), u64::MAX - 4.., 0..4u64],
        length in 0..130usize,
    ) {
        let (leaf, proof) = (Digest([1; 32]), vec![Digest([2; 32]); length]);
        prop_assert!(!verify_inclusion_proof(leaf, index, &proof, count, &Digest::ZERO));
        prop_assert!(!verify_range_proof(&[leaf], index, &proof, count, &Digest::ZERO));
    }
}

#[test]
fn append_leaves_equals_repeated_append_leaf() {
    let hash_leaf = |index: u8| Digest::hash_bytes(&[index]);
    let mut start = Frontier::default();
    for start_count in 0..40 {
        let (mut expected, mut expected_levels) = (start.clone(), Vec::<Vec<Digest>>::new());
        for end_count in start_count..80 {
            let mut frontier = start.clone();
            let levels = frontier.append_leaves((start_count..end_count).map(hash_leaf).collect());
            assert_eq!((&frontier, &levels), (&expected, &expected_levels));
            expected.append_leaf(hash_leaf(end_count), |subtree, hash| {
                match expected_levels.get_mut(subtree.level as usize) {
                    Some(hashes) => hashes.push(*hash),
                    None => expected_levels.push(vec![*hash]),
                }
            });
        }
        start.append_leaf(hash_leaf(start_count), |_, _| {});
    }
}
