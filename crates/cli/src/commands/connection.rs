//! The arguments and the SDK client of the commands that call validators.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use kiravale_client::{
    Client, ClientConfig, Consortium, Replica, Signer, ValidatorStatus, limit_stall,
};
use kiravale_keys::{KeySource, PrivateKey};
use kiravale_types::{CommitCertificate, Committee, Position, PublicKey, ValidatorIndex};
use rand::seq::SliceRandom;

use super::GenesisArgument;
use super::freshness::FreshnessArguments;
use crate::encryption::EncryptionArguments;
use crate::signals::StopSignals;

#[derive(clap::Args)]
pub struct CredentialArguments {
    #[command(flatten)]
    pub(super) genesis: GenesisArgument,
    /// A registered key: a private key file, or a PKCS#11 URI (docs/keys.md)
    #[arg(long, value_name = "FILE", env = "KIRAVALE_KEY", hide_env_values = true)]
    key: KeySource,
    /// Added to the expiry of signed requests, for a ledger whose time is ahead (docs/runbooks.md)
    #[arg(
        long,
        value_name = "SECONDS",
        env = "KIRAVALE_LEDGER_TIME_OFFSET_S",
        default_value_t = 0
    )]
    #[arg(hide_short_help = true)]
    ledger_time_offset_s: u32,
}

#[derive(clap::Args)]
pub struct ConnectionArguments {
    #[command(flatten)]
    pub credentials: CredentialArguments,
    /// The index of the validator to call first. `get`, `status` and `audit compare` ask only it
    #[arg(long, value_name = "INDEX")]
    validator: Option<u16>,
    /// A read replica to ask before any validator
    #[arg(long, value_name = "HOST:PORT", requires = "replica_key", conflicts_with = "validator")]
    replica: Option<String>,
    /// The public key that the replica runs with
    #[arg(long, value_name = "HEX", requires = "replica", conflicts_with = "validator")]
    replica_key: Option<PublicKey>,
    /// How long to wait for a response, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_s: u64,
}

pub struct Connection {
    pub client: Client,
    pub public_key: PublicKey,
    /// The value of `--validator`.
    pub validator: Option<ValidatorIndex>,
    pub timeout: Duration,
    pub config: ClientConfig,
    pub(super) consortium: Arc<Consortium>,
    pub(super) key: Arc<PrivateKey>,
}

impl CredentialArguments {
    /// Returns `lifetime` plus `--ledger-time-offset-s`.
    pub fn extend_lifetime(&self, lifetime: Duration) -> Duration {
        lifetime + Duration::from_secs(self.ledger_time_offset_s.into())
    }

    pub fn read_credentials(&self) -> Result<(Arc<Consortium>, Arc<PrivateKey>)> {
        Ok((self.genesis.open_consortium()?, Arc::new(self.key.open_key()?)))
    }
}

impl ConnectionArguments {
    /// Reads the files. The client connects at its first call.
    pub fn open_connection(&self) -> Result<Connection> {
        self.open_configured_connection(ClientConfig::default())
    }

    /// Like [`Self::open_connection`], for a command that takes `--encryption-key`.
    pub(super) fn open_encrypting_connection(
        &self,
        arguments: &EncryptionArguments,
    ) -> Result<Connection> {
        let encryption_keys = arguments.read_keys()?;
        self.open_configured_connection(ClientConfig { encryption_keys, ..ClientConfig::default() })
    }

    /// Like [`Self::open_connection`], for a command that takes `--allow-stale`.
    pub(super) fn open_read_connection(
        &self,
        freshness: &FreshnessArguments,
    ) -> Result<Connection> {
        let allow_stale = freshness.allow_stale;
        self.open_configured_connection(ClientConfig { allow_stale, ..ClientConfig::default() })
    }

