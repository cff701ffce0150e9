//! `framelog replay`: inspects and verifies the replay file of an ended room.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use framelog_arena::Arena;
use framelog_client::{FrameInputs, MissedReason, ReplaySession, Request, RequestSource, SeatInput};
use framelog_protocol::{Phase, Replay};
use framelog_server::api::TimelineResponse;
use serde_json::json;

/// The largest file that a room can produce is below this: four hours of 1,024 changing bytes at 120 Hz.
const MAX_FILE_BYTES: u64 = 2 << 30;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the room's settings, result and missed inputs as JSON.
    Inspect {
        file: PathBuf,
        /// Also simulate the match as an arena game, and print each seat's knockouts.
        #[arg(long)]
        arena: bool,
    },
    /// Print every frame's inputs as JSON Lines.
    Frames { file: PathBuf },
    /// Check the file's digest and hash chain. Exits with 1 if the file is damaged, is partial or is not the expected match.
    Verify {
        file: PathBuf,
        /// The `history_hash` that the room API reports. Without it, a file that was rewritten as a whole passes.
        #[arg(long, value_name = "HEX", value_parser = parse_history_hash)]
        history_hash: Option<u64>,
    },
}

fn parse_history_hash(text: &str) -> Result<u64, &'static str> {
    u64::from_str_radix(text, 16).map_err(|_| "expected up to 16 hexadecimal digits")
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (Action::Inspect { file: path, .. } | Action::Frames { file: path } | Action::Verify { file: path, .. }) =
        &arguments.action;
    let file = read_file(path).with_context(|| format!("cannot read {}", path.display()))?;
    let describe_failure = || format!("{} is not a valid replay", path.display());
    let output = &mut BufWriter::new(std::io::stdout().lock());
    let write_result = match arguments.action {
        Action::Inspect { arena, .. } => {
            writeln!(output, "{:#}", summarize_replay(&file, arena).with_context(describe_failure)?)
        }
        Action::Frames { .. } => {
            let session = ReplaySession::from_partial_file(&file).with_context(describe_failure)?;
            visit_frames(session, |frame, inputs| write_frame(output, frame, inputs))
        }
        Action::Verify { history_hash, .. } => match verify_replay(&file, history_hash) {
            Ok(description) => writeln!(output, "valid: {description}"),
            Err(error) => {
                eprintln!("{}: {error}", describe_failure());
                return Ok(ExitCode::FAILURE);
            }
        },
    };
    match write_result.and_then(|()| output.flush()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error).context("cannot write to standard output"),
        _ => Ok(ExitCode::SUCCESS),
    }
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let byte_count = std::fs::metadata(path)?.len();
    ensure!(byte_count <= MAX_FILE_BYTES, "it has {byte_count} bytes, and a replay has at most {MAX_FILE_BYTES}");
    // Pipes and devices have no length.
    read_with_limit(File::open(path)?, MAX_FILE_BYTES)
}

fn read_with_limit(reader: impl Read, max_bytes: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.take(max_bytes + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_bytes, "it has over {max_bytes} bytes, which is the limit for a replay");
    Ok(bytes)
}

fn verify_replay(file: &[u8], expected_hash: Option<u64>) -> anyhow::Result<String> {
    let Replay { room_id, history, .. } = Replay::decode(file)?;
    let hash = history.get_hash();
    let expected_hash = expected_hash.unwrap_or(hash);
    ensure!(hash == expected_hash, "its history hash is {hash:016x}, but --history-hash is {expected_hash:016x}");
    Ok(format!("room {room_id}, {} frames, history hash {hash:016x}", history.get_frame_count()))
}

