//! Rules F1 and F2, on a model of lanes and links in simulated time.

mod admission;
mod credit;
mod failover;
mod latency;
mod model;
mod predecessors;
mod set_change;
mod standby;
mod superseded_copies;
mod waiting_requests;
