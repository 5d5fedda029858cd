//! `kiravale governance`.

mod actions;
mod encryption_keys;
mod key_replacement;
mod listing;
mod offline;
mod submission;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kiravale_client::{Consortium, Error};
use kiravale_keys::KeySource;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry};
use kiravale_types::{Digest, PublicKey, Role};
use serde_json::json;

pub(super) use self::actions::KeyRole;
use self::actions::{MemberAction, QuorumAction};
pub(super) use self::listing::describe_governance;
use super::GenesisArgument;
use super::connection::{Connection, ConnectionArguments};
use crate::output::{print_json, print_line};

/// Bounds the time for which an unknown outcome stays open.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
/// The ledger cannot distinguish what a thief did with a governance key from what its member did.
const REPLACEMENT_ADVICE: &str = "If the member has an encryption key, and you passed no --encryption-key, run \
    `register-encryption-key` with the new governance key now. If the previous one was stolen, also check `list --clients`: a client that the \
    thief registered stays valid";
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
// Options may follow the subcommand. clap cannot require those, so parsing reports a missing one.
#[command(mut_args(|argument| argument.required(false).global(true)))]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Only sign the entry, without a network, and write it to this new file for `submit`
    #[arg(long, value_name = "FILE")]
    signed_output: Option<PathBuf>,
    /// With --signed-output, how long the entry can be recorded
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400)]
    #[arg(value_parser = clap::value_parser!(u64).range(30..=30 * 86_400))]
    lifetime_s: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the members, auditors and open proposals, and update the validator-set file
    List {
        /// Also list the client keys of this member
        #[arg(long, value_name = "NAME")]
        clients: Option<String>,
    },
    /// Submit a file from --signed-output. --key may be any client key
    Submit { file: PathBuf },
    #[command(flatten)]
    Sign(SigningCommand),
}

#[derive(clap::Subcommand)]
enum SigningCommand {
    /// Open a proposal, with the signer's approval
    #[command(subcommand)]
    Propose(QuorumAction),
    /// Approve an open proposal
    Approve {
        /// The id that `propose` and `list` print
        id: Digest,
    },
    /// Retract an approval, or as the proposer, close the proposal
    Withdraw {
        /// The id that `propose` and `list` print
        id: Digest,
    },
    #[command(flatten)]
    Member(MemberAction),
}

#[derive(clap::Args)]
pub struct ProofArguments {
    /// The private key file or the PKCS#11 URI of the key to register
    key_file: KeySource,
    /// The member that will register it
    #[arg(long, value_name = "NAME")]
    member: String,
    /// What the key will be: `client` for register-client, or `governance` for replace-key
    #[arg(long, value_enum, default_value = "client")]
    role: KeyRole,
    #[command(flatten)]
    genesis: GenesisArgument,
}

impl SigningCommand {
    fn build_entry(
        self,
        committee: &kiravale_types::Committee,
        get_signer: impl Fn() -> Result<String>,
    ) -> Result<GovernanceEntry> {
        Ok(match self {
            Self::Propose(action) => GovernanceEntry::Propose(action.build_action(committee)?),
            Self::Member(action) => GovernanceEntry::Propose(
                action.build_action(committee.get_ledger_id(), get_signer)?,
            ),
            Self::Approve { id } => GovernanceEntry::Approve(id),
            Self::Withdraw { id } => GovernanceEntry::Withdraw(id),
        })
    }
}

