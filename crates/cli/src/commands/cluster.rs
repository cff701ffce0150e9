//! `framelog cluster`: a local cluster for a developer's own game.

use std::num::NonZeroU16;
use std::process::ExitCode;
use std::time::Duration;

use framelog_runner::{ClusterOptions, LocalCluster, check_interruption};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of server processes; at least 3.
    #[arg(long, default_value_t = 3, value_name = "COUNT")]
    servers: usize,
    /// The number of event loops of each server.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    threads: u16,
    /// Also accept browser clients, and print the gateway URL for each server.
    #[arg(long)]
    gateways: bool,
    /// Use fixed loopback ports: 33 for each server, from this one. Server 0's API is on PORT + 1. Default: free ports.
    #[arg(long, value_name = "PORT")]
    first_port: Option<NonZeroU16>,
    /// The API key, of 16 or more ASCII letters, digits and hyphens. Default: a random key.
    #[arg(long, value_name = "KEY")]
    api_key: Option<String>,
    /// More flags of `framelog serve` for each server.
    #[arg(last = true, value_name = "SERVER_FLAGS")]
    server_arguments: Vec<String>,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    framelog_runner::install_signal_handlers()?;
    let mut cluster = LocalCluster::start(ClusterOptions {
        server_arguments: arguments.server_arguments,
        thread_count: arguments.threads,
        has_gateways: arguments.gateways,
        first_port: arguments.first_port,
        api_key: arguments.api_key,
        ..ClusterOptions::new(std::env::current_exe()?, arguments.servers)
    })?;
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
    println!("\nKill a server to try a failover; it is restarted. Ctrl-C stops the cluster and deletes its data.");
}
