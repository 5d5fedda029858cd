//! An exhaustive model check of `kiravale-kernel`, with four to seven validators.
//!
//! n - f validators are honest. Each is a real `Voter` under a policy that makes any call, in any
//! order, with any block and any existing certificate, and that restarts it at any time. The others
//! are Byzantine: they have signed every possible vote and attestation, so q - f honest votes make a
//! quorum, and they report every abort history that they can assemble. Every block is proposed in
//! every view, and an abort certificate always exists.
//!
//! Validators affect one another only through certificates, and a certificate never ceases to exist.
//! So a state of the search is a set of certificates. For each state, the search enumerates the maximal
//! executions of one validator that has those certificates. A further certificate can form if some
//! n - f of these executions together hold the votes and attestations for it and for all the others.
//!
//! That covers every real execution. It also admits some in which a vote uses a certificate that
//! forms later, which the proofs in `docs/protocol.md` do not exclude either. Sibling blocks that no
//! certificate names are interchangeable, so only the first is tried. A proposal is signed directly
//! after its check, and gets the nullifications only if it skips a view.
//!
//! With [`Bounds::votes_on_headers`], a validator holds a block's data exactly if its policy passes the
//! built state, so every subset of validators may hold it. The kernel's own verification defines how
//! many voters and attesters a notarization needs.
//!
//! A second abort is searched from one fixed execution of the first ([`Bounds::follows_abort`]).
//! A set change keeps every key, so that each old signature still verifies ([`Bounds::changes_set`]).
//! Or it rotates a Byzantine validator's key, and both keys vote ([`Bounds::rotates_key`]).
//! Retired keys can certify any seal, so the set that each proposed seal opens always exists.
//! Liveness, the rejoin in BFT mode (D4) and reconstruction (D6) are not modeled.

mod attestations;
mod certificates;
mod earlier_epochs;
mod executions;
mod graph;
mod handover;
mod policy;
mod proposals;
mod search;
mod set_change;
mod thresholds;
mod tree;

pub use search::{Counterexample, Statistics, check_model};

/// The limits of a search.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::Args)]
pub struct Bounds {
    /// The number of validators, of which f are Byzantine.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=7))]
    pub validator_count: u8,
    /// The number of epochs: an optimistic one, a BFT one, and the first block after its seal.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub epoch_count: u8,
    /// The greatest height of a block of the first epoch above its opening seal.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=4))]
    pub depth: u8,
    /// The number of conflicting children of a block.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub branch_count: u8,
    /// The number of views of the BFT epoch. A handover and a seal need two.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=5))]
    pub view_count: u8,
    /// The number of views of a term (B9).
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=5))]
    pub term_length: u8,
    /// Adds header votes, separate attestations, and blocks that nobody can build (C1 to C4).
    #[arg(long)]
    pub votes_on_headers: bool,
    /// Searches the calls on proposals apart from the other votes, and combines any two results. That
    /// assumes that neither group enables the other, which the searches without it test.
    #[arg(long)]
    pub separates_proposals: bool,
    /// Leaves the first epoch empty, so that the BFT epoch needs no handover, as at the start of a set.
    #[arg(long, conflicts_with_all = ["depth", "follows_abort", "loses_state"])]
    pub starts_in_bft_mode: bool,
    /// Starts after an abort, a handover and a seal, with the votes of those two epochs.
    #[arg(long)]
    pub follows_abort: bool,
    /// Lets honest validators lose their vote logs, and rejoin within the first epoch (D4).
    #[arg(long)]
    pub loses_state: bool,
    /// Makes the seal change the validator set (G4). The third epoch is the new set's first view.
    #[arg(long, conflicts_with = "follows_abort")]
    pub changes_set: bool,
    /// Makes that change rotate the key of the Byzantine validator, which then votes with both keys.
    #[arg(long, requires = "changes_set")]
    pub rotates_key: bool,
}

/// A planted bug outside the kernel. `tools/mutants.toml` plants those inside it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutation {
    /// O3: n - 1 accept votes commit a block.
    LowUnanimousThreshold,
    /// D1: a restart loses the last accept vote.
    ForgottenAcceptVote,
    /// D1: a restart loses the last commit vote, and so the need to report its prepare certificate.
    ForgottenCommitVote,
    /// D1: a restart loses the last notarize vote.
    ForgottenNotarizeVote,
    /// D1, C1: a restart loses the last header vote.
    ForgottenHeaderVote,
    /// D1: a restart loses the last finalize vote.
    ForgottenFinalizeVote,
    /// D1: a restart loses the last nullify vote.
    ForgottenNullifyVote,
    /// D4: a restart loses the block at which the validator rejoined.
    ForgottenRejoinBlock,
    /// G4: a restart returns to the old set, because the seal was not synced.
    UnsyncedSeal,
    /// G5: the vote of a retired key counts in the new set.
    CountedRetiredKey,
}

/// An invariant of the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Property {
    /// The committed blocks of all epochs lie on one chain.
    CommitOrder,
    /// Every init history that some quorum of abort histories yields extends every block that the
    /// aborted epoch committed.
    AbortOrder,
    /// An honest validator has accepted every init history.
    InitOrder,
    /// No certificate names a block that breaks L4, H1, B8, S3 or G4, or a descendant of one.
    BlockValidity,
    /// Every notarized head and all its ancestors have passed the full check at an honest validator.
    FullCheck,
    /// At least m - f honest validators have built and stored every notarized head and its ancestors.
    Storage,
}
