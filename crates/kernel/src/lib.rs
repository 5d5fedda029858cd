//! The safety rules of `docs/protocol.md`, and the only code that signs votes.
//!
//! The caller, called the policy, decides when to ask for a vote and for what. [`Voter`] signs it
//! only if it is consistent with every earlier vote and the arguments justify it:
//!
//! | Step | Justification | Rule |
//! |---|---|---|
//! | Accept vote | A built block on the last accepted block, or on a committed one as high | O2 |
//! | Commit vote | The prepare certificate | O2 |
//! | Abort history | The abort certificate, and certificates that cover all earlier votes | A3 |
//! | Header vote | A proposal on a notarized parent, with a nullification of each view between | B1, C1 |
//! | | or on this validator's header or notarize vote in the previous view | B9 |
//! | | or, for a handover, on the init history of a quorum of abort histories | H1, H2 |
//! | Attestation | A built block on such a parent, but never on a header vote | C2 |
//! | | and, for a seal, a Match of every validator | B8, S3 |
//! | Notarize vote | What both a header vote and an attestation need | B2 |
//! | Skip statement | A nullification of each skipped view, for which a skip certificate can stand | B1 |
//! | Finalize vote | The notarization, and no binding nullify vote | B2 |
//! | Nullify vote | No finalize vote in that view or a later one | B3 |
//! | Commit | The commit certificate | O3, B4 |
//! | Next epoch | The abort certificate, or the commit of a seal or handover | A3, B8 |
//! | Next validator set | The commit of the seal that opens it | G4 |
//!
//! Certificates are [`Verified`] values, which only this crate constructs. The crate has no clock,
//! timeout, leader schedule or network. With at most f faulty validators, no sequence of calls makes
//! two honest validators commit conflicting blocks. `kiravale-model` checks that within bounds.
//!
//! # What the caller is trusted for
//!
//! - **Blocks.** A `ChainState` is the builder's result for its header (R1), or the stored ledger's
//!   state. Its batches are valid (L2, L4), its timestamp was checked (R5), and the block and its
//!   batches are in the vote log.
//! - **Durability.** The [`VoteLog`] writes records in order, reports a sync only after it, and sends
//!   no vote that it is given (D1).
//! - **Replay.** After a start, the caller passes all logged votes, marks and view certificates back
//!   before it enables voting. It uses [`Verified::restore`] only for what this validator stored.
//! - **State loss.** It enables voting only after the start-up check (D3), and after a state loss only
//!   once it has set the mark of the Rejoin or of the reconstruction (D4, D6).
//! - **Set changes.** It enters a set only once the seal is synced, so that no restart returns to the
//!   old set. It then uses no [`Verified`] value of the old set (G4).
//! - **Configuration.** One `Voter` exists per key. The committee and the [`TermLength`] are those of
//!   all other validators.

mod bft;
mod handover;
mod init_history;
mod key;
mod marks;
mod messages;
mod notarization;
mod optimistic;
pub mod readiness;
pub mod seal;
mod skips;
mod terms;
mod verified;
mod views;
mod voter;

pub use bft::{JustifiedHeader, JustifiedProposal, Parent};
pub use handover::{AbortedEpoch, InitHistory};
pub use init_history::BlockReference;
pub use key::{UnloggedStatement, ValidatorKey};
pub use messages::{
    AbortHistory, BftProposal, LogIdentity, OptimisticProposal, SignedHistory, VoteMessage,
};
pub use notarization::{Attestation, Notarization, ViewCertificate, compute_majority};
pub use optimistic::ACCEPT_WINDOW;
pub use skips::{Skip, SkipCertificate};
pub use terms::TermLength;
pub use verified::Verified;
pub use views::CertifiedViews;
pub use voter::{SyncTicket, VoteLog, Voter};
