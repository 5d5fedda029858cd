//! The arguments of each governance action.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use kiravale_client::Signer;
use kiravale_keys::{KeySource, PrivateKey};
use kiravale_types::governance::{GovernanceAction, KeyHolder, ProvenKey, ValidatorKeys};
use kiravale_types::quota::Quota;
use kiravale_types::stream::{StreamGrant, StreamId, Writers};
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{
    Addresses, Committee, Digest, PublicKey, Signature, StreamVersion, VrfPublicKey,
};

use crate::descriptor::{Descriptor, MemberDescriptor};
use crate::encryption::resolve_public_encryption_key;

/// What a member does alone. With `--member` of another member, it is a proposal.
#[derive(clap::Subcommand)]
pub enum MemberAction {
    /// Register the key of a member system
    RegisterClient {
        #[command(flatten)]
        key: NewKey,
        /// Let the key read, and never submit
        #[arg(long)]
        read_only: bool,
    },
    /// Name the system that uses a client key. `list --clients` shows the label to every member
    LabelClient {
        /// The public key in hexadecimal, or a public or private key file
        client_key: KeySource,
        /// Up to 128 bytes. An empty text removes the label
        label: String,
        #[command(flatten)]
        owner: Owner,
    },
    /// Revoke the key of a member system permanently
    RevokeClient {
        /// The public key in hexadecimal, or a public or private key file
        client_key: KeySource,
        #[command(flatten)]
        owner: Owner,
    },
    /// Replace the member's governance key
    ReplaceKey {
        #[command(flatten)]
        key: NewKey,
        /// Register this encryption key at once, because the replacement ends the member's current one
        #[arg(long, value_name = "FILE", conflicts_with_all = ["proof", "member"])]
        encryption_key: Option<String>,
    },
    /// Register or replace the key for which others encrypt. For an auditor it is a proposal
    RegisterEncryptionKey {
        /// The file from `kiravale keygen --encryption`, or its public key as a file or in hexadecimal
        encryption_key: String,
        /// The auditor that holds the key
        #[arg(long, value_name = "NAME", conflicts_with = "member")]
        auditor: Option<String>,
        #[command(flatten)]
        owner: Owner,
    },
    /// Change the addresses of the member's validator. A second change within a day is a proposal
    ChangeAddresses {
        /// Where other validators reach the validator
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: String,
        /// Where clients reach the validator
        #[arg(long, value_name = "HOST:PORT")]
        api_address: String,
        #[command(flatten)]
        owner: Owner,
    },
}

/// What needs the approval of a quorum of members.
#[derive(clap::Subcommand)]
pub enum QuorumAction {
    /// Add a member and its validator
    AddValidator {
        /// The member's file from `kiravale describe member`, without clients
        descriptor: PathBuf,
        /// What `kiravale prove-key --role governance` printed, if the file has no governance_proof
        #[arg(long, value_name = "HEX")]
        proof: Option<Signature>,
    },
    /// Remove a member and its validator, and revoke all of its keys
    RemoveValidator { member: String },
    /// Let the ledger run in optimistic mode without a member's validator
    SuspendValidator { member: String },
    /// End a validator's suspension
    ReinstateValidator { member: String },
    /// Replace a validator's key by the one that `kiravale keygen` printed
    RotateValidatorKey {
        member: String,
        /// The new public key
        #[arg(long, value_name = "HEX")]
        public_key: PublicKey,
        /// The new VRF key
        #[arg(long, value_name = "HEX")]
        vrf_key: VrfPublicKey,
    },
    /// Add an auditor
    AddAuditor {
        /// The auditor's file from `kiravale describe auditor`
        descriptor: PathBuf,
    },
    /// Revoke an auditor's key permanently
    RemoveAuditor { auditor: String },
    /// Refuse an auditor's key until it is reinstated
    SuspendAuditor { auditor: String },
    /// End an auditor's suspension
    ReinstateAuditor { auditor: String },
    /// Give a stream that has a record to other writers, one of which then records that
    ReassignStream {
        /// What `kiravale stream` prints as stream_id
        stream_id: StreamId,
        /// Refuse the last approval unless the stream has this version
        #[arg(long, value_name = "N")]
        expected_version: Option<std::num::NonZeroU64>,
        /// Up to 16 members separated by commas, `anyone` or `nobody`
        #[arg(long, value_name = "MEMBERS")]
        writers: Writers,
    },
    /// Limit the bytes that each member, or one, may record
    SetQuota {
        /// The member [default: each that has no quota of its own]
        #[arg(long, value_name = "NAME")]
        member: Option<String>,
        /// What the member may record at once, in megabytes. 0 refuses all of its records
        #[arg(long, value_name = "MB")]
        capacity_mb: u32,
        /// What it regains each day, in megabytes
        #[arg(long, value_name = "MB")]
        refill_mb_per_day: u32,
    },
    /// Change to a later validator protocol, once every validator has staged it
    ActivateProtocol {
        /// What `kiravale upgrade stage` printed. The active protocol cancels an approved change
        protocol: u16,
    },
}

