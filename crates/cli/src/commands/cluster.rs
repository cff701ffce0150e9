//! `framelog cluster`: a local cluster for a developer's own game.

use std::num::NonZeroU16;
use std::process::ExitCode;
use std::time::Duration;

use framelog_runner::{ClusterOptions, Emulation, LocalCluster, check_interruption};
use framelog_scenario::{Distribution, FaultDirection, Impairment, Impairments, PacketEffect, RemoteSet};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of server processes; at least 3.
    #[arg(long, default_value_t = 3, value_name = "COUNT")]
    servers: usize,
    /// The number of event loops of each server.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    threads: u16,
    /// Also accept browsers and native clients without UDP, and print the gateway URL for each server.
    #[arg(long)]
    gateways: bool,
    /// Use fixed loopback ports: 33 for each server, from this one. Server 0's API is on PORT + 1. Default: free ports.
    #[arg(long, value_name = "PORT")]
    first_port: Option<NonZeroU16>,
    /// The API key, of 16 or more ASCII letters, digits and hyphens. Default: a random key.
    #[arg(long, value_name = "KEY")]
    api_key: Option<String>,
    #[command(flatten)]
    network: NetworkOptions,
    /// More flags of `framelog serve` for each server.
    #[arg(last = true, value_name = "SERVER_FLAGS")]
    server_arguments: Vec<String>,
}

/// The network between the players and the servers.
#[derive(clap::Args)]
struct NetworkOptions {
    /// Add this round trip between players and servers, half in each direction.
    #[arg(long, default_value_t = 0, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=5000))]
    rtt_ms: u16,
    /// Add a random extra of up to this much to the round trip, which also reorders datagrams.
    #[arg(long, default_value_t = 0, value_name = "MS", value_parser = clap::value_parser!(u16).range(..=5000))]
    jitter_ms: u16,
    /// Drop this share of the players' datagrams in each direction.
    #[arg(long, default_value_t = 0.0, value_name = "PERCENT")]
    loss_percent: f64,
}

impl NetworkOptions {
    /// Returns `None` if the network is unimpaired.
    fn build_impairments(&self) -> anyhow::Result<Option<Impairments>> {
        let Self { rtt_ms, jitter_ms, loss_percent } = *self;
        anyhow::ensure!(
            (0.0..=100.0).contains(&loss_percent),
            "--loss-percent must be between 0 and 100, but is {loss_percent}"
        );
        let delay_ms = Distribution::Uniform { min: f64::from(rtt_ms) / 2.0, max: f64::from(rtt_ms + jitter_ms) / 2.0 };
        let effects = [PacketEffect::Drop { probability: loss_percent / 100.0 }, PacketEffect::Delay { delay_ms }];
        let impairments = effects.map(|effect| Impairment::Network {
            remotes: RemoteSet::Clients { fraction: 1.0, salt: 0 },
            direction: FaultDirection::Both,
            effect,
        });
        Ok((rtt_ms > 0 || jitter_ms > 0 || loss_percent > 0.0).then(|| Impairments(impairments.into())))
    }
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let impairments = arguments.network.build_impairments()?;
    framelog_runner::install_signal_handlers()?;
    let mut cluster = LocalCluster::start(ClusterOptions {
        server_arguments: arguments.server_arguments,
        thread_count: arguments.threads,
        has_gateways: arguments.gateways,
        first_port: arguments.first_port,
        api_key: arguments.api_key,
        emulation: impairments.as_ref().map(|_| Emulation::default()),
        ..ClusterOptions::new(std::env::current_exe()?, arguments.servers)
    })?;
    if let Some(impairments) = impairments {
        (0..cluster.get_server_count()).for_each(|index| cluster.set_impairments(index, impairments.clone()));
    }
    for index in (0..cluster.get_server_count()).filter(|_| arguments.gateways) {
        let (client_address, gateway_address) =
            (cluster.get_client_addresses(index)[0], cluster.get_gateway_address(index));
        println!("The gateway URL for {client_address} is http://{gateway_address}");
    }
    print_instructions(&cluster);
    while check_interruption().is_ok() {
        while let Some((index, status)) = cluster.poll_exit() {
            println!("Server {index} ended with {status}; starting it again.");
            // The pause lets a developer watch the failover, and keeps a server that cannot start from spinning.
            std::thread::sleep(Duration::from_secs(1));
            cluster.start_server(index, Default::default())?;
            println!("Server {index} has pid {}.", cluster.get_pid(index).unwrap_or_default());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(ExitCode::SUCCESS)
}

fn print_instructions(cluster: &LocalCluster) {
    println!("{:<8}{:<10}{:<25}{:<18}log", "server", "pid", "API", "players (UDP)");
    for index in 0..cluster.get_server_count() {
        println!(
            "{index:<8}{:<10}{:<25}{:<18}{}",
            cluster.get_pid(index).unwrap_or_default(),
            cluster.get_api_client(index).get_base_url(),
            cluster.get_client_addresses(index)[0].to_string(),
            cluster.get_log_path(index).display()
        );
    }
    let (url, api_key) = (cluster.get_api_client(0).get_base_url(), cluster.get_api_key());
    let body = r#"{"seat_count":4,"tick_hz":60,"input_bytes":8}"#;
    println!("\nCreate a room, and give each player one of the tokens in the reply:\n");
    println!(
        "curl {url}/v1/rooms -H 'Authorization: Bearer {api_key}' -H 'Content-Type: application/json' -d '{body}'"
    );
    println!("\nOr print only the tokens, by default of two seats:\n");
    println!("framelog room create --url {url} --api-key {api_key}");
    println!("\nKill a server to try a failover; it is restarted. Ctrl-C stops the cluster and deletes its data.");
}
