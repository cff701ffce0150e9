//! The HTTP client: a load balancer over the servers that no fault targets.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::Duration;

use rand::seq::IteratorRandom;

use crate::record::{ApiCall, get_now_ms, sleep_ms};

/// Fixed keys suffice, because the servers run in a private network namespace.
pub const API_KEY: &str = "00112233445566778899aabbccddeeff";
pub const CLUSTER_SECRET: &str = "ffeeddccbbaa99887766554433221100";

pub fn get_server_ip(server_id: u8) -> IpAddr {
    [127, 0, 1, server_id].into()
}

/// The parts of a POST request.
pub struct Post {
    pub idempotency_key: String,
    pub body: String,
}

/// Returns the response's status and body. Without `post`, the method is GET.
pub fn send_request(server_id: u8, path: &str, post: Option<&Post>) -> Result<(u16, Vec<u8>), ureq::Error> {
    let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent = config.timeout_global(Some(Duration::from_secs(8))).build().new_agent();
    let (url, authorization) = (format!("http://{}:7900{path}", get_server_ip(server_id)), format!("Bearer {API_KEY}"));
    let mut response = match post {
        Some(Post { idempotency_key, body }) => {
            agent.post(url).header("Authorization", authorization).header("Idempotency-Key", idempotency_key).send(body)
        }
        None => agent.get(url).header("Authorization", authorization).call(),
    }?;
    Ok((response.status().as_u16(), response.body_mut().read_to_vec()?))
}

#[derive(Default)]
pub struct LoadBalancer {
    /// By server id, when the server was added.
    added_ms: Mutex<BTreeMap<u8, u64>>,
}

impl LoadBalancer {
    pub fn add_server(&self, server_id: u8) {
        self.added_ms.lock().unwrap().entry(server_id).or_insert_with(get_now_ms);
    }

    pub fn remove_server(&self, server_id: u8) {
        self.added_ms.lock().unwrap().remove(&server_id);
    }

    /// Sends a request to a random server and appends it to `calls`. Returns the body of a successful response.
    pub fn call_once(&self, path: &str, post: Option<&Post>, calls: &mut Vec<ApiCall>) -> Option<Vec<u8>> {
        let (server_id, added_ms) = self.added_ms.lock().unwrap().clone().into_iter().choose(&mut rand::rng())?;
        let start_ms = get_now_ms();
        let (status, body) = match send_request(server_id, path, post) {
            Ok((status, body)) => (Some(status), body),
            Err(error) => (None, error.to_string().into()),
        };
        let is_success = matches!(status, Some(200 | 201));
        calls.push(ApiCall {
            path: path.into(),
            server_id,
            time_ms: start_ms..get_now_ms(),
            status,
            error_body: if is_success { String::new() } else { String::from_utf8_lossy(&body).into() },
            is_server_healthy: self.added_ms.lock().unwrap().get(&server_id) == Some(&added_ms),
        });
        is_success.then_some(body)
    }

    /// Repeats [`Self::call_once`] until it succeeds, for at most 20 s.
    pub fn call_with_retries(&self, path: &str, post: Option<&Post>, calls: &mut Vec<ApiCall>) -> Option<Vec<u8>> {
        let deadline_ms = get_now_ms() + 20_000;
        loop {
            let body = self.call_once(path, post, calls);
            if body.is_some() || get_now_ms() > deadline_ms {
                return body;
            }
            sleep_ms(250);
        }
    }
}
