//! Sends timestamped messages over one transport, and prints their delays and the CPU time.
//!
//! Each link sends one 600-byte message a second for `idle_s`, then `message_bytes` every
//! `interval_ms`. Delays count from the smallest one-way delay, so the clocks need not agree.

mod datagram;
mod quic;
mod tcp;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

const BURST_START_S: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Role {
    CreateCertificate,
    Send,
    Receive,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Protocol {
    Tcp,
    Quic,
    Datagram,
}

#[derive(Clone, Parser)]
struct Options {
    role: Role,
    protocol: Protocol,
    address: SocketAddr,
    #[arg(long)]
    certificate_directory: PathBuf,
    #[arg(long, default_value_t = 3)]
    link_count: usize,
    #[arg(long, default_value_t = 8192)]
    message_bytes: usize,
    #[arg(long, default_value_t = 10)]
    interval_ms: u64,
    #[arg(long, default_value_t = 5)]
    idle_s: u64,
    #[arg(long, default_value_t = 60)]
    duration_s: u64,
    /// TCP connections per link, used in rotation.
    #[arg(long, default_value_t = 1)]
    stripe_count: usize,
    /// TCP connections that carry each message.
    #[arg(long, default_value_t = 1)]
    copy_count: usize,
    /// Parity datagrams per message.
    #[arg(long, default_value_t = 1)]
    parity_count: usize,
    /// `bbr`, `cubic` or, for QUIC, `fixed` (a constant window of 4 MiB).
    #[arg(long, default_value = "bbr")]
    congestion: String,
}

/// By link and sequence number, the send and the first arrival time in microseconds.
#[derive(Clone)]
struct Arrivals(Arc<Mutex<Vec<Vec<Option<(i64, i64)>>>>>);

impl Options {
    fn get_message_count(&self) -> usize {
        (self.idle_s + self.duration_s * 1000 / self.interval_ms) as usize
    }

    fn read_certificate(&self) -> Result<CertificateDer<'static>> {
        Ok(std::fs::read(self.certificate_directory.join("certificate.der"))?.into())
    }

    fn read_key(&self) -> Result<PrivateKeyDer<'static>> {
        Ok(PrivateKeyDer::Pkcs8(std::fs::read(self.certificate_directory.join("key.der"))?.into()))
    }

    fn build_roots(&self) -> Result<Arc<rustls::RootCertStore>> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(self.read_certificate()?)?;
        Ok(Arc::new(roots))
    }

    async fn send_messages(&self, mut send: impl FnMut(usize, usize, Vec<u8>)) {
        let mut deadline = tokio::time::Instant::now();
        for sequence in 0..self.get_message_count() {
            let is_idle = sequence < self.idle_s as usize;
            for link in 0..self.link_count {
                let mut message = vec![7; if is_idle { 600 } else { self.message_bytes }];
                message[..4].copy_from_slice(&(link as u32).to_le_bytes());
                message[4..8].copy_from_slice(&(sequence as u32).to_le_bytes());
                message[8..16].copy_from_slice(&get_time_us().to_le_bytes());
                send(link, sequence, message);
            }
            deadline += Duration::from_millis(if is_idle { 1000 } else { self.interval_ms });
            tokio::time::sleep_until(deadline).await;
        }
        tokio::time::sleep(Duration::from_secs(3)).await;
    }
}

impl Arrivals {
    fn record_message(&self, message: &[u8]) {
        let link = u32::from_le_bytes(message[..4].try_into().unwrap()) as usize;
        let sequence = u32::from_le_bytes(message[4..8].try_into().unwrap()) as usize;
        let send_time = i64::from_le_bytes(message[8..16].try_into().unwrap());
        self.0.lock().unwrap()[link][sequence].get_or_insert((send_time, get_time_us()));
    }

    fn print_delays(&self, options: &Options) {
        let links = self.0.lock().unwrap();
        let delays = links.iter().flatten().flatten().map(|(sent, arrived)| arrived - sent);
        let min_delay = delays.min().unwrap_or(0);
        let steady_start = (options.idle_s + BURST_START_S * 1000 / options.interval_ms) as usize;
        let (mut burst, mut steady, mut ordered, mut lost_count) = (vec![], vec![], vec![], 0);
        for link in links.iter() {
            let mut last_arrival = 0;
            for (sequence, times) in link.iter().enumerate().skip(options.idle_s as usize) {
                let Some((sent, arrived)) = *times else {
                    lost_count += 1;
                    continue;
                };
                last_arrival = last_arrival.max(arrived);
                if sequence < steady_start {
                    burst.push(arrived - sent - min_delay);
                } else {
                    steady.push(arrived - sent - min_delay);
                    ordered.push(last_arrival - sent - min_delay);
                }
            }
        }
        let late_count = steady.iter().filter(|&&delay| delay > 20_000).count();
        print!(
            "min {} late {:.2}% lost {lost_count} each {} ordered {} burst {} ",
            min_delay / 1000,
            100.0 * late_count as f64 / steady.len() as f64,
            format_percentiles(steady),
            format_percentiles(ordered),
            format_percentiles(burst),
        );
    }
}

/// Formats p50, p90, p99 and p99.9 in milliseconds.
fn format_percentiles(mut delays_us: Vec<i64>) -> String {
    delays_us.sort_unstable();
    let get_ms = |rank| delays_us.get(delays_us.len() * rank / 1000).map_or(-1, |us| us / 1000);
    [500, 900, 990, 999].map(|rank| get_ms(rank).to_string()).join("/")
}

fn get_time_us() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as i64
}

fn get_cpu_us() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options = Options::parse();
    let message_count = options.get_message_count();
    match options.role {
        Role::CreateCertificate => {
            let identity = rcgen::generate_simple_self_signed(["receiver".to_owned()])?;
            let directory = &options.certificate_directory;
            std::fs::write(directory.join("certificate.der"), identity.cert.der())?;
            std::fs::write(directory.join("key.der"), identity.signing_key.serialize_der())?;
        }
        Role::Send => match options.protocol {
            Protocol::Tcp => tcp::run_sender(&options).await?,
            Protocol::Quic => quic::run_sender(&options).await?,
            Protocol::Datagram => datagram::run_sender(&options).await?,
        },
        Role::Receive => {
            let links = vec![vec![None; message_count]; options.link_count];
            let arrivals = Arrivals(Arc::new(Mutex::new(links)));
            let receiver = async {
                match options.protocol {
                    Protocol::Tcp => tcp::run_receiver(&options, arrivals.clone()).await,
                    Protocol::Quic => quic::run_receiver(&options, arrivals.clone()).await,
                    Protocol::Datagram => datagram::run_receiver(&options, arrivals.clone()).await,
                }
            };
            let timeout = Duration::from_secs(options.idle_s + options.duration_s + 8);
            tokio::time::timeout(timeout, receiver).await.unwrap_or(Ok(()))?;
            arrivals.print_delays(&options);
        }
    }
    println!("cpu_us {:.1}", get_cpu_us() / (message_count * options.link_count) as f64);
    Ok(())
}
