//! `kiravale genesis`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kiravale_types::governance::{AMBIGUOUS_NAME_RULE, list_ambiguous_names};
use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Genesis, Member};

use crate::descriptor::Descriptor;
use crate::output::{OutputFile, print_json, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The members' and auditors' files from `kiravale describe`, in any order
    #[arg(required = true)]
    descriptors: Vec<PathBuf>,
    /// The name of the ledger
    #[arg(long)]
    name: String,
    /// The bytes that one validator may add to one block
    #[arg(long, value_name = "BYTES", default_value_t = DEFAULT_LANE_QUOTA_BYTES)]
    lane_quota_bytes: u32,
    /// The genesis file to create
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
    /// Print the ledger id as JSON
    #[arg(long)]
    json: bool,
}

pub fn build_genesis_file(arguments: &Arguments) -> Result<()> {
    let mut parties = Descriptor::default();
    for path in &arguments.descriptors {
        let Descriptor { members, auditors } = parse_text_file(path, Descriptor::from_toml)?;
        parties.members.extend(members);
        parties.auditors.extend(auditors);
    }
    let genesis = assemble_genesis(arguments, parties)
        .with_context(|| format!("cannot build a genesis file from {:?}", arguments.descriptors))?;
    OutputFile::create(&arguments.output)?.write_content(genesis.to_json())?;
    let ledger_id = genesis.compute_ledger_id();
    if arguments.json {
        return print_json(&serde_json::json!({ "ledger_id": ledger_id }));
    }
    let (path, member_count) = (&arguments.output, genesis.members.len());
    print_line(format_args!("Wrote {path:?} with {member_count} members\nledger_id {ledger_id}"))
}

/// Parties are sorted by name, so every member derives the same ledger id from the same files.
fn assemble_genesis(arguments: &Arguments, mut parties: Descriptor) -> Result<Genesis> {
    parties.members.sort_by(|first, second| first.name.cmp(&second.name));
    parties.auditors.sort_by(|first, second| first.name.cmp(&second.name));
    parties.check_addresses()?;
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: arguments.name.clone(),
        lane_quota_bytes: arguments.lane_quota_bytes,
        members: parties.members.into_iter().map(Member::from).collect(),
        auditors: parties.auditors,
    };
    genesis.validate()?;
    // An existing ledger can have such names, so `validate` accepts them.
    let names = list_ambiguous_names(genesis.members.iter().map(|member| member.name.as_str()));
    ensure!(names.is_empty(), "the member names {names:?} are ambiguous: {AMBIGUOUS_NAME_RULE}");
    Ok(genesis)
}
