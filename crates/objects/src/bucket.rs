//! The requests to one prefix of a bucket. There is none that replaces or deletes an object.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, Checksum};
use object_store::path::Path;
use object_store::{
    ClientConfigKey, Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    StaticCredentialProvider,
};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::credentials::{load_credential, redact_credential};

const SCHEME: &str = "s3://";
/// A request is repeated for this long while the store throttles, fails or is unreachable.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
/// It lets the transfers in flight share a link of 4 Mbit/s.
const REQUEST_TIMEOUT: &str = "10m";
const MAX_TRANSFER_COUNT: usize = 16;
/// No further transfer starts while those in flight total this much.
const MAX_TRANSFER_BYTES: u64 = 128 << 20;
/// They also verify the packs that they download.
const THREAD_COUNT: usize = 8;

/// The argument `s3://BUCKET/PREFIX`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Location {
    bucket: String,
    prefix: Path,
}

/// The store has refused a request, or has not answered it. That says nothing about its objects.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RequestError(String);

/// A connection to a [`Location`].
pub struct Bucket {
    pub(crate) client: Client,
    runtime: Runtime,
}

#[derive(Clone)]
pub(crate) struct Client {
    store: Arc<dyn ObjectStore>,
    location: Location,
    credential: Option<Arc<AwsCredential>>,
}

/// Transfers that run in parallel, and finish in the order of their start. Dropping it cancels them.
pub(crate) struct Transfers<'a, T> {
    runtime: &'a Runtime,
    tasks: VecDeque<(u64, JoinHandle<Result<T>>)>,
}

impl Location {
    /// An error does not repeat `text`, which may hold a password.
    pub fn parse_url(text: &str) -> Result<Self> {
        let parts = text.trim().split_at_checked(SCHEME.len());
        let (_, remainder) = (parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME)))
            .with_context(|| {
                format!("expected {SCHEME}BUCKET/PREFIX, with the server in AWS_ENDPOINT_URL")
            })?;
        let (bucket, prefix) = remainder.split_once('/').unwrap_or((remainder, ""));
        let is_permitted = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        ensure!(
            bucket.starts_with(|it: char| it.is_ascii_alphanumeric())
                && bucket.chars().all(is_permitted),
            "the URL has no valid bucket name, expected {SCHEME}BUCKET/PREFIX without a port or credentials"
        );
        let prefix = Path::parse(prefix)
            .map_err(|_| anyhow!("the URL's prefix has an empty, relative or invalid part"))?;
        Ok(Self { bucket: bucket.to_owned(), prefix })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME}{}/{}", self.bucket, self.prefix)
    }
}

impl Bucket {
    /// Takes the endpoint, the region and the credentials from the environment. It sends no request.
    pub fn connect(location: Location) -> Result<Self> {
        let credential = load_credential()?;
        let copy = AwsCredential {
            key_id: credential.key_id.clone(),
            secret_key: credential.secret_key.clone(),
            token: credential.token.clone(),
        };
        let mut builder = AmazonS3Builder::from_env();
        for key in [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint] {
            builder.get_config_value(&key).map_or(Ok(()), |url| check_endpoint(&url, &builder))?;
        }
        if std::env::var_os("AWS_TIMEOUT").is_none() {
            let key = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
            builder = builder.with_config(key, REQUEST_TIMEOUT);
        }
        let retry =
            RetryConfig { retry_timeout: RETRY_TIMEOUT, max_retries: 100, ..Default::default() };
        let store = builder
            .with_bucket_name(&location.bucket)
            .with_credentials(Arc::new(StaticCredentialProvider::new(copy)))
            // A bucket with Object Lock refuses an upload without a checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_retry(retry)
            .build()
            .with_context(|| {
                format!("the AWS_ variables are no valid configuration for {location}")
            })?;
        let mut bucket = Self::with_store(location, Arc::new(store))?;
        bucket.client.credential = Some(Arc::new(credential));
        Ok(bucket)
    }

    /// Like [`Bucket::connect`], for any `store`.
    pub fn with_store(location: Location, store: Arc<dyn ObjectStore>) -> Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(2).max_blocking_threads(THREAD_COUNT).thread_name("object-store");
        let client = Client { store, location, credential: None };
        Ok(Self { client, runtime: builder.enable_all().build()? })
    }

    /// Returns where it is connected to.
    pub fn get_location(&self) -> &Location {
        &self.client.location
    }

    pub(crate) fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.runtime.block_on(future)
    }

    pub(crate) fn create_transfers<T>(&self) -> Transfers<'_, T> {
        Transfers { runtime: &self.runtime, tasks: VecDeque::new() }
    }
}

