//! An exhaustive model check of abort, handover and seal, with four validators.
//!
//! Three validators are honest and may crash at any step. The fourth is Byzantine: it has cast
//! every possible vote, so two honest votes make a quorum, and it reports every abort history that
//! it can assemble. It also stands in for every sequencer and leader. The network delivers any
//! message at any time or never, and timeouts and abort certificates can occur at any time.
//!
//! [`Bounds`] make the search finite, and four reductions that lose no violation make it small:
//!
//! - A step in an epoch or view depends on no message of a later one, so every execution can be
//!   reordered to run epoch by epoch and view by view. The late votes of a validator that lags are
//!   then the last steps of their own epoch.
//! - Certificates stay available, so a validator receives one in the same step as the vote or abort
//!   history that uses it. A crash loses only unsynced records, which equals never having received
//!   them, so it changes a state only under a [`Mutation`] of D1.
//! - Honest validators are interchangeable, and so are sibling blocks that nobody has accepted.
//! - A new optimistic epoch keeps only the height of the highest earlier certificate.
//!
//! Abort histories are validated and combined by the code of `kiravale-consensus`, on real headers
//! and signatures. The voting rules are restated here. Liveness and state loss (D4) are not modeled.

mod bft;
mod handover;
mod optimistic;
mod search;
mod tree;

pub use search::{Counterexample, Statistics, check_model};

const HONEST_COUNT: usize = 3;
/// The honest votes that make a quorum together with the Byzantine validator's.
const HONEST_QUORUM: usize = 2;

/// The limits of a search.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::Args)]
pub struct Bounds {
    /// The number of epochs. The first is optimistic, and the modes alternate.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    pub epoch_count: u8,
    /// The greatest height of an optimistic block above its opening seal.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=4))]
    pub depth: u8,
    /// The number of conflicting children of an optimistic block.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    pub branch_count: u8,
    /// The number of views of a BFT epoch. A handover and a seal need two.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=7))]
    pub view_count: u8,
    /// The number of views of a term (B9).
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=7))]
    pub term_length: u8,
}

/// A planted protocol bug, which proves that the check can fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Mutation {
    /// O3: n - 1 accept votes commit a block.
    LowUnanimousThreshold,
    /// H2: one history too few extends the init history.
    LowInitThreshold,
    /// H2: an extension needs one history too many.
    HighInitThreshold,
    /// A3: certificates of an earlier epoch are valid in an abort history.
    EarlierEpochCertificate,
    /// A3: an abort history lists only the first accepted block.
    TruncatedHistory,
    /// A3: neither the author nor the reader of an abort history checks its parent links.
    UnverifiedParentLinks,
    /// O2: a validator may accept a child of a committed block that is not above its last vote.
    DecreasingAcceptHeight,
    /// O2: a validator may leave its chain for another that is not committed.
    UncommittedParent,
    /// D1: a crash loses the last accept vote.
    ForgottenAcceptVote,
    /// D1: a crash loses the prepare certificate that justified a commit vote.
    ForgottenPrepareCertificate,
    /// D1: a crash loses the notarize vote.
    ForgottenNotarizeVote,
    /// B2: a validator may vote both nullify and finalize in one view.
    FinalizeAfterNullify,
    /// B2: a nullify vote excludes a finalize vote only in its own view.
    FinalizeLaterInTerm,
    /// B9: a pipelined vote may extend a head that only another validator voted for.
    PipelinedOnOtherVote,
    /// H1: voters do not recompute the init history.
    UnverifiedHandover,
}

/// An invariant of an Abstract instance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Property {
    /// The committed blocks of all epochs lie on one chain.
    CommitOrder,
    /// Every init history that some quorum of abort histories yields extends every committed block.
    AbortOrder,
    /// Every init history has an honest accepter, and each block committed in a BFT epoch descends
    /// from a handover that extends one.
    InitOrder,
}
