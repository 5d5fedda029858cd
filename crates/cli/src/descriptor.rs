//! The TOML files in which members and auditors publish their keys and addresses.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use kiravale_types::{
    Addresses, Auditor, Member, PublicKey, Signature, ValidatorDescriptor, VrfPublicKey,
};
use serde::{Deserialize, Serialize};

/// One party's descriptor, or several concatenated.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<MemberDescriptor>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub auditors: Vec<Auditor>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberDescriptor {
    pub name: String,
    pub governance_key: PublicKey,
    /// The proof of possession of `governance_key`. Only an addition needs it.
    pub governance_proof: Option<Signature>,
    pub public_key: PublicKey,
    pub vrf_key: VrfPublicKey,
    pub peer_address: String,
    pub api_address: String,
    #[serde(default)]
    pub clients: Vec<PublicKey>,
}

impl Descriptor {
    pub fn from_toml(text: &str) -> Result<Self> {
        let descriptor: Self = toml::from_str(text)?;
        descriptor.check_addresses()?;
        Ok(descriptor)
    }

    /// Checks that each address is well formed and occurs once.
    pub fn check_addresses(&self) -> Result<()> {
        let mut addresses = HashSet::new();
        for MemberDescriptor { name, peer_address, api_address, .. } in &self.members {
            for (key, address) in [("peer_address", peer_address), ("api_address", api_address)] {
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
}

impl From<MemberDescriptor> for Member {
    fn from(member: MemberDescriptor) -> Self {
        let MemberDescriptor { public_key, vrf_key, peer_address, api_address, .. } = member;
        Self {
            name: member.name,
            governance_key: member.governance_key,
            validator: ValidatorDescriptor { public_key, vrf_key, peer_address, api_address },
            clients: member.clients,
        }
    }
}
