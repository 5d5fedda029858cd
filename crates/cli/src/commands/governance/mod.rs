//! `kiravale governance`.

mod actions;
mod listing;
mod offline;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use kiravale_client::{ClientConfig, Error};
use kiravale_types::governance::{
    GovernanceAction, GovernanceEntry, Proposal, RegistryView,
};
use kiravale_types::key_file::read_key_file;
use kiravale_types::{Digest, Position, Request};
use serde_json::json;

use self::actions::{KeyRole, MemberAction, QuorumAction};
pub(super) use self::listing::describe_governance;
use super::GenesisArgument;
use super::connection::{Connection, ConnectionArguments};
use crate::output::{print_json, print_line};

/// Bounds the time in which a faulty validator can replay an entry that was rejected.
const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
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
    /// The private key file to register
    key_file: PathBuf,
    /// The member that will register it
    #[arg(long, value_name = "NAME")]
    member: String,
    /// What the key will be: `client` for register-client, or `governance` for replace-key
    #[arg(long, value_enum, default_value = "client")]
    role: KeyRole,
    #[command(flatten)]
    genesis: GenesisArgument,
}

/// A recorded governance entry.
#[derive(serde::Serialize)]
struct Outcome {
    position: Position,
    /// `None` if an approval is submitted again after its proposal has closed.
    #[serde(flatten)]
    action: Option<GovernanceAction>,
    /// The id of the proposal, unless the member acted alone.
    proposal: Option<Digest>,
}

impl SigningCommand {
    fn build_entry(
        self,
        ledger_id: &Digest,
        get_signer: impl Fn() -> Result<String>,
    ) -> Result<GovernanceEntry> {
        Ok(match self {
            Self::Propose(action) => GovernanceEntry::Propose(action.build_action()?),
            Self::Member(action) => {
                GovernanceEntry::Propose(action.build_action(ledger_id, get_signer)?)
            }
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
    let config = ClientConfig { request_lifetime, ..connection.config.clone() };
    connection.client = connection.create_client(config)?;
    let clients_of = match &arguments.command {
        Command::List { clients } => clients.as_deref(),
        _ => None,
    };
    let view = connection.wait_for_response(fetch_registry(&connection, clients_of)).await??;
    let ledger_id = connection.get_consortium().get_ledger_id();
    let request = match arguments.command {
        Command::List { clients: Some(name) }
            if view.members.iter().all(|member| member.validator.name != name) =>
        {
            bail!("no member has the name {name:?}")
        }
        Command::List { .. } if arguments.json => return listing::print_registry_json(&view),
        Command::List { .. } => {
            return listing::print_registry(&view, &connection.get_consortium().get_committee());
        }
        Command::Submit { file } => offline::read_signed_entry(&file, ledger_id)?,
        Command::Sign(command) => {
            let entry = command.build_entry(ledger_id, || {
                let signer =
                    view.members.iter().find(|it| it.governance_key == connection.public_key);
                Ok(signer
                    .context("--key is not the governance key of a member")?
                    .validator
                    .name
                    .clone())
            })?;
            if let GovernanceEntry::Approve(id) | GovernanceEntry::Withdraw(id) = entry
                && find_action(&view, id).is_none()
            {
                bail!(
                    "no open proposal has the id {id}; it was executed or withdrawn, or has expired"
                );
            }
            connection.client.sign_governance(&entry).await?
        }
    };
    let outcome = submit_entry(&connection, &view, &request).await?;
    if arguments.json {
        return print_json(&outcome);
    }
    let mut lines = vec![format!("Recorded at position {}", outcome.position)];
    lines.extend(outcome.action.iter().flat_map(listing::format_action));
    lines.extend(outcome.proposal.map(|id| format!("Proposal {id}")));
    print_line(lines.join("\n"))
}

pub fn print_key_proof(arguments: &ProofArguments) -> Result<()> {
    let ledger_id = arguments.genesis.read_genesis()?.compute_ledger_id();
    let key = read_key_file(&arguments.key_file)?;
    print_json(&json!(arguments.role.prove_possession(&key, &ledger_id, &arguments.member)))
}

/// It retries, because validators do not answer for a moment at a change of the validator set.
async fn fetch_registry(connection: &Connection, clients_of: Option<&str>) -> Result<RegistryView> {
    loop {
        match connection.client.get_registry(clients_of).await {
            Err(Error::Unavailable { .. }) => tokio::time::sleep(RETRY_DELAY).await,
            result => return Ok(result?),
        }
    }
}

fn find_action(view: &RegistryView, id: Digest) -> Option<GovernanceAction> {
    Some(view.proposals.iter().find(|proposal| proposal.get_id() == id)?.action.clone())
}

/// `view` is the registry before the submission.
async fn submit_entry(
    connection: &Connection,
    view: &RegistryView,
    request: &Request,
) -> Result<Outcome> {
    let client = &connection.client;
    // The entry may revoke the key that makes these calls.
    let signer = connection.wait_for_response(client.find_member(request.get_client())).await??;
    let outcome = connection.wait_for_response(client.submit_signed_governance(request)).await;
    let hint = "the outcome is unknown; `kiravale governance list` shows the registry";
    let position = outcome.context(hint)??.entry.position;
    let (action, proposal) = match GovernanceEntry::decode(request.get_payload())? {
        GovernanceEntry::Propose(action) => {
            let id = Proposal::compute_id(position, &action);
            let is_own = signer.is_some() && action.get_self_governing_member() == signer.as_ref();
            let is_proposal = if is_own
                && matches!(action, GovernanceAction::ChangeAddresses { .. })
            {
                let view = connection.wait_for_response(fetch_registry(connection, None)).await??;
                find_action(&view, id).is_some()
            } else {
                !is_own
            };
            (Some(action), is_proposal.then_some(id))
        }
        GovernanceEntry::Approve(id) | GovernanceEntry::Withdraw(id) => {
            (find_action(view, id), Some(id))
        }
        GovernanceEntry::Match { .. } | GovernanceEntry::Damage { .. } => (None, None),
    };
    Ok(Outcome { position, action, proposal })
}
