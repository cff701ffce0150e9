//! A record on disk: `scenario.toml`, `run.json` and one event file for each shard.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use framelog_protocol::{MAX_MATCH_DURATION_S, MAX_TICK_HZ};
use framelog_scenario::{Scenario, Size};
use serde::{Deserialize, Serialize};
use serde_json::json;
use slab::Slab;

use crate::event_file::{get_event_file_path, read_event_file};
use crate::recorder::Entry;
use crate::{RECORD_FORMAT_VERSION, Recorder, Report, Role, RoomHandle, ShardResult, Timeline};

const SCENARIO_FILE_NAME: &str = "scenario.toml";
const RUN_FILE_NAME: &str = "run.json";
/// Bounds the times and sizes in an event file, so that a forged one cannot exhaust memory.
const MAX_TIME_US: u64 = 1 << 48;
const MAX_RECORDED_SEAT_COUNT: usize = 4096;

#[derive(Serialize, Deserialize)]
struct RunFile {
    format_version: u32,
    shard_count: usize,
    size: Size,
    timeline: Timeline,
}

/// Completes the record in `directory`, which holds the event files of shards `0..shard_count`.
pub fn write_run_files(
    directory: &Path,
    scenario: &Scenario,
    size: &Size,
    timeline: &Timeline,
    shard_count: usize,
) -> anyhow::Result<()> {
    let run = RunFile { format_version: RECORD_FORMAT_VERSION, shard_count, size: *size, timeline: timeline.clone() };
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    for (file_name, text) in
        [(SCENARIO_FILE_NAME, scenario.to_toml()), (RUN_FILE_NAME, serde_json::to_string_pretty(&run)?)]
    {
        let path = directory.join(file_name);
        fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

/// A record that a run has saved.
pub struct SavedRecord {
    directory: PathBuf,
    scenario: Scenario,
    run: RunFile,
}

impl SavedRecord {
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let run_path = directory.join(RUN_FILE_NAME);
        let run = read_run_file(&run_path).with_context(|| format!("cannot read {}", run_path.display()))?;
        let scenario_path = directory.join(SCENARIO_FILE_NAME);
        let scenario =
            Scenario::load(&scenario_path).with_context(|| format!("invalid {}", scenario_path.display()))?;
        Ok(Self { directory: directory.into(), scenario, run })
    }

    /// Runs every event through the checker again, with one thread for each core.
    pub fn check(&self) -> anyhow::Result<Report> {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let mut merged = ShardResult::default();
        for first_index in (0..self.run.shard_count).step_by(thread_count) {
            std::thread::scope(|scope| {
                let shard_indices = (first_index..self.run.shard_count).take(thread_count);
                let threads: Vec<_> = shard_indices.map(|index| scope.spawn(move || self.check_shard(index))).collect();
                threads.into_iter().try_for_each(|thread| {
                    thread
                        .join()
                        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
                        .map(|result| merged.merge(result))
                })
            })?;
        }
        Ok(Report::new(&self.scenario, &self.run.size, &self.run.timeline, merged))
    }

    fn read_shard(
        &self,
        shard_index: usize,
        handle_entry: impl FnMut(u64, Entry) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let path = get_event_file_path(&self.directory, shard_index);
        read_event_file(&path, handle_entry).with_context(|| format!("cannot process {}", path.display()))
    }

    fn check_shard(&self, shard_index: usize) -> anyhow::Result<ShardResult> {
        let (mut recorder, mut end_us) = (Recorder::new(&self.scenario), 0);
        self.read_shard(shard_index, |now_us, entry| {
            ensure!(
                now_us < MAX_TIME_US && self.is_valid(&recorder, &entry),
                "invalid entry at {now_us} us: {entry:?}"
            );
            match entry {
                Entry::OpenRoom(info) => _ = recorder.open_room(now_us, info),
                Entry::CreationReply(room, reply) => recorder.record_creation_reply(now_us, room, reply),
                Entry::EndRequest(room) => recorder.record_end_request(now_us, room),
                Entry::Backend(room, event) => recorder.record_backend_event(now_us, room, event),
                Entry::AddClient(room, info) => _ = recorder.add_client(now_us, room, info),
                Entry::Client(client, event) => recorder.record(now_us, client, event),
                Entry::CloseRoom(room) => recorder.close_room(now_us, room),
                Entry::TickLateness(lateness_us) => recorder.record_tick_lateness(now_us, lateness_us),
                Entry::Finish => end_us = now_us,
            }
            Ok(())
        })?;
        Ok(recorder.finish(end_us)?.evaluate(&self.scenario, &self.run.timeline))
    }

    /// Returns whether `entry` refers only to classes, rooms, seats and clients that exist.
    fn is_valid(&self, recorder: &Recorder, entry: &Entry) -> bool {
        match entry {
            Entry::OpenRoom(info) => {
                info.arrival.class_index < self.scenario.room_classes.len()
                    && info.seat_count <= MAX_RECORDED_SEAT_COUNT
                    && info.frame_limit <= MAX_MATCH_DURATION_S * MAX_TICK_HZ
            }
            Entry::CreationReply(room, _)
            | Entry::EndRequest(room)
            | Entry::Backend(room, _)
            | Entry::CloseRoom(room) => recorder.find_room(*room).is_some(),
            Entry::AddClient(room, info) => recorder
                .find_room(*room)
                .is_some_and(|room| info.role.get_seat().is_none_or(|seat| seat < room.get_seat_count())),
            Entry::Client(client, _) => {
                recorder.find_room(client.room).is_some_and(|room| (client.index as usize) < room.get_client_count())
            }
            Entry::TickLateness(_) | Entry::Finish => true,
        }
    }

    /// Writes the record as one JSON object a line, in the form that `docs/internals/records.md` describes.
    pub fn export_jsonl(&self, output: &mut impl Write) -> anyhow::Result<()> {
        let RunFile { format_version, size, timeline, .. } = &self.run;
        let header = json!({"type": "run", "format_version": format_version, "scenario": self.scenario, "size": size, "timeline": timeline});
        writeln!(output, "{header}")?;
        for shard_index in 0..self.run.shard_count {
            // Inserts and removes in the recorder's order, and so has its keys.
            let mut rooms: Slab<(u64, Vec<Role>)> = Slab::new();
            self.read_shard(shard_index, |time_us, entry| export_entry(output, &mut rooms, time_us, entry))?;
        }
        Ok(output.flush()?)
    }
}

fn read_run_file(path: &Path) -> anyhow::Result<RunFile> {
    let text = fs::read_to_string(path)?;
    let value: serde_json::Value = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    let version = &value["format_version"];
    ensure!(
        (1..=RECORD_FORMAT_VERSION).any(|supported_version| *version == supported_version),
        "its format version is {version}; this build reads versions 1 to {RECORD_FORMAT_VERSION}"
    );
    Ok(serde_json::from_value(value)?)
}

/// One line of the export.
#[derive(Serialize)]
struct Line<T> {
    time_us: u64,
    room: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    client: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    seat: Option<usize>,
    event: T,
}

fn export_entry(
    output: &mut impl Write,
    rooms: &mut Slab<(u64, Vec<Role>)>,
    time_us: u64,
    entry: Entry,
) -> anyhow::Result<()> {
    fn find_room(rooms: &mut Slab<(u64, Vec<Role>)>, room: RoomHandle) -> anyhow::Result<&mut (u64, Vec<Role>)> {
        rooms.get_mut(room.0 as usize).context("an entry names a room that is not open")
    }
    let build_line = |room, event| Line { time_us, room, client: None, seat: None, event };
    let line = match entry {
        Entry::Client(client, event) => {
            let ((room, roles), index) = (find_room(rooms, client.room)?, client.index as usize);
            let seat = roles.get(index).context("an entry names a client that was not added")?.get_seat();
            serde_json::to_writer(&mut *output, &Line { time_us, room: *room, client: Some(index), seat, event })?;
            return Ok(writeln!(output)?);
        }
        Entry::OpenRoom(info) => {
            rooms.insert((info.arrival.room_index, Vec::new()));
            build_line(info.arrival.room_index, json!({"room_requested": info}))
        }
        Entry::CreationReply(room, reply) => build_line(find_room(rooms, room)?.0, json!({"creation_reply": reply})),
        Entry::Backend(room, event) => build_line(find_room(rooms, room)?.0, json!({"backend": event})),
        Entry::EndRequest(room) => build_line(find_room(rooms, room)?.0, json!("end_requested")),
        Entry::AddClient(room, info) => {
            let (room, roles) = find_room(rooms, room)?;
            roles.push(info.role);
            Line {
                client: Some(roles.len() - 1),
                seat: info.role.get_seat(),
                ..build_line(*room, json!({"client_added": info}))
            }
        }
        Entry::CloseRoom(room) => {
            let room_index = find_room(rooms, room)?.0;
            rooms.remove(room.0 as usize);
            build_line(room_index, json!("room_closed"))
        }
        Entry::TickLateness(_) | Entry::Finish => return Ok(()),
    };
    serde_json::to_writer(&mut *output, &line)?;
    Ok(writeln!(output)?)
}
