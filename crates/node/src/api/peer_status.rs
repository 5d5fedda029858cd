//! Asks the nearest peers for their latency, so that this validator knows whether it is the slow one (F2).

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_client::Client;
use tokio::time::timeout;

use super::Api;

/// The queries to a hung peer end before the next one starts.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

impl Api {
    /// Makes the status queries of admission with `client`. It never returns.
    pub async fn query_peer_statuses(self, client: Client) {
        let flow_control = &self.0.flow_control;
        // They stay open, because a validator that lacks processors is slow to shake hands.
        let mut connections = BTreeMap::new();
        let mut queries = FuturesUnordered::new();
        loop {
            tokio::select! {
                peers = flow_control.wait_for_peer_queries() => for peer in peers.iter() {
                    let connection = connections.entry(peer).or_insert_with(|| client.select_validator(peer));
                    let connection = connection.clone();
                    queries.push(async move {
                        (peer, timeout(QUERY_TIMEOUT, connection.get_status_report()).await)
                    });
                },
                Some((peer, result)) = queries.next() => match result {
                    Ok(Ok(report)) => flow_control.handle_peer_status(peer, report),
                    _ => drop(connections.remove(&peer)),
                },
            }
        }
    }
}
