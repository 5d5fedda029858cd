//! `kiravale describe`.

use std::path::PathBuf;

use anyhow::Result;
use kiravale_types::Auditor;
use kiravale_types::governance::ProvenKey;
use kiravale_types::key_file::read_key_file;

use super::read_public_key;
use crate::descriptor::{Descriptor, MemberDescriptor};
use crate::output::print_line;

const KEY_HELP: &str =
    "A KEY is a private or public key file in PEM format, or 64 hexadecimal digits.";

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
        governance_key: String,
        /// Where other validators reach the validator
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: String,
        /// Where clients reach the validator
        #[arg(long, value_name = "HOST:PORT")]
        api_address: String,
        /// The key of a member system. Repeat it for several
        #[arg(long, value_name = "KEY")]
        client_key: Vec<String>,
    },
    /// Print an auditor's descriptor
    #[command(after_help = KEY_HELP)]
    Auditor {
        /// The auditor's name
        name: String,
        /// Its key
        #[arg(long, value_name = "KEY")]
        key: String,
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
            let private_key = read_key_file(governance_key.as_ref()).ok();
            descriptor.members.push(MemberDescriptor {
                governance_proof: private_key
                    .map(|key| ProvenKey::prove_descriptor_possession(&key, &name).proof),
                name,
                governance_key: read_public_key(&governance_key)?,
                public_key: validator_key.get_public_key(),
                vrf_key: validator_key.get_vrf_public_key(),
                peer_address,
                api_address,
                clients: client_key
                    .iter()
                    .map(|key| read_public_key(key))
                    .collect::<Result<_>>()?,
            });
        }
        Arguments::Auditor { name, key } => {
            descriptor.auditors.push(Auditor { name, public_key: read_public_key(&key)? });
        }
    }
    descriptor.check_addresses()?;
    print_line(toml::to_string(&descriptor)?.trim_end())
}
