//! The TLS configuration of both transports.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, Result, ensure};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use wtransport::Identity;
use wtransport::tls::self_signed::time::{Duration, OffsetDateTime};

use crate::CertificateFiles;

/// Browsers accept a certificate by its hash only if it is valid for at most 14 days.
const SELF_SIGNED_VALIDITY_DAYS: u32 = 13;

static CERTIFICATE_EXPIRY_UNIX_S: AtomicI64 = AtomicI64::new(0);

/// Returns when the certificate that this process has last loaded from a file expires, or 0 if it has loaded none.
pub fn get_certificate_expiry_unix_s() -> i64 {
    CERTIFICATE_EXPIRY_UNIX_S.load(Ordering::Relaxed)
}

/// A certificate chain and its private key, for the gateway or the HTTP API.
pub struct LoadedCertificate {
    pub tls_config: Arc<ServerConfig>,
    /// When the first of the certificates in the chain expires.
    pub expiry_unix_s: i64,
}

impl LoadedCertificate {
    /// It blocks.
    pub fn read(CertificateFiles { certificate_path, private_key_path }: &CertificateFiles) -> Result<Self> {
        let read_pem = |path| anyhow::Ok(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}').to_owned());
        let read_chain = || {
            let pem = read_pem(certificate_path)?;
            let chain = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>()?;
            ensure!(!chain.is_empty(), "the file has no PEM certificate");
            Ok(chain)
        };
        let read_key = || anyhow::Ok(PrivateKeyDer::from_pem_slice(read_pem(private_key_path)?.as_bytes())?);
        let chain =
            read_chain().with_context(|| format!("cannot read certificates from {}", certificate_path.display()))?;
        let key =
            read_key().with_context(|| format!("cannot read a private key from {}", private_key_path.display()))?;
        let validities = chain
            .iter()
            .map(|bytes| Ok(x509_parser::parse_x509_certificate(bytes)?.1.validity().clone()))
            .collect::<Result<Vec<_>>>()
            .with_context(|| format!("cannot parse a certificate in {}", certificate_path.display()))?;
        let tls_config = build_tls_config(chain, key).with_context(|| {
            format!("cannot use {} with {}", certificate_path.display(), private_key_path.display())
        })?;
        // A refusal would take the server from its native players too, and could not help a running one.
        for (chain_index, validity) in validities.iter().enumerate().filter(|(_, validity)| !validity.is_valid()) {
            tracing::error!(
                chain_index,
                path = %certificate_path.display(),
                not_before = %validity.not_before,
                not_after = %validity.not_after,
                "nobody can connect with TLS, because the certificate has expired or is not valid yet"
            );
        }
        let expiry_unix_s = validities.iter().map(|validity| validity.not_after.timestamp()).fold(i64::MAX, i64::min);
        Ok(Self { tls_config: Arc::new(tls_config), expiry_unix_s })
    }
}

pub(crate) struct Credentials {
    pub tls_config: ServerConfig,
    pub web_socket_acceptor: TlsAcceptor,
    /// The SHA-256 hash of a self-signed certificate in hexadecimal, or empty.
    pub certificate_hash: String,
}

impl Credentials {
    pub async fn load(files: Option<&CertificateFiles>) -> Result<Self> {
        let Some(files) = files.cloned() else { return Self::create_self_signed() };
        let LoadedCertificate { tls_config, expiry_unix_s } =
            tokio::task::spawn_blocking(move || LoadedCertificate::read(&files)).await??;
        CERTIFICATE_EXPIRY_UNIX_S.store(expiry_unix_s, Ordering::Relaxed);
        let web_socket_acceptor = tls_config.clone().into();
        Ok(Self { tls_config: Arc::unwrap_or_clone(tls_config), web_socket_acceptor, certificate_hash: String::new() })
    }

    fn create_self_signed() -> Result<Self> {
        // The validity starts a day early, for browsers whose clock is behind.
        let identity = Identity::self_signed_builder()
            .subject_alt_names(["localhost"])
            .not_before(OffsetDateTime::now_utc() - Duration::DAY)
            .validity_days(SELF_SIGNED_VALIDITY_DAYS)
            .build()?;
        let certificate = &identity.certificate_chain().as_slice()[0];
        let key = PrivateKeyDer::Pkcs8(identity.private_key().secret_der().to_vec().into());
        let tls_config = build_tls_config(vec![certificate.der().to_vec().into()], key)?;
        Ok(Self {
            web_socket_acceptor: Arc::new(tls_config.clone()).into(),
            tls_config,
            certificate_hash: hex::encode(certificate.hash().as_ref()),
        })
    }
}

fn build_tls_config(chain: Vec<CertificateDer<'static>>, key: PrivateKeyDer<'static>) -> Result<ServerConfig> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but the payload has its own symmetric key")]
    let builder = ServerConfig::builder_with_provider(Arc::new(ring::default_provider()));
    Ok(builder.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key)?)
}