fn visit_frames(
    mut session: ReplaySession,
    mut visit: impl FnMut(u32, FrameInputs<'_>) -> std::io::Result<()>,
) -> std::io::Result<()> {
    while !session.has_ended() {
        session.advance(u32::MAX);
        while let Some(request) = session.poll_request() {
            if let Request::ConfirmFrame { frame, inputs, .. } = request {
                visit(frame, inputs)?;
            }
        }
    }
    Ok(())
}

fn write_frame(output: &mut impl Write, frame: u32, inputs: FrameInputs<'_>) -> std::io::Result<()> {
    write!(output, r#"{{"frame":{frame},"inputs":["#)?;
    for (seat, input) in inputs.iter().enumerate() {
        output.write_all(if seat == 0 { b"" } else { b"," })?;
        match input {
            SeatInput::Input(bytes) => write!(output, r#""{}""#, hex::encode(bytes))?,
            SeatInput::Missed(MissedReason::Late) => output.write_all(br#"{"missed":"late"}"#)?,
            SeatInput::Missed(MissedReason::Absent) => output.write_all(br#"{"missed":"absent"}"#)?,
            SeatInput::Missed(MissedReason::Left) => output.write_all(br#"{"missed":"left"}"#)?,
        }
    }
    for (index, command) in inputs.iter_commands().enumerate() {
        let separator = if index == 0 { r#"],"commands":["# } else { "," };
        write!(output, "{separator}{}", json!({ "seat": command.seat, "payload": hex::encode(command.payload) }))?;
    }
    output.write_all(b"]}\n")
}

fn summarize_replay(file: &[u8], simulates_arena: bool) -> anyhow::Result<serde_json::Value> {
    let Replay { room_id, history, .. } = Replay::decode_partial(file)?;
    let settings = history.get_settings();
    let end = if let Phase::Ended(end) = history.get_phase() { Some(end) } else { None };
    let mut arena = simulates_arena.then(|| Arena::new(settings.seat_count));
    let mut missed_counts = vec![[0u32; 3]; settings.seat_count];
    visit_frames(ReplaySession::from_partial_file(file)?, |_, inputs| {
        for (counts, input) in missed_counts.iter_mut().zip(inputs.iter()) {
            if let SeatInput::Missed(reason) = input {
                counts[reason as usize] += 1;
            }
        }
        arena.iter_mut().for_each(|arena| arena.advance(inputs));
        Ok(())
    })?;

    let seats = missed_counts.iter().map(|[late, absent, left]| {
        json!({ "late_frame_count": late, "absent_frame_count": absent, "left_frame_count": left })
    });
    let report = history.build_report();
    let find_player = |seat: usize| report.as_ref()?.seats[seat].player_id.as_deref();
    let mut summary = json!({
        "room_id": room_id.to_string(),
        "seat_count": settings.seat_count,
        "tick_hz": settings.tick_hz,
        "input_bytes": settings.input_bytes,
        "metadata": history.get_creation().metadata,
        "players": (0..settings.seat_count).map(find_player).collect::<Vec<_>>(),
        "timeline": report.as_ref().map(TimelineResponse::from),
        "frame_count": history.get_frame_count(),
        "is_partial": end.is_none(),
        "end_reason": end.map(|end| end.reason),
        "history_hash": format!("{:016x}", history.get_hash()),
        "last_agreed_checksum_frame": end.and_then(|end| end.last_agreed_frame).filter(|_| history.get_desync().is_none()),
        "desync": history.get_desync().map(|desync| {
            json!({ "frame": desync.frame, "minority_seats": desync.minority.iter().collect::<Vec<_>>() })
        }),
        "seats": seats.collect::<Vec<_>>(),
    });
    if let Some(arena) = arena {
        let knockout_counts: Vec<_> = arena.get_fighters().iter().map(|fighter| fighter.knockout_count).collect();
        summary["arena"] =
            json!({ "state_hash": format!("{:016x}", arena.compute_hash()), "knockout_counts": knockout_counts });
    }
    Ok(summary)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_refused_at_its_first_byte_past_the_limit() {
        let mut stream = std::io::repeat(0).take(1_000);
        assert!(read_with_limit(&mut stream, 100).unwrap_err().to_string().contains("over 100 bytes"));
        assert_eq!(stream.limit(), 899);
        assert_eq!(read_with_limit(stream, 899).unwrap().len(), 899);
    }
}
