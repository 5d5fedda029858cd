//! `kiravale genesis`.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{
    Addresses, Auditor, Genesis, Member, PublicKey, ValidatorDescriptor, VrfPublicKey,
};
use serde::Deserialize;

use crate::output::{OutputFile, print_json, print_line};

#[derive(clap::Args)]
pub struct Arguments {
    /// The TOML file with the members' public keys and addresses (docs/cli.md)
    description: PathBuf,
    /// The genesis file to create
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
    /// Print the ledger id as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    name: String,
    lane_quota_bytes: Option<u32>,
    members: Vec<MemberDescription>,
    #[serde(default)]
    auditors: Vec<Auditor>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberDescription {
    name: String,
    governance_key: PublicKey,
    public_key: PublicKey,
    vrf_key: VrfPublicKey,
    peer_address: String,
    api_address: String,
    #[serde(default)]
    clients: Vec<PublicKey>,
}

pub fn build_genesis_file(arguments: &Arguments) -> Result<()> {
    let genesis = parse_text_file(&arguments.description, parse_description)?;
    OutputFile::create(&arguments.output)?.write_content(genesis.to_json())?;
    let ledger_id = genesis.compute_ledger_id();
    if arguments.json {
        return print_json(&serde_json::json!({ "ledger_id": ledger_id }));
    }
    let (path, member_count) = (&arguments.output, genesis.members.len());
    print_line(format_args!("Wrote {path:?} with {member_count} members\nledger_id {ledger_id}"))
}

fn parse_description(text: &str) -> Result<Genesis> {
    let description: Description = toml::from_str(text)?;
    let members = description.members.into_iter().map(|member| {
        let MemberDescription {
            name,
            governance_key,
            public_key,
            vrf_key,
            peer_address,
            api_address,
            clients,
        } = member;
        let validator = ValidatorDescriptor { public_key, vrf_key, peer_address, api_address };
        Member { name, governance_key, validator, clients }
    });
    let genesis = Genesis {
        version: Genesis::VERSION,
        name: description.name,
        lane_quota_bytes: description.lane_quota_bytes.unwrap_or(DEFAULT_LANE_QUOTA_BYTES),
        members: members.collect(),
        auditors: description.auditors,
    };
    genesis.validate()?;
    check_addresses(&genesis.members)?;
    Ok(genesis)
}

fn check_addresses(members: &[Member]) -> Result<()> {
    let mut addresses = HashSet::new();
    for Member { name, validator, .. } in members {
        for (key, address) in
            [("peer_address", &validator.peer_address), ("api_address", &validator.api_address)]
        {
            let (host, port) = Addresses::parse_address(address).with_context(|| {
                format!(
                    "{key} of member {name:?} is {address:?}, expected HOST:PORT or [IPV6]:PORT"
                )
            })?;
            let is_unique = addresses.insert((host.to_ascii_lowercase(), port));
            ensure!(is_unique, "{key} {address:?} of member {name:?} is used twice");
        }
    }
    Ok(())
}