impl Client {
    /// Returns the name and the length of every object below the prefix, from all pages of the listing.
    pub async fn list_objects(&self) -> Result<Vec<(String, u64)>> {
        let prefix = &self.location.prefix;
        let objects = self.store.list(Some(prefix)).try_filter_map(async |object| {
            let name = object.location.prefix_match(prefix).map(Path::from_iter);
            Ok(name.map(|name| (name.to_string(), object.size)))
        });
        objects.try_collect().await.map_err(|error| self.describe_error("list", "", error))
    }

    /// Returns `None` if the object is missing or has over `max_bytes`.
    pub async fn read_object(&self, name: &str, max_bytes: u64) -> Result<Option<Bytes>> {
        let result = match self.store.get(&self.get_path(name)).await {
            Ok(response) if response.meta.size > max_bytes => return Ok(None),
            Err(Error::NotFound { .. }) => return Ok(None),
            Ok(response) => response.bytes().await,
            Err(error) => Err(error),
        };
        result.map(Some).map_err(|error| self.describe_error("read", name, error))
    }

    /// Succeeds also if the object exists, as it does when the response to an earlier attempt was lost. Only
    /// reading it shows its content.
    pub async fn create_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        match self.store.put_opts(&self.get_path(name), bytes.into(), PutMode::Create.into()).await
        {
            Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(self.describe_error("write", name, error)),
        }
    }

    pub fn format_url(&self, name: &str) -> String {
        format!("{SCHEME}{}/{}", self.location.bucket, self.get_path(name))
    }

    fn get_path(&self, name: &str) -> Path {
        Path::from_iter(self.location.prefix.parts().chain(Path::from(name).parts()))
    }

    fn describe_error(&self, action: &str, name: &str, error: Error) -> anyhow::Error {
        // The message repeats all causes but those of the connection.
        let error = anyhow::Error::new(error);
        let (mut text, root_cause) = (error.to_string(), error.root_cause().to_string());
        if !text.contains(&root_cause) {
            text = format!("{text}: {root_cause}");
        }
        let text = self.credential.iter().fold(text, |text, it| redact_credential(&text, it));
        let (url, text) = (self.format_url(name), text.replace(char::is_control, " "));
        RequestError(format!("cannot {action} {url}: {text}")).into()
    }
}

impl<T: Send + 'static> Transfers<'_, T> {
    pub fn is_full(&self) -> bool {
        self.tasks.len() >= MAX_TRANSFER_COUNT
            || self.tasks.iter().map(|(byte_count, _)| byte_count).sum::<u64>()
                >= MAX_TRANSFER_BYTES
    }

    pub fn start_transfer(
        &mut self,
        byte_count: u64,
        transfer: impl Future<Output = Result<T>> + Send + 'static,
    ) {
        self.tasks.push_back((byte_count.min(MAX_TRANSFER_BYTES), self.runtime.spawn(transfer)));
    }

    /// Waits for the oldest transfer, or returns `None` if there is none.
    pub fn finish_transfer(&mut self) -> Result<Option<T>> {
        self.tasks.pop_front().map(|(_, task)| self.runtime.block_on(task)?).transpose()
    }
}

impl<T> Drop for Transfers<'_, T> {
    fn drop(&mut self) {
        self.tasks.iter().for_each(|(_, task)| task.abort());
    }
}

/// The library panics on a malformed endpoint, and its errors would repeat a password in one.
fn check_endpoint(url: &str, builder: &AmazonS3Builder) -> Result<()> {
    let uri = url.parse::<http::Uri>().ok().filter(|it| it.host().is_some() && !url.contains('@'));
    let allows_http =
        builder.get_config_value(&AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
    match uri.as_ref().and_then(|uri| uri.scheme_str()) {
        Some("https") => {}
        Some("http") => ensure!(
            allows_http.is_some_and(|value| value != "false"),
            "the endpoint {url} is not encrypted; use https, or set AWS_ALLOW_HTTP=true"
        ),
        _ => anyhow::bail!("AWS_ENDPOINT_URL is not of the form https://HOST:PORT"),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_normalized_and_no_error_repeats_a_password() {
        let parse = |text| Location::parse_url(text).map(|it| it.to_string());
        assert_eq!(parse(" S3://bucket/a/b/").unwrap(), "s3://bucket/a/b");
        assert_eq!(parse("s3://bucket").unwrap(), "s3://bucket/");
        let urls = [
            "s3://",
            "s3:/b",
            "s3://id:secret@b/a",
            "https://id:secret@host",
            "s3://b/../secret",
            "s3://../a",
        ];
        for url in urls {
            assert!(!format!("{:#}", parse(url).unwrap_err()).contains("secret"));
        }
    }
}