    fn open_configured_connection(&self, config: ClientConfig) -> Result<Connection> {
        let (consortium, key) = self.credentials.read_credentials()?;
        let validator = self.validator.map(ValidatorIndex);
        if let Some(index) = self.validator {
            super::get_validator(&consortium.get_committee(), index)?;
        }
        let public_key = key.get_public_key();
        let replica = self.replica.clone().zip(self.replica_key);
        let replica = replica.map(|(address, public_key)| Replica { address, public_key });
        let mut config = ClientConfig { home: validator, replica, ..config };
        config.request_lifetime = self.credentials.extend_lifetime(config.request_lifetime);
        let timeout = Duration::from_secs(self.timeout_s);
        // A read that fails before the timeout reports its cause.
        config.read_retry_period = timeout / 3;
        let client = Client::new(consortium.clone(), key.clone(), config.clone())
            .with_context(|| format!("cannot use key {}", self.credentials.key))?;
        Ok(Connection { client, public_key, validator, timeout, config, consortium, key })
    }
}

impl Connection {
    pub fn get_consortium(&self) -> &Consortium {
        &self.consortium
    }

    /// Returns that of `--validator`, or else all validators in a random order.
    pub fn shuffle_validators(&self) -> Vec<ValidatorIndex> {
        let mut validators: Vec<_> = match self.validator {
            Some(validator) => vec![validator],
            None => self.consortium.get_committee().iter_validators().collect(),
        };
        validators.shuffle(&mut rand::rng());
        validators
    }

    /// Returns the status of `validator`, or why it gave none within the timeout.
    pub async fn query_status(&self, validator: ValidatorIndex) -> Result<ValidatorStatus, String> {
        let client = self.client.select_validator(validator);
        match tokio::time::timeout(self.timeout, client.get_status()).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("timeout after {:?}", self.timeout)),
        }
    }

    /// Returns whether `committee` is still the newest known set after `answer_count` of its validators
    /// have answered. Up to f answers may all be outdated, so the others are then asked for a later set.
    pub async fn confirm_validator_set(&self, committee: &Committee, answer_count: usize) -> bool {
        let is_newest = || self.consortium.get_set_number() == committee.get_number();
        if is_newest() && answer_count < committee.get_weak_quorum() {
            self.client.update_validator_set().await;
        }
        is_newest()
    }

    /// Returns a count that includes every entry that was certified before the call (T5).
    pub async fn get_latest_entry_count(&self) -> Result<u64> {
        Ok(self.client.get_latest_head().await?.map_or(0, |head| head.header.entry_count))
    }

    /// Unlike `get --validator`, it fails over if the first server fails or lags.
    pub async fn fetch_certificate(&self, position: Position) -> Result<CommitCertificate> {
        let certificate = self.client.get_entry(position).await?;
        certificate.with_context(|| format!("found no entry at position {position}"))
    }

    /// Returns a further client of the same key, with its own connections.
    pub fn create_client(&self, config: ClientConfig) -> Result<Client> {
        Ok(Client::new(self.consortium.clone(), self.key.clone(), config)?)
    }

    /// Waits for `response` until the timeout, which is extended while a large response is arriving.
    pub async fn limit_wait<T>(&self, response: impl Future<Output = T>) -> Result<T> {
        limit_stall(self.timeout, response).await.map_err(|_| self.build_timeout_error())
    }

    pub fn build_timeout_error(&self) -> anyhow::Error {
        let target = self.validator.map(|it| format!(", with validator {it} as the first to call"));
        let target = target.unwrap_or_default();
        let cause = self.client.get_last_failure().map(|it| format!(" (last failure: {it})"));
        let (timeout, cause) = (self.timeout, cause.unwrap_or_default());
        anyhow!("timeout after {timeout:?}{target}; `kiravale status` shows the validators{cause}")
    }

    /// Waits for `response` until the timeout or a stop signal.
    pub async fn wait_for_response<T>(&self, response: impl Future<Output = T>) -> Result<T> {
        let mut signals = StopSignals::install()?;
        tokio::select! {
            result = self.limit_wait(response) => result,
            name = signals.receive_signal() => Err(anyhow!("interrupted by {name}")),
        }
    }
}
