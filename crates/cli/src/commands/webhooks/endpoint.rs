//! Signs and posts events as <https://www.standardwebhooks.com> specifies.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::hmac;
use serde_json::{Value, json};

const TIMEOUT: Duration = Duration::from_secs(15);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const MIN_SECRET_BYTES: usize = 24;

pub struct Endpoint {
    /// It may contain a credential, so it is never printed.
    url: String,
    keys: Vec<hmac::Key>,
    agent: ureq::Agent,
}

fn parse_keys(text: &str) -> Option<Vec<hmac::Key>> {
    let parse_key = |line: &str| {
        let bytes = STANDARD.decode(line.strip_prefix("whsec_")?).ok()?;
        (bytes.len() >= MIN_SECRET_BYTES).then(|| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
    };
    text.split_whitespace().map(parse_key).collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty())
}

fn sign_message(keys: &[hmac::Key], id: &str, unix_s: u64, body: &str) -> String {
    let message = format!("{id}.{unix_s}.{body}");
    Vec::from_iter(keys.iter().map(|key| format!("v1,{}", STANDARD.encode(hmac::sign(key, message.as_bytes())))))
        .join(" ")
}

impl Endpoint {
    pub fn new(url: String, secret_path: &Path) -> Result<Self> {
        let is_valid =
            |uri: ureq::http::Uri| matches!(uri.scheme_str(), Some("http" | "https")) && uri.host().is_some();
        ensure!(url.parse().is_ok_and(is_valid), "--endpoint must be a URL that starts with https:// or http://");
        let text = framelog_server::read_text_file(secret_path).context("cannot read --secret-file")?;
        let keys = parse_keys(&text).with_context(|| {
            format!(
                "each line of --secret-file must be whsec_ and at least {MIN_SECRET_BYTES} bytes in Base64; \
                 generate one with `echo whsec_$(openssl rand -base64 32)`"
            )
        })?;
        Ok(Self { url, keys, agent: crate::api_client::create_agent(TIMEOUT) })
    }

    /// Returns once the endpoint has answered with a status of 2xx.
    pub fn deliver_event(&self, event_type: &str, subject_id: &str, data: &Value) {
        let id = format!("{}_{subject_id}", event_type.replace('.', "_"));
        let (body, mut delay) = (json!({"type": event_type, "data": data}).to_string(), FIRST_RETRY_DELAY);
        while let Err(error) = self.post_message(&id, &body) {
            eprintln!("warning: cannot deliver {id} to --endpoint, and trying again in {delay:?}: {error:#}");
            std::thread::sleep(delay);
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    fn post_message(&self, id: &str, body: &str) -> Result<()> {
        let unix_s = UNIX_EPOCH.elapsed()?.as_secs();
        let mut response = (self.agent.post(&self.url).content_type("application/json"))
            .header("webhook-id", id)
            .header("webhook-timestamp", unix_s)
            .header("webhook-signature", sign_message(&self.keys, id, unix_s, body))
            .send(body)?;
        ensure!(response.status().is_success(), "it has answered {}", response.status());
        // The connection is reused only after its body has been read.
        _ = response.body_mut().read_to_vec();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_file_may_have_a_byte_order_mark() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "\u{feff}whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\r\n").unwrap();
        Endpoint::new("http://127.0.0.1:9".into(), file.path()).unwrap();
    }

    #[test]
    fn signature_is_that_of_the_specification() {
        let keys = parse_keys("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\r\n").unwrap();
        let signature = sign_message(&keys, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330, r#"{"test": 2432232314}"#);
        assert_eq!(signature, "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
    }
}
