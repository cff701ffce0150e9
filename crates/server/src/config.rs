//! The options of `framelog serve`: flags override environment variables, which override the TOML file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use framelog_gateway::{GatewayConfig, StatelessResetKey};
use framelog_protocol::{BootstrapAddress, ServerAddress, ServerId, Zone};
use serde::Deserialize;

use crate::advertised_address::{choose_peer_ip, resolve_advertised_address, resolve_client_address};
use crate::bucket::{Bucket, configure_store};
use crate::credentials::CredentialStore;
use crate::data_directory::read_or_draw_server_id;
use crate::gateway_config::GatewayOptions;
use crate::option_text::{read_options_file, trim_option_value};
use crate::secrets::Secret;

pub(crate) const MAX_THREAD_COUNT: u16 = 64;
const MAX_RETENTION_WITH_BUCKET_S: u32 = 86_400;
const DEFAULT_CLIENT_PORT: u16 = 7700;
const DEFAULT_PEER_PORT: u16 = 7800;
const DEFAULT_API_PORT: u16 = 7900;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum IoBackend {
    /// Kernel UDP sockets
    #[default]
    Socket,
    // It bypasses the kernel's UDP stack, which is most of a server's CPU time. It is off by default because it needs
    // privileges and takes the interface's XDP hook. Turn it on for dedicated machines. See
    // journal/performance/af-xdp.md.
    /// AF_XDP on the interface of --listen; needs CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF and CAP_IPC_LOCK
    Xdp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Bootstrap {
    /// Found a cluster if every seed has an empty disk, and no running cluster contacts them
    #[default]
    Auto,
    // It rules out a second cluster when all seeds lose their disks behind a partition. It is off by default because a
    // first start would never complete. Turn it on once the cluster exists. See journal/registry/metadata-founding.md.
    /// Only join an existing cluster
    Never,
}

/// The options as given. Each key of the TOML file is a field name.
#[derive(Clone, Debug, Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct ServeOptions {
    /// TOML file with any of the other options, written with underscores
    #[arg(long, env = "FRAMELOG_CONFIG", value_name = "FILE")]
    #[serde(skip)]
    pub config: Option<PathBuf>,
    /// Number that is unique in the cluster and constant across restarts [default: drawn, and kept in --data-directory]
    #[arg(long, env = "FRAMELOG_ID")]
    pub id: Option<u32>,
    /// Failure domain; a room's replicas are spread over zones [default: default]
    #[arg(long, env = "FRAMELOG_ZONE")]
    pub zone: Option<String>,
    /// UDP address for players; thread N adds N to the port [default: 127.0.0.1:7700]
    #[arg(long, env = "FRAMELOG_LISTEN", value_name = "IP:PORT")]
    pub listen: Option<SocketAddr>,
    /// Address at which players reach --listen, or an IPv4 and an IPv6 one, separated by a comma [default: the value of --listen]
    #[arg(long, env = "FRAMELOG_ADVERTISE", value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// UDP address for other servers; thread N adds N to the port [default: the IP of --listen, port 7800]
    #[arg(long, env = "FRAMELOG_PEER_LISTEN", value_name = "IP:PORT")]
    pub peer_listen: Option<SocketAddr>,
    /// Address at which other servers reach --peer-listen [default: its value, or for a wildcard the host of --advertise]
    #[arg(long, env = "FRAMELOG_PEER_ADVERTISE", value_name = "HOST:PORT")]
    pub peer_advertise: Option<String>,
    /// TCP address of the HTTP API [default: 127.0.0.1:7900]
    #[arg(long, env = "FRAMELOG_API_LISTEN", value_name = "IP:PORT")]
    pub api_listen: Option<SocketAddr>,
    /// Peer addresses of a few servers of the cluster, separated by commas
    #[arg(long, env = "FRAMELOG_SEEDS", value_name = "HOST:PORT", value_delimiter = ',')]
    pub seeds: Option<Vec<String>>,
    /// Whether this server may found a new cluster [default: auto]
    #[arg(long, env = "FRAMELOG_BOOTSTRAP", value_name = "MODE")]
    pub bootstrap: Option<Bootstrap>,
    /// Host name or address that reaches --listen of any running server; tokens carry it as a last resort
    #[arg(long, env = "FRAMELOG_BOOTSTRAP_ADDRESS", value_name = "HOST:PORT")]
    pub bootstrap_address: Option<String>,
    /// Directory for the WALs and replays [default: framelog-data]
    #[arg(long, env = "FRAMELOG_DATA_DIRECTORY", value_name = "DIRECTORY")]
    pub data_directory: Option<PathBuf>,
    /// Directory on tmpfs that outlasts the process, for the marker that proves a restarted server's disk [default: /dev/shm]
    #[arg(long, env = "FRAMELOG_MARKER_DIRECTORY", value_name = "DIRECTORY")]
    pub marker_directory: Option<PathBuf>,
    /// Number of event loops, at most one per core [default: 1]
    #[arg(long, env = "FRAMELOG_THREADS", value_name = "COUNT")]
    pub threads: Option<u16>,
    /// Secret of 16 or more bytes that all servers share; of several, separated by commas, the first one seals
    #[arg(long, env = "FRAMELOG_CLUSTER_SECRET", value_name = "SECRET", hide_env_values = true)]
    pub cluster_secret: Option<Secret>,
    /// File with the cluster secrets, one per line, without comments
    #[arg(long, env = "FRAMELOG_CLUSTER_SECRET_FILE", value_name = "FILE")]
    pub cluster_secret_file: Option<PathBuf>,
    /// Bearer key of 16 or more bytes for the HTTP API; all of several, separated by commas, are accepted
    #[arg(long, env = "FRAMELOG_API_KEY", value_name = "KEY", hide_env_values = true)]
    pub api_key: Option<Secret>,
    /// File with the API keys, one per line, without comments
    #[arg(long, env = "FRAMELOG_API_KEY_FILE", value_name = "FILE")]
    pub api_key_file: Option<PathBuf>,
    /// TOML file with API keys that have names and scopes; it makes --api-key optional
    #[arg(long, env = "FRAMELOG_NAMED_KEYS_FILE", value_name = "FILE")]
    pub named_keys_file: Option<PathBuf>,
    /// PEM certificate chain, with which the HTTP API accepts only TLS
    #[arg(long, env = "FRAMELOG_API_CERTIFICATE_FILE", value_name = "FILE")]
    pub api_certificate_file: Option<PathBuf>,
    /// PEM private key for --api-certificate-file
    #[arg(long, env = "FRAMELOG_API_PRIVATE_KEY_FILE", value_name = "FILE")]
    pub api_private_key_file: Option<PathBuf>,
    /// Four-seat 60 Hz rooms that one thread can lead; admission leaves room for a lost zone [default: by cores and memory]
    #[arg(long, env = "FRAMELOG_MAX_ROOMS_PER_THREAD", value_name = "COUNT")]
    pub max_rooms_per_thread: Option<u32>,
    // It stops a congested machine from shedding rooms into more congestion. It is off by default because remote players
    // gain when their room leaves such a machine. Turn it on only as described. See journal/scale/overload-cascade.md.
    /// The players of rooms that prefer this server run on its machine, so overload and congestion move no room away [default: false]
    #[arg(long, env = "FRAMELOG_COLOCATED_PLAYERS", value_name = "BOOL")]
    pub colocated_players: Option<bool>,
    /// How long the results and replays of rooms that end from now on are kept, and never less than 60 [default: 3600]
    #[arg(long, env = "FRAMELOG_RETENTION_S", value_name = "SECONDS")]
    pub retention_s: Option<u32>,
    /// S3 bucket that keeps results and replays beyond --retention-s; AWS_* variables give its endpoint and credentials
    #[arg(long, env = "FRAMELOG_ARCHIVE_URL", value_name = "s3://BUCKET/PREFIX")]
    pub archive_url: Option<String>,
    /// How long a drain after SIGTERM may make no progress before the server reports what blocks it [default: 25]
    #[arg(long, env = "FRAMELOG_DRAIN_TIMEOUT_S", value_name = "SECONDS")]
    pub drain_timeout_s: Option<u32>,
    /// Network back end [default: socket]
    #[arg(long, env = "FRAMELOG_IO", value_name = "BACKEND")]
    pub io: Option<IoBackend>,
    /// TCP and UDP address for browsers, and for native players whose network blocks UDP [default: no gateway]
    #[arg(long, env = "FRAMELOG_GATEWAY_LISTEN", value_name = "IP:PORT")]
    pub gateway_listen: Option<SocketAddr>,
    /// TCP port at which native players reach the gateway on the advertised IP addresses [default: that of --gateway-listen]
    #[arg(long, env = "FRAMELOG_GATEWAY_ADVERTISE_PORT", value_name = "PORT")]
    pub gateway_advertise_port: Option<u16>,
    /// Distance between the ports of servers that share an IP address [default: all gateways have the same port]
    #[arg(long, env = "FRAMELOG_GATEWAY_PORT_STRIDE", value_name = "COUNT")]
    pub gateway_port_stride: Option<u16>,
    /// PEM certificate chain of the gateway, read again every hour and on SIGHUP; pages served over HTTPS need one
    #[arg(long, env = "FRAMELOG_GATEWAY_CERTIFICATE_FILE", value_name = "FILE")]
    pub gateway_certificate_file: Option<PathBuf>,
    /// PEM private key for --gateway-certificate-file
    #[arg(long, env = "FRAMELOG_GATEWAY_PRIVATE_KEY_FILE", value_name = "FILE")]
    pub gateway_private_key_file: Option<PathBuf>,
    /// Number of low-priority threads that serve browsers [default: the value of --threads]
    #[arg(long, env = "FRAMELOG_GATEWAY_THREADS", value_name = "COUNT")]
    pub gateway_threads: Option<u16>,
    /// Format of the log on standard error [default: text]
    #[arg(long, env = "FRAMELOG_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
}

