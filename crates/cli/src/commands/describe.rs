//! `kiravale describe`.

use std::path::PathBuf;

use anyhow::Result;
use kiravale_keys::KeySource;
use kiravale_types::key_file::read_key_file;
use kiravale_types::{Auditor, Digest};

use super::governance::KeyRole;
use crate::descriptor::{Descriptor, MemberDescriptor};
use crate::output::print_line;

const KEY_HELP: &str =
    "A KEY is a private or public key file in PEM format, a PKCS#11 URI, or 64 hexadecimal digits.";

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Print a member's descriptor
    #[command(after_help = KEY_HELP)]
    Member {
        /// The member's name
        name: String,
        /// The validator's private key file
        #[arg(long, value_name = "FILE")]
        validator_key: PathBuf,
        /// The key that signs the member's governance entries
        #[arg(long, value_name = "KEY")]
        governance_key: KeySource,
        /// Where other validators reach the validator
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: String,
        /// Where clients reach the validator
        #[arg(long, value_name = "HOST:PORT")]
        api_address: String,
        /// The key of a member system. Repeat it for several
        #[arg(long, value_name = "KEY")]
        client_key: Vec<KeySource>,
    },
    /// Print an auditor's descriptor
    #[command(after_help = KEY_HELP)]
    Auditor {
        /// The auditor's name
        name: String,
        /// Its key
        #[arg(long, value_name = "KEY")]
        key: KeySource,
    },
}

pub fn print_descriptor(arguments: Arguments) -> Result<()> {
    let mut descriptor = Descriptor::default();
    match arguments {
        Arguments::Member {
            name,
            validator_key,
            governance_key,
            peer_address,
            api_address,
            client_key,
        } => {
            let validator_key = read_key_file(&validator_key)?;
            let (governance_key, governance_proof) = match governance_key.read_public_key()? {
                Some(public_key) => (public_key, None),
                None => {
                    // A descriptor precedes the genesis file, so its proof names no ledger.
                    let key = governance_key.open_key()?;
                    let key = KeyRole::Governance.prove_possession(&key, &Digest::ZERO, &name)?;
                    (key.public_key, Some(key.proof))
                }
            };
            descriptor.members.push(MemberDescriptor {
                governance_proof,
                name,
                governance_key,
                public_key: validator_key.get_public_key(),
                vrf_key: validator_key.get_vrf_public_key(),
                peer_address,
                api_address,
                clients: client_key
                    .iter()
                    .map(KeySource::resolve_public_key)
                    .collect::<Result<_>>()?,
            });
        }
        Arguments::Auditor { name, key } => {
            descriptor.auditors.push(Auditor { name, public_key: key.resolve_public_key()? });
        }
    }
    descriptor.check_addresses()?;
    print_line(toml::to_string(&descriptor)?.trim_end())
}
