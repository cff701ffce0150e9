//! The HTTP client of the commands that call a running server.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use framelog_server::api::ErrorResponse;
use framelog_server::{Secret, read_secrets};
use serde::de::DeserializeOwned;
use ureq::tls::{RootCerts, TlsConfig};

#[derive(Clone, clap::Args)]
pub struct ApiOptions {
    /// HTTP API of any server of the cluster. HTTPS trusts the system's certificates, or those in SSL_CERT_FILE
    #[arg(long, env = "FRAMELOG_API_URL", default_value = "http://127.0.0.1:7900")]
    url: String,
    /// Bearer key of that API
    #[arg(long, env = "FRAMELOG_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: Option<Secret>,
    /// File with the bearer key
    #[arg(long, env = "FRAMELOG_API_KEY_FILE", value_name = "FILE")]
    api_key_file: Option<PathBuf>,
}

/// It follows no redirect, and returns the response whatever its status.
pub fn create_agent(timeout: Duration) -> ureq::Agent {
    let config = ureq::config::Config::builder()
        .http_status_as_error(false)
        .timeout_global(Some(timeout))
        .proxy(None)
        .max_redirects(0);
    #[allow(deprecated, reason = "the gateway uses ring, and rustls cannot choose between two providers")]
    let tls_config =
        TlsConfig::builder().unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into());
    config.tls_config(tls_config.root_certs(RootCerts::PlatformVerifier).build()).build().new_agent()
}

impl ApiOptions {
    /// Sends a `POST` with `json_body`, or without one a `GET`. Returns the body of a success, decoded and as text.
    pub fn call_api<T: DeserializeOwned>(
        self,
        path: &str,
        json_body: Option<String>,
        timeout: Duration,
    ) -> anyhow::Result<(T, String)> {
        let api_keys = read_secrets("api-key", (self.api_key, self.api_key_file))?;
        let authorization = format!("Bearer {}", api_keys[0].get_text());
        let scheme = if self.url.contains("://") { "" } else { "http://" };
        let url = format!("{scheme}{}{path}", self.url.trim_end_matches('/'));
        let agent = create_agent(timeout);
        let response = match json_body {
            Some(body) => agent.post(&url).header("Authorization", authorization).send(body),
            None => agent.get(&url).header("Authorization", authorization).call(),
        };
        let mut response = response.with_context(|| format!("cannot reach {url}"))?;
        let body = response.body_mut().read_to_string()?;
        if !response.status().is_success() {
            let message = serde_json::from_str::<ErrorResponse>(&body).map(|body| body.error.message);
            bail!(
                "{url} answered {}: {}",
                response.status(),
                message.unwrap_or_else(|_| "it is not a framelog API".into())
            );
        }
        Ok((serde_json::from_str(&body).with_context(|| format!("{url} is not a framelog API"))?, body))
    }
}
