//! `kiravale governance`.

mod actions;
mod listing;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use kiravale_client::{ClientConfig, Error};
use kiravale_types::governance::{
    GovernanceAction, GovernanceEntry, Proposal, ProvenKey, RegistryView,
};
use kiravale_types::key_file::read_key_file;
use kiravale_types::{Digest, Position};
use serde_json::json;

use self::actions::{MemberAction, QuorumAction};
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
    #[command(flatten)]
    genesis: GenesisArgument,
}

/// A recorded governance entry.
#[derive(serde::Serialize)]
struct Outcome {
    position: Position,
    #[serde(flatten)]
    action: GovernanceAction,
    /// The id of the proposal, unless the member acted alone.
    proposal: Option<Digest>,
}

pub async fn run_governance(arguments: Arguments) -> Result<()> {
    let mut connection = arguments.connection.open_connection()?;
    let config = ClientConfig { request_lifetime: ENTRY_LIFETIME, ..connection.config.clone() };
    connection.client = connection.create_client(config)?;
    let clients_of = match &arguments.command {
        Command::List { clients } => clients.as_deref(),
        _ => None,
    };
    let view = connection.wait_for_response(fetch_registry(&connection, clients_of)).await??;
    let outcome = match arguments.command {
        Command::List { clients: Some(name) }
            if view.members.iter().all(|member| member.validator.name != name) =>
        {
            bail!("no member has the name {name:?}")
        }
        Command::List { .. } if arguments.json => return listing::print_registry_json(&view),
        Command::List { .. } => {
            return listing::print_registry(&view, &connection.get_consortium().get_committee());
        }
        Command::Propose(action) => propose_action(&connection, action.build_action()?).await?,
        Command::Member(action) => {
            let mut members = view.members.iter();
            let signer = members.find(|member| member.governance_key == connection.public_key);
            let signer = signer.context("--key is not the governance key of a member")?;
            let ledger_id = connection.get_consortium().get_ledger_id();
            let action = action.build_action(ledger_id, &signer.validator.name)?;
            let is_own = action.get_self_governing_member() == Some(&signer.validator.name);
            let is_final = is_own && !matches!(action, GovernanceAction::ChangeAddresses { .. });
            let outcome = propose_action(&connection, action).await?;
            let proposal = match outcome.proposal.filter(|_| !is_final) {
                Some(id) if is_own => find_open_proposal(&connection, id).await?,
                proposal => proposal,
            };
            Outcome { proposal, ..outcome }
        }
        Command::Approve { id } => {
            answer_proposal(&connection, &view, id, GovernanceEntry::Approve).await?
        }
        Command::Withdraw { id } => {
            answer_proposal(&connection, &view, id, GovernanceEntry::Withdraw).await?
        }
    };
    if arguments.json {
        return print_json(&outcome);
    }
    let mut lines = vec![format!("Recorded at position {}", outcome.position)];
    lines.extend(listing::format_action(&outcome.action));
    lines.extend(outcome.proposal.map(|id| format!("Proposal {id}")));
    print_line(lines.join("\n"))
}

pub fn print_key_proof(arguments: &ProofArguments) -> Result<()> {
    let ledger_id = arguments.genesis.read_genesis()?.compute_ledger_id();
    let key = read_key_file(&arguments.key_file)?;
    print_json(&json!(ProvenKey::prove_possession(&key, &ledger_id, &arguments.member)))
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

async fn find_open_proposal(connection: &Connection, id: Digest) -> Result<Option<Digest>> {
    let view = connection.wait_for_response(fetch_registry(connection, None)).await??;
    Ok(view.proposals.iter().map(Proposal::get_id).find(|open_id| *open_id == id))
}

async fn propose_action(connection: &Connection, action: GovernanceAction) -> Result<Outcome> {
    let position = submit_entry(connection, GovernanceEntry::Propose(action.clone())).await?;
    Ok(Outcome { position, proposal: Some(Proposal::compute_id(position, &action)), action })
}

async fn answer_proposal(
    connection: &Connection,
    view: &RegistryView,
    id: Digest,
    build_entry: fn(Digest) -> GovernanceEntry,
) -> Result<Outcome> {
    let Some(proposal) = view.proposals.iter().find(|proposal| proposal.get_id() == id) else {
        bail!("no open proposal has the id {id}; it was executed or withdrawn, or has expired");
    };
    let position = submit_entry(connection, build_entry(id)).await?;
    Ok(Outcome { position, action: proposal.action.clone(), proposal: Some(id) })
}

async fn submit_entry(connection: &Connection, entry: GovernanceEntry) -> Result<Position> {
    let outcome = connection.wait_for_response(connection.client.submit_governance(&entry)).await;
    let hint = "the outcome is unknown; `kiravale governance list` shows the registry";
    Ok(outcome.context(hint)??.entry.position)
}