pub async fn run_governance(mut arguments: Arguments) -> Result<()> {
    if let Some(path) = arguments.signed_output.take() {
        return offline::write_signed_entry(arguments, &path);
    }
    let mut connection = arguments.connection.open_connection()?;
    let request_lifetime = arguments.connection.credentials.extend_lifetime(ENTRY_LIFETIME);
    connection.config.request_lifetime = request_lifetime;
    connection.client = connection.create_client(connection.config.clone())?;
    let ledger_id = connection.get_consortium().get_ledger_id();
    let outcome = match arguments.command {
        Command::List { clients } => {
            return list_registry(&connection, clients.as_deref(), arguments.json).await;
        }
        Command::Submit { file } => {
            let (request, cancellation) = offline::read_signed_entry(&file, ledger_id)?;
            let entry = GovernanceEntry::decode(request.get_payload())?;
            let action = submission::find_action(&connection, &entry).await?;
            submission::submit_entry(&connection, &request, cancellation, action).await?
        }
        Command::Sign(command) => sign_and_submit(&connection, command).await?,
    };
    if arguments.json {
        return print_json(&outcome);
    }
    let mut lines = vec![format!("Recorded at position {}", outcome.position)];
    lines.extend(outcome.action.iter().flat_map(listing::format_action));
    lines.extend(outcome.proposal.map(|id| format!("Proposal {id}")));
    if let Some(GovernanceAction::ReplaceGovernanceKey { .. }) = outcome.action {
        lines.push(REPLACEMENT_ADVICE.into());
    }
    print_line(lines.join("\n"))
}

pub fn print_key_proof(arguments: &ProofArguments) -> Result<()> {
    let ledger_id = arguments.genesis.read_genesis()?.compute_ledger_id();
    let key = arguments.key_file.open_key()?;
    print_json(&json!(arguments.role.prove_possession(&key, &ledger_id, &arguments.member)?))
}

async fn sign_and_submit(
    connection: &Connection,
    command: SigningCommand,
) -> Result<submission::Outcome> {
    let (client, consortium) = (&connection.client, connection.get_consortium());
    check_governance_key(consortium, &connection.public_key)?;
    let signer = retry_read(connection, || client.find_member(connection.public_key)).await?;
    let signer = signer.context("--key is not the governance key of a member")?;
    if let SigningCommand::Member(MemberAction::ReplaceKey { key, encryption_key: Some(text) }) =
        &command
    {
        return key_replacement::replace_keys(connection, signer, &key.new_key, text).await;
    }
    let entry = command.build_entry(&consortium.get_committee(), || Ok(signer.clone()))?;
    let action = submission::find_action(connection, &entry).await?;
    if let GovernanceEntry::Approve(id) | GovernanceEntry::Withdraw(id) = entry
        && action.is_none()
    {
        bail!("no open proposal has the id {id}; it was executed or withdrawn, or has expired");
    }
    let request = client.sign_governance(&entry).await?;
    submission::submit_entry(connection, &request, None, action).await
}

async fn list_registry(
    connection: &Connection,
    clients_of: Option<&str>,
    is_json: bool,
) -> Result<()> {
    let view = retry_read(connection, || connection.client.get_registry(clients_of)).await?;
    if let Some(name) = clients_of {
        let is_member = view.members.iter().any(|member| member.validator.name == name);
        ensure!(is_member, "no member has the name {name:?}");
    }
    match is_json {
        true => listing::print_registry_json(&view),
        false => listing::print_registry(&view, &connection.get_consortium().get_committee()),
    }
}

/// Fails if the genesis file gives `key` another role.
fn check_governance_key(consortium: &Consortium, key: &PublicKey) -> Result<()> {
    let role = consortium.get_committee().get_genesis_registry().get_role(key);
    ensure!(matches!(role, None | Some(Role::Governance { .. })), "--key is not a governance key");
    Ok(())
}

/// Repeats `read` until the timeout, because validators do not answer for a moment at a change of
/// the validator set, and the error of a failed read may be a faulty validator's.
async fn retry_read<T, F: Future<Output = Result<T, Error>>>(
    connection: &Connection,
    read: impl Fn() -> F,
) -> Result<T> {
    let attempts = async {
        loop {
            match read().await {
                Err(
                    Error::Unavailable { .. }
                    | Error::InvalidResponse { .. }
                    | Error::FalseResponse { .. },
                ) => tokio::time::sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    };
    Ok(connection.wait_for_response(attempts).await??)
}
