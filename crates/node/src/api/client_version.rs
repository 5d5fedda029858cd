//! Refuses the command, the SDKs and the replicas of a release that cannot apply every entry of this
//! one. They could skip a record, or stay ready while they no longer follow the ledger.

use hyper::Request;
use hyper::header::USER_AGENT;
use kiravale_proto::{SDK_AUTHORITY, SDK_USER_AGENT_PREFIX};
use tonic::{Code, Status};

/// The major and minor version of the last release that added a kind of entry or a governance action.
const MIN_VERSION: (u32, u32) = (0, 4);

/// Fails if `request`, a gRPC call, comes from an SDK below [`MIN_VERSION`].
pub(super) fn check_client_version<B>(request: &Request<B>) -> Result<(), Status> {
    let is_supported = match request.headers().get(USER_AGENT) {
        // gRPC libraries send the header, and SDKs before 0.4.0 do not.
        None => request.uri().authority().is_none_or(|it| it != SDK_AUTHORITY),
        Some(value) => parse_sdk_version(value.as_bytes()).is_none_or(|it| it >= MIN_VERSION),
    };
    if is_supported {
        return Ok(());
    }
    // Those SDKs retry other codes without a message. A follower reports the first as a wrong version.
    let is_follower = request.uri().path().ends_with("/ExchangeCatchUp");
    let code = if is_follower { Code::InvalidArgument } else { Code::Unauthenticated };
    let (major, minor) = MIN_VERSION;
    let message = format!(
        "this kiravale command, SDK or replica is too old for the ledger, and could skip records; \
         upgrade it to release {major}.{minor}.0 or later"
    );
    Err(Status::new(code, message))
}

/// Returns `None` for any other program.
fn parse_sdk_version(user_agent: &[u8]) -> Option<(u32, u32)> {
    let version = str::from_utf8(user_agent).ok()?.strip_prefix(SDK_USER_AGENT_PREFIX)?;
    let mut numbers = version.split('.').map(|number| number.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_sdk_is_refused() {
        for (host, user_agent, is_accepted) in [
            ("kiravale", None, false),
            ("kiravale", Some("kiravale-client/0.3.0"), false),
            ("kiravale", Some(concat!("kiravale-client/", env!("CARGO_PKG_VERSION"))), true),
            ("kiravale", Some("kiravale-client/0.10.0"), true),
            ("kiravale", Some("grpc-python/0.1.0"), true),
            ("kiravale:7200", None, true),
        ] {
            let mut request = Request::post(format!("https://{host}/")).body(()).unwrap();
            request.headers_mut().extend(user_agent.map(|it| (USER_AGENT, it.parse().unwrap())));
            assert_eq!(
                check_client_version(&request).is_ok(),
                is_accepted,
                "{host} {user_agent:?}"
            );
        }
    }
}
