//! Derives the links of a validator from its keys, its validator set and the pending validators.
//!
//! A link joins one key of this validator to one key of a peer, and exists while both keys do. So a
//! change of the set affects only the links of the keys that it adds or retires, and a validator that
//! rotates its key has two links to each peer until the seal.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32};

use kiravale_types::{Committee, MemberId, PublicKey, SecretKey, ValidatorIndex};
use rustls::ServerConfig;
use tokio::sync::watch;

use super::bulk_keepalive::BulkKeepalive;
use super::handshake::OpenChannel;
use super::mailbox::Mailbox;
use super::send_queue::SendQueue;
use super::{Channel, Peer};
use crate::tls::{Identity, format_key_name};

/// A validator's relation to its current validator set.
#[derive(Debug, Clone)]
pub struct Membership {
    /// The set whose keys speak for their members.
    pub committee: Arc<Committee>,
    /// The key under which frames are sent. It has no links unless it is in `committee` or pending.
    pub key: SecretKey,
    /// Without it the control and lane channels are in standby: connected, but carrying no frames.
    pub is_voter: bool,
}

/// A key that may enter the next set, and that no set has had: a candidate's, or a member's next key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PendingValidator {
    /// The name of its member.
    pub name: String,
    /// Its key.
    pub key: PublicKey,
    /// Whether a quorum has approved it. Until then its links connect, but their frames wait unread.
    pub is_approved: bool,
    /// Its `host:port`, unless that is the one of its member in the current set.
    pub address: Option<String>,
}

/// The inputs of a [`LinkTable`].
pub(super) struct Directory {
    pub membership: Membership,
    pub vote_change_count: u64,
    pub pending_validators: Vec<PendingValidator>,
    pub next_key: Option<SecretKey>,
    pub address_overrides: BTreeMap<MemberId, String>,
}

/// The links that one state of the [`Directory`] defines.
pub(super) struct LinkTable {
    pub committee: Arc<Committee>,
    /// By own key and peer key.
    pub links: HashMap<(PublicKey, PublicKey), Arc<PeerLink>>,
    /// The links that carry outgoing frames, by index in `committee`.
    current_links: Vec<Option<Arc<PeerLink>>>,
    /// For each own key that has links, the current one first.
    link_servers: Vec<(PublicKey, Arc<ServerConfig>)>,
    pub exchange_server_config: Arc<ServerConfig>,
}

/// The channels between one own key and one key of a peer.
pub(super) struct PeerLink {
    pub identity: Identity,
    pub peer_key: PublicKey,
    pub role: watch::Sender<LinkRole>,
    /// By channel.
    pub queues: [SendQueue; Channel::ALL.len()],
    /// By channel, the connection that the listener has authenticated.
    pub accepted_connections: [Mailbox<OpenChannel>; Channel::ALL.len()],
    /// The keepalive intervals that have ended since the last control frame.
    pub control_idle_count: AtomicU32,
    pub bulk_keepalive: BulkKeepalive,
    /// By channel, whether new chunks travel as datagrams.
    pub uses_datagrams: [AtomicBool; Channel::ALL.len()],
}

/// What the [`Directory`] currently says about a link.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct LinkRole {
    /// For a new member, the id that it gets if all pending validators join together.
    pub member: MemberId,
    pub address: String,
    pub is_dialer: bool,
    pub is_voter: bool,
    /// How often `is_voter` has changed, so that a task notices a standby between two of its polls.
    pub vote_change_count: u64,
    pub is_peer_key_approved: bool,
    is_own_key_current: bool,
    is_peer_key_current: bool,
    /// One of the keys has left the directory. This is final.
    pub is_closed: bool,
}

/// A key of the directory.
struct Entry<'a> {
    key: PublicKey,
    member: MemberId,
    address: &'a str,
    /// `None` for a pending key.
    index: Option<ValidatorIndex>,
    is_approved: bool,
}

