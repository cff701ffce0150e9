//! The `--gateway-*` options.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use framelog_gateway::{CertificateFiles, GatewayConfig, StatelessResetKey};

use crate::config::{MAX_THREAD_COUNT, ServeOptions};

/// A browser holds a connection to each of its room's three replicas, so this serves 2,000 browser players per leader.
const MAX_CONNECTIONS_PER_THREAD: usize = 6000;

pub(crate) struct GatewayOptions {
    listen: Option<SocketAddr>,
    certificate_file: Option<PathBuf>,
    private_key_file: Option<PathBuf>,
    threads: Option<u16>,
}

impl From<&ServeOptions> for GatewayOptions {
    fn from(options: &ServeOptions) -> Self {
        Self {
            listen: options.gateway_listen,
            certificate_file: options.gateway_certificate_file.clone(),
            private_key_file: options.gateway_private_key_file.clone(),
            threads: options.gateway_threads,
        }
    }
}

impl GatewayOptions {
    /// Returns a gateway that routes each advertised client port to the socket of its server thread.
    pub fn resolve(
        self,
        file: Self,
        client_listen: SocketAddr,
        advertised_port: u16,
        server_thread_count: u16,
        stateless_reset_key: StatelessResetKey,
    ) -> Result<Option<GatewayConfig>> {
        let certificate_files =
            match (self.certificate_file.or(file.certificate_file), self.private_key_file.or(file.private_key_file)) {
                (Some(certificate_path), Some(private_key_path)) => {
                    Some(CertificateFiles { certificate_path, private_key_path })
                }
                (None, None) => None,
                _ => bail!("--gateway-certificate-file and --gateway-private-key-file must be given together"),
            };
        let threads = self.threads.or(file.threads);
        let Some(listen_address) = self.listen.or(file.listen) else {
            ensure!(
                certificate_files.is_none() && threads.is_none(),
                "the other --gateway options need --gateway-listen"
            );
            return Ok(None);
        };
        let thread_count = threads.unwrap_or(server_thread_count);
        ensure!(
            (1..=MAX_THREAD_COUNT).contains(&thread_count),
            "--gateway-threads must be between 1 and {MAX_THREAD_COUNT}, but is {thread_count}"
        );
        let local_ip = match client_listen.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        let build_route = |index| (advertised_port + index, SocketAddr::new(local_ip, client_listen.port() + index));
        Ok(Some(GatewayConfig {
            listen_address,
            certificate_files,
            routes: (0..server_thread_count).map(build_route).collect(),
            thread_count: thread_count.into(),
            max_connection_count: usize::from(thread_count) * MAX_CONNECTIONS_PER_THREAD,
            stateless_reset_key,
        }))
    }
}
