//! A transport without file descriptors. The limit applies to the process, so this is one test.

mod common;

use common::{Cluster, FIRST, SECOND};
use kiravale_network::Channel;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[tokio::test]
async fn a_transport_that_starts_without_file_descriptors_connects_later() {
    let cluster = Cluster::new(4);
    let mut first = cluster.start_node(FIRST);
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    // The runtime has one thread, so it polls the transport before this task.
    tokio::spawn(async {}).await.unwrap();
    setrlimit(Resource::Nofile, limit).unwrap();

    let _second = cluster.start_node(SECOND);
    first.wait_for_connections(Channel::ALL.len()).await;
}
