//! Which connections the SDK opens.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use kiravale_client::{Client, ClientConfig, Connector, TcpConnector, Transport};
use kiravale_types::ValidatorIndex;
use parking_lot::Mutex;
use tokio::io::{copy, copy_bidirectional, duplex, sink};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

use super::cluster::{Cluster, build_config, wait_for};

/// Relays each connection in a task that ends when the client closes it.
#[derive(Default)]
struct Gateway {
    relays: Mutex<Vec<JoinHandle<()>>>,
    /// Makes the open connections discard their data.
    state_loss: Arc<Notify>,
}

impl Connector for Gateway {
    fn connect<'a>(
        &'a self,
        validator: ValidatorIndex,
        address: &'a str,
    ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
        Box::pin(async move {
            let mut socket = TcpConnector.connect(validator, address).await?;
            let (transport, mut client_side) = duplex(1 << 16);
            let state_loss = self.state_loss.clone().notified_owned();
            self.relays.lock().push(tokio::spawn(async move {
                tokio::select! {
                    _ = copy_bidirectional(&mut client_side, &mut socket) => {}
                    () = state_loss => drop(copy(&mut client_side, &mut sink()).await),
                }
            }));
            Ok(Box::new(transport) as Box<dyn Transport>)
        })
    }
}

fn create_client(cluster: &Cluster, config: ClientConfig) -> (Client, Arc<Gateway>) {
    let gateway = Arc::new(Gateway::default());
    let config = ClientConfig { connector: gateway.clone(), ..config };
    (cluster.create_configured_client(&cluster.fixture.client_keys[0], config), gateway)
}

#[tokio::test]
async fn clones_with_other_homes_share_one_connection_per_validator() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { response_timeout: Duration::from_secs(60), ..build_config() };
    let (client, gateway) = create_client(&cluster, config);
    let homes = (0..16).map(|index| Some(ValidatorIndex(index % 4)));
    for clone in &Vec::from_iter(homes.map(|home| client.clone_with_home(home).unwrap())) {
        cluster.submit_records(clone, 1).await;
    }
    assert_eq!(gateway.relays.lock().len(), 4);
}

#[tokio::test]
async fn client_whose_connections_are_all_dead_commits_before_their_keepalive_timeout() {
    let cluster = Cluster::start().await;
    let (client, gateway) = create_client(&cluster, ClientConfig::default());
    wait_for(client.connect()).await.unwrap();
    let validators = [0, 1, 2, 3].map(|index| client.select_validator(ValidatorIndex(index)));
    wait_for(try_join_all(validators.iter().map(|it| it.get_head()))).await.unwrap();
    gateway.state_loss.notify_waiters();
    cluster.submit_records(&client, 1).await;
    assert!(!gateway.relays.lock()[0].is_finished(), "the home connection has timed out");
}
