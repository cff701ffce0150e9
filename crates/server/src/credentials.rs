//! The secrets, the API keys and the certificates, which a running server can read again.

use std::convert::Infallible;
use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, bail, ensure};
use framelog_gateway::{CertificateFiles, Gateway, LoadedCertificate};
use framelog_protocol::KeyRing;
use tokio::sync::watch;

use crate::api_keys::{ApiKey, read_named_keys};
use crate::config::ServeOptions;
use crate::option_text::read_options_file;
use crate::secrets::{Secret, read_secrets};
use crate::thread_handle::ThreadHandle;

pub struct Credentials {
    /// Each cluster secret, with a passphrase stretched.
    pub cluster_secrets: Vec<Secret>,
    pub(crate) key_ring: KeyRing,
    pub(crate) api_keys: Vec<ApiKey>,
    pub(crate) api_certificate: Option<LoadedCertificate>,
    /// The gateway reads them itself, also every hour.
    pub(crate) gateway_certificate_files: Option<CertificateFiles>,
}

impl Credentials {
    fn read(options: ServeOptions) -> Result<Self> {
        let file: ServeOptions = options.config.as_deref().map(read_options_file).transpose()?.unwrap_or_default();
        let cluster_source = select_source(
            "cluster-secret",
            (options.cluster_secret, options.cluster_secret_file),
            (file.cluster_secret, file.cluster_secret_file),
        )?;
        let api_source =
            select_source("api-key", (options.api_key, options.api_key_file), (file.api_key, file.api_key_file))?;
        let named_keys_path = select_source("named-keys-file", options.named_keys_file, file.named_keys_file)?;
        let secrets = read_secrets("cluster-secret", cluster_source)?;
        let named_keys = named_keys_path.as_deref().map(read_named_keys).transpose()?;
        let mut api_keys = Vec::new();
        if named_keys.is_none() || api_source != (None, None) {
            let secrets = read_secrets("api-key", api_source)?.into_iter().enumerate();
            api_keys.extend(secrets.map(|(index, secret)| ApiKey::create_unnamed(index, secret)));
        }
        for key in named_keys.into_iter().flatten() {
            if let Some(other) = api_keys.iter().find(|other| other.secret == key.secret) {
                bail!("keys.{}.secret in --named-keys-file is also that of {}", key.name, other.name);
            }
            api_keys.push(key);
        }
        ensure!(
            !api_keys.iter().any(|key| secrets.contains(&key.secret)),
            "--api-key must differ from --cluster-secret, as must each named key, because API callers could otherwise act as servers"
        );
        let api_certificate_files = pair_certificate_files(
            "api",
            options.api_certificate_file.or(file.api_certificate_file),
            options.api_private_key_file.or(file.api_private_key_file),
        )?;
        let api_certificate = api_certificate_files.as_ref().map(LoadedCertificate::read).transpose()?;
        let gateway_certificate_files = pair_certificate_files(
            "gateway",
            options.gateway_certificate_file.or(file.gateway_certificate_file),
            options.gateway_private_key_file.or(file.gateway_private_key_file),
        )?;
        let cluster_secrets = Vec::from_iter(secrets.iter().map(Secret::stretch_passphrase));
        // Releases up to 0.2 did not stretch, and their tokens and receipts stay valid.
        let unstretched = secrets.iter().filter(|secret| !cluster_secrets.contains(secret));
        let key_ring = KeyRing::new(cluster_secrets.iter().chain(unstretched).map(Secret::get_text))?;
        Ok(Self { cluster_secrets, key_ring, api_keys, api_certificate, gateway_certificate_files })
    }
}

/// Returns the files of the two options whose names begin with `prefix`.
pub(crate) fn pair_certificate_files(
    prefix: &str,
    certificate_path: Option<PathBuf>,
    private_key_path: Option<PathBuf>,
) -> Result<Option<CertificateFiles>> {
    match (certificate_path, private_key_path) {
        (Some(certificate_path), Some(private_key_path)) => {
            Ok(Some(CertificateFiles { certificate_path, private_key_path }))
        }
        (None, None) => Ok(None),
        _ => bail!("--{prefix}-certificate-file and --{prefix}-private-key-file must be given together"),
    }
}

/// Returns whichever of `option` and `config_value` is set. Neither overrides the other, because a rotation in the
/// overridden one would leave the retired secret valid.
fn select_source<T: Default + PartialEq>(flag: &str, option: T, config_value: T) -> Result<T> {
    if option == T::default() {
        return Ok(config_value);
    }
    ensure!(
        config_value == T::default(),
        "{flag} is set by a flag or a variable, and also in --config; keep only one, so that a rotation takes effect"
    );
    Ok(option)
}

/// The current credentials, and the options that they come from.
pub struct CredentialStore {
    options: ServeOptions,
    current: watch::Sender<Arc<Credentials>>,
    has_failed: AtomicBool,
}

impl CredentialStore {
    pub(crate) fn read(options: ServeOptions) -> Result<Self> {
        let current = watch::Sender::new(Arc::new(Credentials::read(options.clone())?));
        Ok(Self { options, current, has_failed: false.into() })
    }

    pub fn get_current(&self) -> Arc<Credentials> {
        self.current.borrow().clone()
    }

    /// Returns whether the latest [`Self::reload`] has failed.
    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Reads the files again, and changes nothing after any error. It blocks.
    pub fn reload(&self) -> Result<()> {
        let result = Credentials::read(self.options.clone()).and_then(|new| {
            let old = self.get_current();
            ensure!(
                new.cluster_secrets.iter().any(|secret| old.cluster_secrets.contains(secret)),
                "the new --cluster-secret shares no secret with the old one, which would cut this server off; add the new \
                 secret beside the old one first"
            );
            ensure!(
                new.api_certificate.is_some() == old.api_certificate.is_some(),
                "--api-certificate-file can be added or removed only by a restart"
            );
            ensure!(
                new.gateway_certificate_files.is_some() == old.gateway_certificate_files.is_some(),
                "--gateway-certificate-file can be added or removed only by a restart"
            );
            new.gateway_certificate_files.as_ref().map(LoadedCertificate::read).transpose()?;
            tracing::info!(api_keys = new.api_keys.len(), cluster_secrets = new.cluster_secrets.len(), "reloaded the credentials");
            self.current.send_replace(Arc::new(new));
            Ok(())
        });
        self.has_failed.store(result.is_err(), Relaxed);
        result.inspect_err(|error| tracing::error!("the old keys, secrets and certificates stay in use: {error:#}"))
    }

    /// Passes each reload on to the nodes and the gateway.
    pub(crate) async fn apply_reloads(&self, threads: &[ThreadHandle], gateway: Option<&Gateway>) -> Infallible {
        let mut changes = self.current.subscribe();
        loop {
            let key_ring = changes.borrow_and_update().key_ring.clone();
            for thread in threads {
                let key_ring = key_ring.clone();
                thread.call_node(|node| node.set_key_ring(key_ring)).await;
            }
            changes.changed().await.expect("the sender outlives this loop");
            if let Some((gateway, files)) = gateway.zip(self.get_current().gateway_certificate_files.as_ref()) {
                gateway.request_certificate_reload(files);
            }
        }
    }
}

impl fmt::Debug for CredentialStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("CredentialStore").finish_non_exhaustive()
    }
}

#[cfg(test)]
pub(crate) fn create_test_store() -> CredentialStore {
    let [cluster_secret, api_key] = ["0", "1"].map(|digit| Some(digit.repeat(32).into()));
    CredentialStore::read(ServeOptions { cluster_secret, api_key, ..ServeOptions::default() }).unwrap()
}
