//! QUIC with one unidirectional stream per message.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use quinn::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn::{ClientConfig, Endpoint, EndpointConfig, ServerConfig, TokioRuntime, TransportConfig};
use tokio::task::JoinSet;

use crate::datagram::bind_socket;
use crate::{Arrivals, Options};

#[derive(Clone)]
struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        4 << 20
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }
    fn initial_window(&self) -> u64 {
        self.window()
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

fn build_transport_config(options: &Options) -> Arc<TransportConfig> {
    let mut config = TransportConfig::default();
    config.max_concurrent_uni_streams(2048u32.into()).initial_mtu(1452);
    config.congestion_controller_factory(match options.congestion.as_str() {
        "bbr" => Arc::new(BbrConfig::default()),
        "cubic" => Arc::new(CubicConfig::default()),
        _ => Arc::new(FixedWindow),
    });
    Arc::new(config)
}

pub async fn run_sender(options: &Options) -> Result<()> {
    let socket = bind_socket(([0; 4], 0).into())?;
    let endpoint = Endpoint::new(EndpointConfig::default(), None, socket, Arc::new(TokioRuntime))?;
    let mut config = ClientConfig::with_root_certificates(options.build_roots()?)?;
    config.transport_config(build_transport_config(options));
    let mut handshakes = JoinSet::new();
    for _ in 0..options.link_count {
        handshakes.spawn(endpoint.connect_with(config.clone(), options.address, "receiver")?);
    }
    let connections = handshakes.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
    let send = |link: usize, _, message: Vec<u8>| {
        let connection = connections[link].clone();
        tokio::spawn(async move {
            let mut stream = connection.open_uni().await?;
            stream.write_chunk(message.into()).await?;
            anyhow::Ok(stream.finish()?)
        });
    };
    options.send_messages(send).await;
    Ok(())
}

pub async fn run_receiver(options: &Options, arrivals: Arrivals) -> Result<()> {
    let mut config =
        ServerConfig::with_single_cert(vec![options.read_certificate()?], options.read_key()?)?;
    config.transport_config(build_transport_config(options));
    let (socket, runtime) = (bind_socket(options.address)?, Arc::new(TokioRuntime));
    let endpoint = Endpoint::new(EndpointConfig::default(), Some(config), socket, runtime)?;
    while let Some(incoming) = endpoint.accept().await {
        let arrivals = arrivals.clone();
        tokio::spawn(async move {
            let connection = incoming.await?;
            while let Ok(mut stream) = connection.accept_uni().await {
                let arrivals = arrivals.clone();
                tokio::spawn(async move {
                    arrivals.record_message(&stream.read_to_end(1 << 20).await?);
                    anyhow::Ok(())
                });
            }
            anyhow::Ok(())
        });
    }
    Ok(())
}
