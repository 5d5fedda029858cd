//! A validator's relation to the validator set (G4, G5).
//!
//! It votes if its key is in the newest known set and its ledger has reached that set. Otherwise it is a
//! *follower*: it has no core, and downloads certified blocks through the API of the validators. A read
//! replica is a follower with an auditor's key.
//!
//! | Event | Reaction |
//! |---|---|
//! | The ledger commits a seal that changes the set | It enters that set |
//! | A silent peer, or one that dials, proves a later set | It enters that set, once the ledger has the seal or the core lacks its data |
//! | A follower's ledger reaches a set that has its key | It starts a core |
//! | The registry awaits this validator's Match | If it could vote, it re-reads its ledger and submits the Match |
//! | The ledger reaches a set of a later protocol | It is a follower until it executes its staged binary |

mod damage_reporter;
mod follower;
pub mod governance_submitter;
mod ledger_match;
pub mod staging;
mod voting_preconditions;

use std::sync::Arc;
use std::time::Duration;

use kiravale_consensus::{Event, LinkEvent, Message, Phase};
use kiravale_types::{Committee, ValidatorIndex};
use tokio::time::sleep;

pub(crate) use self::follower::{Follower, ServingHeight, build_follower_status};
pub(crate) use self::ledger_match::submit_matches;
use crate::api::Api;
use crate::common::core_handle::CoreHandle;
use crate::peers::discovery::SetDiscovery;

/// How long a voting core may fetch the data of a proven seal. Dropping it costs its uncommitted batches.
const SEAL_FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a starting core. The answer to its first range request directly follows the proof.
const FIRST_RANGE_TIMEOUT: Duration = Duration::from_millis(200);
const STATUS_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Decides when the validator must change its set, its key or its role.
pub(crate) struct SetWatcher {
    /// It starts from the current set.
    pub discovery: SetDiscovery,
    pub api: Api,
    pub core: CoreHandle,
    /// The index of the validator, unless it is a follower.
    pub voting_index: Option<ValidatorIndex>,
    /// For a follower, whether it will vote once its ledger reaches `committee`.
    pub is_waiting_to_vote: bool,
}

impl SetWatcher {
    /// Returns, once a change is due, the newest known set.
    pub async fn wait_for_change(self) -> Arc<Committee> {
        // The core takes no message of a later set, so the peers in that set seem silent.
        let is_silent = |peer: ValidatorIndex| {
            let transport =
                self.api.get_context().transport.as_ref().filter(|_| self.voting_index.is_some());
            let member = self.discovery.committee.get_validators()[peer.as_usize()].id;
            self.core.get_status().peers.get(peer.as_usize()).is_none_or(|peer| !peer.is_alive)
                // A link that delivers nothing may be congested, and handshakes would add to that.
                && !transport.is_some_and(|it| it.is_control_idle(member))
        };
        let discovery = async {
            self.discovery.wait_for_change(is_silent).await;
            self.offer_seal().await;
        };
        tokio::select! {
            () = self.api.wait_for_next_set() => {}
            () = discovery => {}
            () = self.wait_for_follower_change(), if self.voting_index.is_none() => {}
        }
        self.discovery.get_newest_set()
    }

    /// G5: lets the core commit the seal. Its uncommitted blocks may be the only honest copies, and
    /// a follower would lack them. It returns only if the core lacks data to commit the seal.
    async fn offer_seal(&self) {
        let newest = self.discovery.get_newest_set();
        let changes = newest.get_changes_after(self.discovery.committee.get_number());
        let Some((own_index, seal)) = self.voting_index.zip(changes.first()) else { return };
        let committee = &self.discovery.committee;
        let key = committee.get_validators()[own_index.as_usize()].validator.public_key;
        while self.core.get_status().missing_height < Some(seal.head.header.height) {
            self.core.push_event(Event::Link(
                key,
                LinkEvent::Message(committee.get_number(), Message::Head(seal.head.clone())),
            ));
            sleep(STATUS_CHECK_INTERVAL).await;
        }
        // A retired key has no link over which the data could arrive.
        if changes.len() == 1 && newest.find_validator(&key).is_some() {
            let is_voting = self.core.get_status().phase == Phase::Voting;
            sleep(if is_voting { SEAL_FETCH_TIMEOUT } else { FIRST_RANGE_TIMEOUT }).await;
        }
    }

    /// Returns once the follower may vote, or one of its calls has revealed a later set.
    async fn wait_for_follower_change(&self) {
        let set_number = self.discovery.committee.get_number();
        let has_reached_set = || self.api.get_chain_state().registry.get_set_number() >= set_number;
        while self.discovery.get_newest_set().get_number() == set_number
            && !(self.is_waiting_to_vote && has_reached_set())
        {
            sleep(STATUS_CHECK_INTERVAL).await;
        }
    }
}
