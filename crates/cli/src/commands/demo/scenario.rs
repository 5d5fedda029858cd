//! The steps of the demo.

use std::fmt::Display;
use std::time::Duration;

use anyhow::{Context, Result};
use kiravale_client::{Error, Record, StreamUpdate, Writers};
use kiravale_cluster::{BackgroundLoad, CertifiedRequest, LocalCluster, ModeKind, check_ledgers};
use kiravale_types::{CommitCertificate, EntryKind, Mode, ValidatorIndex};
use tokio::time::Instant;

use crate::output::print_line;
use crate::record::format_kind;
use crate::stream_text::describe_rejection;

const TRADE_ID: &str = "LC-2027-0042";
const REQUESTS_PER_SECOND: u32 = 100;
/// The load certifies this many requests in each of the three epochs.
const REQUESTS_PER_EPOCH: usize = 200;
const STEP_TIMEOUT: Duration = Duration::from_secs(90);

/// One event in the life of the letter of credit.
struct TradeEvent {
    author: &'static str,
    client_index: usize,
    kind: EntryKind,
    payload: &'static str,
}

const ISSUANCE: TradeEvent = TradeEvent {
    author: "issuing bank",
    client_index: 0,
    kind: EntryKind::LetterOfCredit,
    payload: r#"{"event":"issued","amount":"USD 480000.00","goods":"96 t green coffee"}"#,
};
const HANDOFF: TradeEvent = TradeEvent {
    author: "freight insurer",
    client_index: 1,
    kind: EntryKind::ShipmentHandoff,
    payload: r#"{"event":"loaded","bill_of_lading":"BL-7731","port":"Santos"}"#,
};
const PAYMENT: TradeEvent = TradeEvent {
    author: "confirming bank",
    client_index: 2,
    kind: EntryKind::PaymentRelease,
    payload: r#"{"event":"paid","amount":"USD 480000.00","bill_of_lading":"BL-7731"}"#,
};

const RIVAL_PAYMENT: TradeEvent =
    TradeEvent { author: "nominated bank", client_index: 3, ..PAYMENT };

struct Scenario<'a> {
    cluster: &'a LocalCluster,
    started_at: Instant,
}

/// Runs all steps and stops the cluster. Returns the certificate of the payment release.
pub async fn run_scenario(cluster: &LocalCluster) -> Result<CommitCertificate> {
    let scenario = Scenario { cluster, started_at: Instant::now() };
    scenario.start_cluster().await?;
    let mut certificates = Vec::new();
    for event in [ISSUANCE, HANDOFF] {
        certificates.push(scenario.record_event(&event).await?);
    }
    let [payment, rejection] = scenario.race_for_payment().await?;
    certificates.extend([payment.clone(), rejection]);
    let requests = scenario.kill_sequencer_under_load().await?;
    certificates.extend(requests.into_iter().map(|request| request.certificate));
    scenario.stop_and_check_ledgers(&certificates).await?;
    Ok(payment)
}

