//! The `--gateway-*` options.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use framelog_gateway::{GatewayConfig, StatelessResetKey};
use framelog_protocol::GatewayPorts;

use crate::config::{MAX_THREAD_COUNT, ServeOptions};
use crate::credentials::pair_certificate_files;

/// A browser holds two connections to each of its room's three replicas, so this serves 2,000 browser players per leader.
const MAX_CONNECTIONS_PER_THREAD: usize = 12_000;

pub(crate) struct GatewayOptions {
    listen: Option<SocketAddr>,
    advertise_port: Option<u16>,
    port_stride: Option<u16>,
    certificate_file: Option<PathBuf>,
    private_key_file: Option<PathBuf>,
    threads: Option<u16>,
}

impl From<&ServeOptions> for GatewayOptions {
    fn from(options: &ServeOptions) -> Self {
        Self {
            listen: options.gateway_listen,
            advertise_port: options.gateway_advertise_port,
            port_stride: options.gateway_port_stride,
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
        let certificate_files = pair_certificate_files(
            "gateway",
            self.certificate_file.or(file.certificate_file),
            self.private_key_file.or(file.private_key_file),
        )?;
        let threads = self.threads.or(file.threads);
        let (advertise_port, port_stride) =
            (self.advertise_port.or(file.advertise_port), self.port_stride.or(file.port_stride));
        let Some(listen_address) = self.listen.or(file.listen) else {
            ensure!(
                certificate_files.is_none() && threads.or(advertise_port).or(port_stride).is_none(),
                "the other --gateway options need --gateway-listen"
            );
            return Ok(None);
        };
        let thread_count = threads.unwrap_or(server_thread_count);
        ensure!(
            (1..=MAX_THREAD_COUNT).contains(&thread_count),
            "--gateway-threads must be between 1 and {MAX_THREAD_COUNT}, but is {thread_count}"
        );
        ensure!(advertise_port != Some(0), "--gateway-advertise-port must be between 1 and 65535, but is 0");
        if let Some(stride) = port_stride {
            ensure!(
                stride >= server_thread_count,
                "--gateway-port-stride must be at least --threads = {server_thread_count}, but is {stride}"
            );
        }
        let advertised_ports = GatewayPorts {
            port: advertise_port.unwrap_or(listen_address.port()),
            first_client_port: advertised_port,
            stride: port_stride.unwrap_or(0),
        };
        // A socket on `[::]` accepts IPv4 too, and a host may have no `::1`.
        let local_ip =
            if client_listen.ip().is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { client_listen.ip() };
        let build_route = |index| (advertised_port + index, SocketAddr::new(local_ip, client_listen.port() + index));
        Ok(Some(GatewayConfig {
            listen_address,
            advertised_ports,
            certificate_files,
            routes: (0..server_thread_count).map(build_route).collect(),
            thread_count: thread_count.into(),
            max_connection_count: usize::from(thread_count) * MAX_CONNECTIONS_PER_THREAD,
            stateless_reset_key,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_listen_address_needs_no_ipv6_loopback() {
        let options =
            GatewayOptions::from(&ServeOptions { gateway_listen: "0.0.0.0:443".parse().ok(), ..Default::default() });
        let file_options = GatewayOptions::from(&ServeOptions::default());
        let key = StatelessResetKey::derive(&["secret"], framelog_protocol::ServerId(0));
        let config = options.resolve(file_options, "[::]:7700".parse().unwrap(), 7700, 1, key);
        assert_eq!(Vec::from_iter(config.unwrap().unwrap().routes), [(7700, "127.0.0.1:7700".parse().unwrap())]);
    }
}
