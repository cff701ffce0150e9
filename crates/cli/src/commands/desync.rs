//! `framelog desync`: compares the dumps of two players.

use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use framelog_client::{DesyncDump, MAX_RETAINED_STATE_BYTES};

/// A dump's two states share one limit.
const MAX_FILE_BYTES: usize = MAX_RETAINED_STATE_BYTES + 1024;
const BYTES_PER_ROW: usize = 8;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the bytes in which two players' states differ. Exits with 1 if there are any.
    Diff {
        first_file: PathBuf,
        second_file: PathBuf,
        /// The most rows to print, of up to 8 bytes each.
        #[arg(long, default_value_t = 100, value_name = "COUNT")]
        max_rows: usize,
    },
    /// Write a dump's state to standard output, as the game has serialized it.
    Extract {
        file: PathBuf,
        /// Write the state before the faulty frame instead.
        #[arg(long)]
        previous: bool,
    },
}

fn read_dump(path: &Path) -> anyhow::Result<DesyncDump> {
    let mut file = Vec::new();
    let byte_count = File::open(path)
        .and_then(|reader| reader.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut file))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(byte_count <= MAX_FILE_BYTES, "{} exceeds the {MAX_FILE_BYTES} bytes of a desync dump", path.display());
    DesyncDump::from_bytes(&file).with_context(|| format!("{} is not a valid desync dump", path.display()))
}

pub fn execute_command(command: Command) -> anyhow::Result<ExitCode> {
    let output = &mut BufWriter::new(io::stdout().lock());
    let (write_result, has_difference) = match command {
        Command::Diff { first_file, second_file, max_rows } => {
            let dumps = [read_dump(&first_file)?, read_dump(&second_file)?];
            let [first_name, second_name] =
                dumps.each_ref().map(|dump| format!("frame {} of room {}", dump.state.frame, dump.room_id));
            ensure!(
                first_name == second_name,
                "{} has {first_name}, but {} has {second_name}",
                first_file.display(),
                second_file.display()
            );
            (write_differences(output, &dumps, max_rows), dumps[0].state != dumps[1].state)
        }
        Command::Extract { file, previous } => {
            let dump = read_dump(&file)?;
            let state = if previous { dump.previous_state } else { Some(dump.state) };
            let state = state.with_context(|| format!("{} has no previous state", file.display()))?;
            (output.write_all(&state.bytes), false)
        }
    };
    match write_result.and_then(|()| output.flush()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error).context("cannot write to standard output"),
        _ => Ok(ExitCode::from(u8::from(has_difference))),
    }
}

/// Iterates over the runs of differing bytes, in rows. A byte that only one state has differs too.
fn iter_different_ranges(first: &[u8], second: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let (is_different, mut end) = (|offset: &usize| first.get(*offset) != second.get(*offset), 0);
    std::iter::from_fn(move || {
        let start = (end..first.len().max(second.len())).find(is_different)?;
        end = start + (start..start + BYTES_PER_ROW).take_while(is_different).count();
        Some(start..end)
    })
}

fn format_bytes(state: &[u8], range: Range<usize>) -> String {
    Vec::from_iter(range.map(|offset| state.get(offset).map_or("--".into(), |byte| format!("{byte:02x}")))).join(" ")
}

fn write_differences(output: &mut impl Write, dumps: &[DesyncDump; 2], max_row_count: usize) -> io::Result<()> {
    let [first, second] = dumps.each_ref().map(|dump| &dump.state.bytes[..]);
    let [first_name, second_name] = dumps
        .each_ref()
        .map(|dump| format!("seat {}", Vec::from_iter(dump.local_seats.iter().map(|seat| seat.to_string())).join(",")));
    let different_count: usize = iter_different_ranges(first, second).map(|range| range.len()).sum();
    let DesyncDump { room_id, state, .. } = &dumps[0];
    let byte_count = first.len().max(second.len());
    writeln!(output, "Room {room_id}, after frame {}: {different_count} of {byte_count} bytes differ.", state.frame)?;
    if first.len() != second.len() {
        writeln!(
            output,
            "The state of {first_name} has {} bytes, and that of {second_name} {}.",
            first.len(),
            second.len()
        )?;
    }
    if different_count == 0 {
        return writeln!(output, "If their checksums differ, those cover something that the retained state lacks.");
    }
    let previous_states = dumps[0].previous_state.as_ref().zip(dumps[1].previous_state.as_ref());
    let previous_states = previous_states.filter(|(first, second)| first.frame == second.frame);
    if let Some((first, _)) = previous_states.filter(|(first, second)| first != second) {
        writeln!(
            output,
            "The states already differed after frame {}, in bytes that no compared checksum covers.",
            first.frame
        )?;
    }
    let common_state = previous_states.filter(|(first, second)| first == second).map(|(first, _)| first);
    let mut write_row = |cells: [String; 4]| {
        writeln!(output, "{}", format!("{:<20}{:<25}{:<25}{}", cells[0], cells[1], cells[2], cells[3]).trim_end())
    };
    let common_name = common_state.map(|state| format!("both after frame {}", state.frame));
    write_row(["offset".into(), first_name, second_name, common_name.unwrap_or_default()])?;
    let mut ranges = iter_different_ranges(first, second);
    for range in ranges.by_ref().take(max_row_count) {
        let offset = format!("{0} ({0:#x})", range.start);
        let common_bytes = common_state.map(|state| format_bytes(&state.bytes, range.clone())).unwrap_or_default();
        write_row([offset, format_bytes(first, range.clone()), format_bytes(second, range), common_bytes])?;
    }
    match ranges.count() {
        0 => Ok(()),
        row_count => writeln!(output, "{row_count} more rows are omitted; see --max-rows."),
    }
}
