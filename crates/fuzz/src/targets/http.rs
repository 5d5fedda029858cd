//! The HTTP/JSON API of a real validator.

use bytes::Bytes;
use http_body_util::Full;
use hyper::Method;
use hyper::client::conn::http2::SendRequest;
use kiravale_proto::AUTHORIZATION_HEADER;
use kiravale_types::encoding::format_json;

use super::validator::Cluster;
use crate::{Target, samples};

/// The input is a path with its query, and for a POST a line feed and the body.
pub struct HttpTarget {
    sender: SendRequest<Full<Bytes>>,
    cluster: Cluster,
}

impl HttpTarget {
    pub fn new() -> Self {
        let cluster = Cluster::start();
        Self { sender: cluster.connect_as_client(), cluster }
    }
}

impl Target for HttpTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let request = samples::sign_request(0);
        let key = request.get_key();
        let seeds = [
            format!("v1/requests\n{}", format_json(&request)),
            format!("v1/batches\n{}", format_json(&[&request, &request])),
            format!("v1/requests/{}/{}?expires_at_ms=1", key.client, key.request_id),
            "v1/entries/1".to_owned(),
            "v1/entries?start_position=1&max_count=2".to_owned(),
            format!("v1/follow?start_position=1&kinds=seal,rejoin&clients={}", key.client),
            "v1/timeline?trade_id=LC-1&start_position=1&end_position=2".to_owned(),
            "v1/registry?clients_of=member".to_owned(),
            "v1/status".to_owned(),
        ];
        seeds.map(String::into_bytes).into()
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let mut parts = input.splitn(2, |&byte| byte == b'\n');
        let uri = [b"https://validator/", parts.next().unwrap_or_default()].concat();
        let body = parts.next();
        let call = hyper::Request::builder()
            .method(if body.is_some() { Method::POST } else { Method::GET })
            .uri(uri)
            .header(AUTHORIZATION_HEADER, self.cluster.sign_token())
            .body(Full::new(Bytes::copy_from_slice(body.unwrap_or_default())));
        let Ok(call) = call else { return false };
        let response = self.cluster.run_with_timeout(self.sender.send_request(call));
        if self.sender.is_closed() {
            self.sender = self.cluster.connect_as_client();
        }
        response.is_ok_and(|response| {
            assert_ne!(response.status(), 500);
            response.status() != 400
        })
    }
}