impl Directory {
    /// Builds the table, with those links of `previous` whose keys remain, and closes the others.
    pub fn build_table(&self, previous: Option<&LinkTable>) -> LinkTable {
        let Membership { committee, key, is_voter } = &self.membership;
        let (entries, current_identity) = (self.list_entries(), Identity::new(key));
        let (mut links, mut current_links) = (HashMap::new(), vec![None; committee.get_size()]);
        let mut link_servers = Vec::new();
        let next_key =
            self.next_key.iter().filter(|it| it.get_public_key() != key.get_public_key());
        let next_identity = next_key.map(|next_key| (Identity::new(next_key), false));
        for (identity, is_own_key_current) in
            std::iter::once((current_identity.clone(), true)).chain(next_identity)
        {
            let own_key = identity.get_public_key();
            let Some(own) = entries.iter().find(|entry| entry.key == own_key) else { continue };
            for peer in entries.iter().filter(|peer| peer.member != own.member) {
                let address = self.address_overrides.get(&peer.member);
                let role = LinkRole {
                    member: peer.member,
                    address: address.map_or(peer.address, String::as_str).to_owned(),
                    is_dialer: own.member < peer.member,
                    is_voter: *is_voter,
                    vote_change_count: self.vote_change_count,
                    is_peer_key_approved: peer.is_approved,
                    is_own_key_current,
                    is_peer_key_current: peer.index.is_some(),
                    is_closed: false,
                };
                let link = match previous.and_then(|table| table.links.get(&(own_key, peer.key))) {
                    Some(link) => {
                        link.role.send_if_modified(|it| std::mem::replace(it, role) != *it);
                        link.clone()
                    }
                    None => Arc::new(PeerLink::new(identity.clone(), peer.key, role)),
                };
                if let Some(index) = peer.index.filter(|_| is_own_key_current) {
                    current_links[index.as_usize()] = Some(link.clone());
                }
                links.insert((own_key, peer.key), link);
            }
            link_servers.push((own_key, identity.build_peer_server_config()));
        }
        for (keys, link) in previous.iter().flat_map(|table| &table.links) {
            if !links.contains_key(keys) {
                link.role.send_modify(|role| role.is_closed = true);
            }
        }
        LinkTable {
            committee: committee.clone(),
            links,
            current_links,
            link_servers,
            exchange_server_config: current_identity.build_set_exchange_server_config(),
        }
    }

    fn list_entries(&self) -> Vec<Entry<'_>> {
        let committee = &self.membership.committee;
        let members = committee.iter_validators().zip(committee.get_validators());
        let mut entries: Vec<_> = members
            .map(|(index, member)| Entry {
                key: member.validator.public_key,
                member: member.id,
                address: &member.validator.peer_address,
                index: Some(index),
                is_approved: true,
            })
            .collect();
        let mut new_ids = (committee.get_member_id_count() as u16..u16::MAX).map(MemberId);
        // The list may be older than the set, which may have seated or even retired its keys.
        let is_unused = |it: &&PendingValidator| committee.find_member(&it.key).is_none();
        for pending in self.pending_validators.iter().filter(is_unused) {
            let member = committee.find_member_id(&pending.name).or_else(|| new_ids.next());
            let index = member.and_then(|member| committee.find_member_index(member));
            let current_address = index.map(|index| entries[index.as_usize()].address);
            if let Some((member, address)) =
                member.zip(pending.address.as_deref().or(current_address))
            {
                entries.push(Entry {
                    key: pending.key,
                    member,
                    address,
                    index: None,
                    is_approved: pending.is_approved,
                });
            }
        }
        entries
    }
}

impl LinkTable {
    /// Returns the own key that a dialer's `server_name` asks for, or else the first one.
    pub fn find_link_server(
        &self,
        server_name: Option<&str>,
    ) -> Option<&(PublicKey, Arc<ServerConfig>)> {
        let mut servers = self.link_servers.iter();
        let named = servers.find(|(key, _)| server_name == Some(&format_key_name(key)));
        named.or(self.link_servers.first())
    }

    /// Returns the link that carries frames to the validator with `index`.
    pub fn find_current_link(&self, index: ValidatorIndex) -> Option<&Arc<PeerLink>> {
        self.current_links.get(index.as_usize())?.as_ref()
    }

    /// Returns the link that carries frames to `member`.
    pub fn find_member_link(&self, member: MemberId) -> Option<&Arc<PeerLink>> {
        self.find_current_link(self.committee.find_member_index(member)?)
    }
}

impl PeerLink {
    fn new(identity: Identity, peer_key: PublicKey, role: LinkRole) -> Self {
        Self {
            identity,
            peer_key,
            role: watch::Sender::new(role),
            queues: Channel::ALL.map(SendQueue::new),
            accepted_connections: Default::default(),
            control_idle_count: AtomicU32::new(u32::MAX / 2),
            bulk_keepalive: BulkKeepalive::default(),
            uses_datagrams: Default::default(),
        }
    }

    pub fn get_queue(&self, channel: Channel) -> &SendQueue {
        &self.queues[channel as usize]
    }

    pub fn get_member(&self) -> MemberId {
        self.role.borrow().member
    }

    /// Returns the sender of the frames that arrive on `channel` now, unless they are discarded.
    pub fn find_sender(&self, channel: Channel) -> Option<Peer> {
        let role = self.role.borrow();
        let member = role.is_peer_key_current.then_some(role.member);
        role.is_receiving(channel).then_some(Peer { key: self.peer_key, member })
    }

    /// Returns the peer, if this link carries the outgoing frames of `channel`. The handler learns
    /// only of such a link's connections.
    pub fn find_recipient(&self, channel: Channel) -> Option<Peer> {
        let role = self.role.borrow();
        let peer = Peer { key: self.peer_key, member: Some(role.member) };
        (role.is_current() && role.is_receiving(channel)).then_some(peer)
    }
}

impl LinkRole {
    /// Returns whether both keys are in the current set.
    pub fn is_current(&self) -> bool {
        self.is_own_key_current && self.is_peer_key_current
    }

    fn is_receiving(&self, channel: Channel) -> bool {
        !self.is_closed && (self.is_voter || channel == Channel::Bulk)
    }
}