#[derive(clap::Args)]
pub struct Owner {
    /// The member to act on, if it is not the signer's own
    #[arg(long, value_name = "NAME")]
    member: Option<String>,
}

#[derive(clap::Args)]
pub struct NewKey {
    /// The new private key file or PKCS#11 URI or, with --proof, the public key in hexadecimal or as a file
    pub(super) new_key: KeySource,
    /// What `kiravale prove-key` printed for the new key; for a governance key, with `--role governance`
    #[arg(long, value_name = "HEX")]
    proof: Option<Signature>,
    #[command(flatten)]
    owner: Owner,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum KeyRole {
    Client,
    Governance,
}

impl KeyRole {
    pub fn prove_possession(
        self,
        key: &PrivateKey,
        ledger_id: &Digest,
        member: &str,
    ) -> Result<ProvenKey> {
        let consent = match self {
            Self::Client => ProvenKey::build_client_consent(ledger_id, member),
            Self::Governance => ProvenKey::build_governance_consent(ledger_id, member),
        };
        Ok(ProvenKey { public_key: key.get_public_key(), proof: key.sign_blocking(&consent)? })
    }
}

impl MemberAction {
    /// `get_signer` returns the name of the member whose governance key signs.
    pub fn build_action(
        self,
        ledger_id: &Digest,
        get_signer: impl Fn() -> Result<String>,
    ) -> Result<GovernanceAction> {
        let get_name = |owner: Owner| owner.member.map_or_else(&get_signer, Ok);
        let prove_key = |NewKey { new_key, proof, owner }, role: KeyRole| -> Result<_> {
            let member = get_name(owner)?;
            let key = match proof {
                Some(proof) => ProvenKey { public_key: new_key.resolve_public_key()?, proof },
                None => role.prove_possession(&new_key.open_key()?, ledger_id, &member)?,
            };
            Ok((member, key))
        };
        Ok(match self {
            Self::RegisterClient { key, read_only } => {
                let (member, key) = prove_key(key, KeyRole::Client)?;
                match read_only {
                    true => GovernanceAction::RegisterReadOnlyClient { member, key },
                    false => GovernanceAction::RegisterClient { member, key },
                }
            }
            Self::LabelClient { client_key, label, owner } => {
                let public_key = client_key.resolve_public_key()?;
                GovernanceAction::LabelClient { member: get_name(owner)?, public_key, label }
            }
            Self::ReplaceKey { encryption_key: Some(_), .. } => {
                bail!(
                    "--encryption-key needs a second entry; sign `register-encryption-key` with the new key"
                )
            }
            Self::ReplaceKey { key, .. } => {
                let (member, key) = prove_key(key, KeyRole::Governance)?;
                GovernanceAction::ReplaceGovernanceKey { member, key }
            }
            Self::RevokeClient { client_key, owner } => {
                let public_key = client_key.resolve_public_key()?;
                GovernanceAction::RevokeClient { member: get_name(owner)?, public_key }
            }
            Self::RegisterEncryptionKey { encryption_key: text, auditor, owner } => {
                let holder = match auditor {
                    Some(name) => KeyHolder::Auditor(name),
                    None => KeyHolder::Member(get_name(owner)?),
                };
                GovernanceAction::RegisterEncryptionKey {
                    holder,
                    encryption_key: resolve_public_encryption_key(&text)?,
                }
            }
            Self::ChangeAddresses { peer_address, api_address, owner } => {
                let addresses = Addresses { peer_address, api_address };
                GovernanceAction::ChangeAddresses { member: get_name(owner)?, addresses }
            }
        })
    }
}

impl QuorumAction {
    pub fn build_action(self, committee: &Committee) -> Result<GovernanceAction> {
        use GovernanceAction as Action;
        Ok(match self {
            Self::AddValidator { descriptor, proof } => {
                parse_text_file(&descriptor, |text| parse_member(text, proof))?
            }
            Self::RemoveValidator { member } => Action::RemoveValidator { member },
            Self::SuspendValidator { member } => Action::SuspendValidator { member },
            Self::ReinstateValidator { member } => Action::ReinstateValidator { member },
            Self::RotateValidatorKey { member, public_key, vrf_key } => {
                Action::RotateValidatorKey { member, keys: ValidatorKeys { public_key, vrf_key } }
            }
            Self::AddAuditor { descriptor } => parse_text_file(&descriptor, parse_auditor)?,
            Self::ReassignStream { stream_id, expected_version, writers } => {
                let expected_version = expected_version.map(|it| StreamVersion(it.get()));
                let writers = writers.resolve_names(committee)?;
                Action::ReassignStream {
                    stream_id,
                    grant: StreamGrant { expected_version, writers },
                }
            }
            Self::RemoveAuditor { auditor } => Action::RemoveAuditor { auditor },
            Self::SuspendAuditor { auditor } => Action::SuspendAuditor { auditor },
            Self::ReinstateAuditor { auditor } => Action::ReinstateAuditor { auditor },
            Self::SetQuota { member, capacity_mb, refill_mb_per_day } => {
                let [capacity_bytes, refill_bytes_per_day] =
                    [capacity_mb, refill_mb_per_day].map(|size_mb| u64::from(size_mb) * 1_000_000);
                Action::SetQuota { member, quota: Quota { capacity_bytes, refill_bytes_per_day } }
            }
            Self::ActivateProtocol { protocol } => Action::ActivateProtocol { protocol },
        })
    }
}

fn parse_member(text: &str, proof: Option<Signature>) -> Result<GovernanceAction> {
    let Descriptor { members, auditors } = Descriptor::from_toml(text)?;
    let (Ok([member]), []) = (<[_; 1]>::try_from(members), auditors.as_slice()) else {
        bail!("expected the descriptor of exactly one member");
    };
    let MemberDescriptor { public_key, vrf_key, peer_address, api_address, .. } = member;
    if !member.clients.is_empty() {
        bail!("the descriptor lists clients; an added member registers them once it is active");
    }
    Ok(GovernanceAction::AddValidator {
        member: member.name,
        governance_key: member.governance_key,
        governance_proof: proof.or(member.governance_proof).context(
            "the descriptor has no governance_proof; the new member must run `kiravale describe member` \
             with its private governance key, or send the --proof of `kiravale prove-key --role governance`",
        )?,
        keys: ValidatorKeys { public_key, vrf_key },
        addresses: Addresses { peer_address, api_address },
    })
}

fn parse_auditor(text: &str) -> Result<GovernanceAction> {
    let Descriptor { members, auditors } = Descriptor::from_toml(text)?;
    let ([], Ok([auditor])) = (members.as_slice(), <[_; 1]>::try_from(auditors)) else {
        bail!("expected the descriptor of exactly one auditor");
    };
    Ok(GovernanceAction::AddAuditor { auditor: auditor.name, public_key: auditor.public_key })
}
