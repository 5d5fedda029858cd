//! TLS over TCP, with optional striping and duplication across connections.

use std::sync::Arc;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Arrivals, Options};

pub async fn run_sender(options: &Options) -> Result<()> {
    let config = rustls::ClientConfig::builder().with_root_certificates(options.build_roots()?);
    let connector = TlsConnector::from(Arc::new(config.with_no_client_auth()));
    let mut handshakes = JoinSet::new();
    for _ in 0..options.link_count * options.stripe_count {
        let socket = TcpSocket::new_v4()?;
        socket2::SockRef::from(&socket).set_tcp_congestion(options.congestion.as_bytes())?;
        socket.set_nodelay(true)?;
        let (connector, address) = (connector.clone(), options.address);
        handshakes.spawn(async move {
            anyhow::Ok(connector.connect("receiver".try_into()?, socket.connect(address).await?).await?)
        });
    }
    let mut queues = Vec::new();
    for stream in handshakes.join_all().await {
        let (mut stream, (sender, mut receiver)) = (stream?, mpsc::unbounded_channel::<Vec<u8>>());
        queues.push(sender);
        tokio::spawn(async move {
            while let Some(frame) = receiver.recv().await {
                stream.write_all(&frame).await?;
                stream.flush().await?;
            }
            anyhow::Ok(())
        });
    }
    let send = |link, sequence, message: Vec<u8>| {
        for copy in 0..options.copy_count {
            let stripe = (sequence * options.copy_count + copy) % options.stripe_count;
            let frame = [&(message.len() as u32).to_le_bytes()[..], &message].concat();
            let queue: &mpsc::UnboundedSender<_> = &queues[link * options.stripe_count + stripe];
            queue.send(frame).ok();
        }
    };
    options.send_messages(send).await;
    Ok(())
}

pub async fn run_receiver(options: &Options, arrivals: Arrivals) -> Result<()> {
    let config = rustls::ServerConfig::builder()
        .with_no_client_auth()
        .with_single_cert(vec![options.read_certificate()?], options.read_key()?)?;
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind(options.address).await?;
    loop {
        let (stream, _) = listener.accept().await?;
        let handshake = acceptor.accept(BufReader::with_capacity(64 << 10, stream));
        let arrivals = arrivals.clone();
        tokio::spawn(async move {
            let mut stream = handshake.await?;
            while let Ok(length) = stream.read_u32_le().await {
                let mut message = vec![0; length as usize];
                stream.read_exact(&mut message).await?;
                arrivals.record_message(&message);
            }
            anyhow::Ok(())
        });
    }
}