impl Scenario<'_> {
    async fn start_cluster(&self) -> Result<()> {
        let committee = self.cluster.get_consortium().get_committee();
        self.print_step(format_args!(
            "Starting {} validator processes; up to {} may be faulty",
            committee.get_size(),
            committee.get_fault_limit()
        ))?;
        self.cluster.start_all()?;
        self.cluster.wait_for_all_voting(STEP_TIMEOUT, |_, _| true).await?;
        self.print_step("All vote. They leave BFT mode once each has seen all others keep up")?;
        let sequencer = self.wait_for_sequencer().await?;
        self.print_step(format_args!("Optimistic mode; validator {sequencer} is the sequencer"))
    }

    /// Returns the certificates of the release and of the other bank's rejection.
    async fn race_for_payment(&self) -> Result<[CommitCertificate; 2]> {
        self.print_step("Two banks release the same payment at the same time")?;
        let outcomes =
            tokio::try_join!(self.record_event(&PAYMENT), self.record_event(&RIVAL_PAYMENT))?;
        let mut outcomes = <[_; 2]>::from(outcomes);
        outcomes.sort_by_key(|certificate| certificate.entry.position);
        let committee = self.cluster.get_consortium().get_committee();
        let cause = describe_rejection(&outcomes[1].entry, &committee);
        self.print_step(format_args!(
            "One is rejected: {}",
            cause.context("both releases are recorded")?
        ))?;
        Ok(outcomes)
    }

    async fn record_event(&self, event: &TradeEvent) -> Result<CommitCertificate> {
        let key = &self.cluster.get_directory().get_client_keys()[event.client_index];
        let client = self.cluster.create_client(key)?;
        let mut record = Record::new(event.kind, TRADE_ID, event.payload);
        if event.kind == EntryKind::PaymentRelease {
            let update = StreamUpdate::new(format!("payment/{TRADE_ID}"));
            record.streams.push(update.with_expected_version(0).with_writers(Writers::Nobody));
        }
        let submitted_at = Instant::now();
        let outcome = tokio::time::timeout(STEP_TIMEOUT, client.submit(record))
            .await
            .with_context(|| format!("the {} got no certificate", event.author))?;
        let certificate = match outcome {
            Err(Error::StreamRejected(rejection)) => *rejection,
            outcome => outcome?,
        };
        self.print_step(format_args!(
            "{TRADE_ID} {:<16} by the {:<15}  position {}, certified in {} ms",
            format_kind(certificate.entry.request.get_kind()),
            event.author,
            certificate.entry.position,
            submitted_at.elapsed().as_millis()
        ))?;
        Ok(certificate)
    }

    async fn kill_sequencer_under_load(&self) -> Result<Vec<CertifiedRequest>> {
        self.print_step(format_args!("Starting a load of {REQUESTS_PER_SECOND} requests/s"))?;
        let mut load = BackgroundLoad::start(self.cluster, REQUESTS_PER_SECOND)?;
        load.wait_for_certificates(REQUESTS_PER_EPOCH, STEP_TIMEOUT).await?;

        let sequencer = self.wait_for_sequencer().await?;
        self.print_step(format_args!(
            "Killing the sequencer, validator {sequencer}, with SIGKILL"
        ))?;
        let killed_at = Instant::now();
        self.cluster.kill_validators(&[sequencer]).await?;
        self.cluster.wait_for_mode(ModeKind::Bft, STEP_TIMEOUT).await?;
        self.print_step(format_args!("BFT mode, {:.2?} after the kill", killed_at.elapsed()))?;
        load.wait_for_certificates(REQUESTS_PER_EPOCH, STEP_TIMEOUT).await?;

        self.print_step(format_args!("Commits continue. Restarting validator {sequencer}"))?;
        let restarted_at = Instant::now();
        self.cluster.start_validator(sequencer)?;
        self.cluster.wait_for_all_voting(STEP_TIMEOUT, |_, _| true).await?;
        self.print_step("It has caught up. It must now match the others and keep up with them")?;
        let sequencer = self.wait_for_sequencer().await?;
        self.print_step(format_args!(
            "Optimistic mode, {:.2?} after the restart; validator {sequencer} is the sequencer",
            restarted_at.elapsed()
        ))?;
        load.wait_for_certificates(REQUESTS_PER_EPOCH, STEP_TIMEOUT).await?;

        let requests = load.drain_requests(STEP_TIMEOUT).await?;
        let mut progress = Vec::from_iter(&requests);
        progress.dedup_by(|it, highest| {
            it.certificate.entry.position < highest.certificate.entry.position
        });
        let gaps = progress.windows(2).map(|pair| pair[1].certified_at - pair[0].certified_at);
        self.print_step(format_args!(
            "All {} requests are certified; longest time without a commit: {:.2?}",
            requests.len(),
            gaps.max().unwrap_or_default()
        ))?;
        Ok(requests)
    }

    async fn stop_and_check_ledgers(&self, certificates: &[CommitCertificate]) -> Result<()> {
        let entry_counts = certificates.iter().map(|certificate| certificate.entry.position.0 + 1);
        let entry_count = entry_counts.max().unwrap_or_default();
        self.cluster.wait_for_equal_heights(entry_count, STEP_TIMEOUT).await?;
        self.cluster.stop_all().await?;
        self.cluster.check_processes()?;
        let directory = self.cluster.get_directory();
        let block_count = check_ledgers(directory, certificates)?;
        self.print_step(format_args!(
            "Verified all {} ledgers on disk: the same {block_count} blocks, and each of the {} \
             records once, at its certified position",
            directory.get_genesis().members.len(),
            certificates.len()
        ))
    }

    async fn wait_for_sequencer(&self) -> Result<ValidatorIndex> {
        match self.cluster.wait_for_mode(ModeKind::Optimistic, STEP_TIMEOUT).await?.mode {
            Mode::Optimistic { sequencer } => Ok(sequencer),
            Mode::Bft => unreachable!("wait_for_mode returns a status in the requested mode"),
        }
    }

    fn print_step(&self, text: impl Display) -> Result<()> {
        print_line(format_args!("{:5.1} s  {text}", self.started_at.elapsed().as_secs_f64()))
    }
}
