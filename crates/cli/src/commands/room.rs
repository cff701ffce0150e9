//! `framelog room`

use std::io::Write;
use std::process::ExitCode;
use std::time::Duration;

use framelog_protocol::Feature;
use framelog_server::api::{CreateRoomRequest, CreateRoomResponse};

use crate::api_client::ApiOptions;

const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a room, and print each seat's token on a line of its own.
    Create(CreateArguments),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    #[command(flatten)]
    api: ApiOptions,
    /// Number of seats
    #[arg(long, default_value_t = 2, value_name = "COUNT")]
    seat_count: usize,
    /// Frames each second
    #[arg(long, default_value_t = 60, value_name = "HZ")]
    tick_hz: u32,
    /// Size of one seat's input
    #[arg(long, default_value_t = 8, value_name = "COUNT")]
    input_bytes: usize,
    /// Number of frames after which the match ends [default: four hours of them]
    #[arg(long, value_name = "COUNT")]
    frame_limit: Option<u32>,
    /// How long the match waits for all players [default: 30000]
    #[arg(long, value_name = "MS")]
    join_timeout_ms: Option<u32>,
    /// Comma-separated features, such as commands,outcomes
    #[arg(long, value_delimiter = ',', value_name = "NAMES")]
    features: Vec<Feature>,
    /// Text that reaches the games and the replay
    #[arg(long, default_value = "", hide_default_value = true, value_name = "TEXT")]
    metadata: String,
    /// Print the API's JSON instead
    #[arg(long)]
    json: bool,
}

pub fn execute_command(Command::Create(arguments): Command) -> anyhow::Result<ExitCode> {
    let CreateArguments {
        api,
        seat_count,
        tick_hz,
        input_bytes,
        frame_limit,
        join_timeout_ms,
        features,
        metadata,
        json,
    } = arguments;
    let request = CreateRoomRequest {
        seat_count,
        tick_hz,
        input_bytes,
        frame_limit,
        join_timeout_ms,
        features,
        metadata,
        ..Default::default()
    };
    let (room, body): (CreateRoomResponse, _) =
        api.call_api("/v1/rooms", Some(serde_json::to_string(&request)?), TIMEOUT)?;
    eprintln!("Created room {}.", room.room_id);
    // A closed pipe, as with `| head`, is not an error.
    _ = writeln!(std::io::stdout(), "{}", if json { body } else { room.tokens.join("\n") });
    Ok(ExitCode::SUCCESS)
}