/// The validated configuration of a server. The UDP addresses are those of thread 0.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    pub server_id: ServerId,
    pub zone: Zone,
    pub client_listen_address: SocketAddr,
    pub client_advertised_address: ServerAddress,
    pub peer_listen_address: SocketAddr,
    pub peer_advertised_address: SocketAddr,
    pub api_listen_address: SocketAddr,
    /// `HOST:PORT` texts. They are resolved again periodically, because a seed may not exist yet or may move.
    pub seeds: Vec<String>,
    pub bootstrap: Bootstrap,
    pub bootstrap_address: Option<BootstrapAddress>,
    pub data_directory: PathBuf,
    /// `None` selects the default, which the server can do without.
    pub marker_directory: Option<PathBuf>,
    pub thread_count: u16,
    pub credentials: Arc<CredentialStore>,
    pub max_rooms_per_thread: Option<u32>,
    pub has_colocated_players: bool,
    pub retention: Duration,
    pub bucket: Option<Bucket>,
    pub drain_timeout: Duration,
    pub io_backend: IoBackend,
    pub log_format: LogFormat,
    pub gateway: Option<GatewayConfig>,
}

impl ServeOptions {
    /// Reads the configuration and secret files, applies the defaults and validates the result.
    pub fn resolve(self) -> Result<ServerConfig> {
        let file: Self = self.config.as_deref().map(read_options_file).transpose()?.unwrap_or_default();
        let (gateway_flags, gateway_file) = (GatewayOptions::from(&self), GatewayOptions::from(&file));
        let credentials = Arc::new(CredentialStore::read(self.clone())?);
        let zone = parse_zone(self.zone.or(file.zone).as_deref().unwrap_or("default"))?;
        let data_directory = self.data_directory.or(file.data_directory).unwrap_or_else(|| "framelog-data".into());
        check_data_directory(&data_directory)?;
        let server_id = self.id.or(file.id).unwrap_or_else(|| read_or_draw_server_id(&data_directory));
        let open_bucket = |url: String| Bucket::new(&url, configure_store(std::env::vars_os())?);
        let bucket = self.archive_url.or(file.archive_url).map(open_bucket).transpose()?;
        let retention_s = self.retention_s.or(file.retention_s).unwrap_or(3600);
        ensure!(
            bucket.is_none() || retention_s <= MAX_RETENTION_WITH_BUCKET_S,
            "--retention-s must be at most {MAX_RETENTION_WITH_BUCKET_S} with --archive-url, but is {retention_s}: it \
             concerns only the servers' disks, and the bucket's lifecycle rule decides how long results are kept"
        );
        let thread_count = self.threads.or(file.threads).unwrap_or(1);
        ensure!(
            (1..=MAX_THREAD_COUNT).contains(&thread_count),
            "--threads must be between 1 and {MAX_THREAD_COUNT}, but is {thread_count}"
        );
        let client_listen = self.listen.or(file.listen).unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_CLIENT_PORT).into());
        let peer_listen =
            self.peer_listen.or(file.peer_listen).unwrap_or((client_listen.ip(), DEFAULT_PEER_PORT).into());
        let client_advertised = resolve_client_address(self.advertise.or(file.advertise), client_listen)?;
        ensure!(
            self.listen.or(file.listen).is_some() || client_advertised.get_primary().ip().is_loopback(),
            "--advertise {client_advertised} needs --listen, because players cannot reach its default, {client_listen}"
        );
        let mut seeds = self.seeds.or(file.seeds).unwrap_or_default();
        let peer_advertise = self.peer_advertise.or(file.peer_advertise).or_else(|| {
            let is_wildcard = peer_listen.ip().is_unspecified();
            let client_ip = client_advertised.get_primary().ip();
            is_wildcard.then(|| SocketAddr::new(choose_peer_ip(client_ip, &seeds), peer_listen.port()).to_string())
        });
        let peer_advertised = resolve_advertised_address("peer-advertise", peer_advertise, peer_listen)?;
        for (flag, address) in [
            ("listen", client_listen),
            ("peer-listen", peer_listen),
            ("advertise", client_advertised.get_primary()),
            ("peer-advertise", peer_advertised),
        ] {
            let (port, max_port) = (address.port(), u16::MAX - (thread_count - 1));
            ensure!(
                (1..=max_port).contains(&port),
                "the port of --{flag} must be between 1 and {max_port}, but is {port}"
            );
        }
        seeds = seeds.iter().map(|seed| seed.trim().to_owned()).filter(|seed| !seed.is_empty()).collect();
        for seed in &seeds {
            let is_host = |host: &str| !host.is_empty() && !host.contains(['/', ' ']);
            let is_valid =
                seed.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && port.parse::<u16>().is_ok());
            ensure!(is_valid, "each of --seeds must have the form HOST:PORT, but one is {seed:?}");
        }
        let bootstrap_address = (self.bootstrap_address.or(file.bootstrap_address))
            .map(|text| text.parse().with_context(|| format!("cannot use --bootstrap-address {text:?}")));
        let max_rooms_per_thread = self.max_rooms_per_thread.or(file.max_rooms_per_thread);
        ensure!(max_rooms_per_thread != Some(0), "--max-rooms-per-thread must be at least 1");
        let current_credentials = credentials.get_current();
        let key_texts = Vec::from_iter(current_credentials.cluster_secrets.iter().map(Secret::get_text));
        let stateless_reset_key = StatelessResetKey::derive(&key_texts, ServerId(server_id));
        Ok(ServerConfig {
            server_id: ServerId(server_id),
            zone,
            client_listen_address: client_listen,
            client_advertised_address: client_advertised,
            peer_listen_address: peer_listen,
            peer_advertised_address: peer_advertised,
            api_listen_address: self
                .api_listen
                .or(file.api_listen)
                .unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into()),
            seeds,
            bootstrap: self.bootstrap.or(file.bootstrap).unwrap_or_default(),
            bootstrap_address: bootstrap_address.transpose()?,
            data_directory,
            marker_directory: self.marker_directory.or(file.marker_directory),
            thread_count,
            credentials,
            max_rooms_per_thread,
            has_colocated_players: self.colocated_players.or(file.colocated_players).unwrap_or(false),
            retention: Duration::from_secs(retention_s.into()),
            bucket,
            drain_timeout: Duration::from_secs(self.drain_timeout_s.or(file.drain_timeout_s).unwrap_or(25).into()),
            io_backend: self.io.or(file.io).unwrap_or_default(),
            log_format: self.log_format.or(file.log_format).unwrap_or_default(),
            gateway: gateway_flags.resolve(
                gateway_file,
                client_listen,
                client_advertised.get_primary().port(),
                thread_count,
                stateless_reset_key,
            )?,
        })
    }
}

/// Any other character is the syntax of a template or an environment file, and would silently name another zone.
fn parse_zone(text: &str) -> Result<Zone> {
    let name = trim_option_value(text);
    let is_valid = name.chars().all(|character| character.is_alphanumeric() || " -_.:/".contains(character));
    let zone = Zone::from(name).ok().filter(|zone| is_valid && !zone.is_empty());
    zone.with_context(|| {
        format!("--zone must have 1 to 32 bytes of letters, digits, spaces and -_.:/, but is {name:?}")
    })
}

/// Refuses to create a directory whose name a shell or a template should have expanded: it is on another disk.
fn check_data_directory(path: &Path) -> Result<()> {
    let text = path.to_string_lossy();
    ensure!(
        path.exists() || !(text.starts_with('~') || text.contains(['"', '\'', '$', '{'])),
        "--data-directory {text:?} has a quote or a placeholder; correct it, or create that directory"
    );
    Ok(())
}
