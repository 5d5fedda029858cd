//! The server and the SDK together, over TLS on loopback, with a fake consensus core.

mod authentication;
mod challenges;
mod client_connections;
mod cluster;
mod credentials;
mod drain;
mod evidence;
mod failover;
mod faulty_reads;
mod flow_control;
mod governance;
mod http;
mod limits;
mod lying_server;
mod ordering;
mod outdated_ledger;
mod pipeline_programs;
mod pipelines;
mod reads;
mod reassignments;
mod receipts;
mod shared_connections;
mod streams;
mod submission;
mod throughput;
mod timeline;
