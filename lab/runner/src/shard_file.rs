//! What load generator shards leave behind, and how it becomes one report.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use framelog_record::{Report, ShardRecord, ShardResult, Timeline};
use framelog_scenario::{Scenario, Size};
use serde::{Deserialize, Serialize};

const SHARD_FORMAT_VERSION: u32 = 2;

/// What all shards of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunDescription {
    scenario_toml: String,
    pub size: Size,
    pub shard_count: usize,
    /// The start of warm-up.
    pub start_unix_us: u64,
}

impl RunDescription {
    pub fn new(scenario: &Scenario, size: Size, shard_count: usize, start_unix_us: u64) -> Self {
        Self { scenario_toml: scenario.to_toml(), size, shard_count, start_unix_us }
    }

    pub fn parse_scenario(&self) -> Result<Scenario> {
        Ok(Scenario::parse(&self.scenario_toml)?)
    }
}

/// The output of one shard, or of several merged.
#[derive(Serialize, Deserialize)]
pub struct ShardFile {
    format_version: u32,
    run: RunDescription,
    shard_indices: BTreeSet<usize>,
    content: Content,
}

#[derive(Serialize, Deserialize)]
enum Content {
    /// A summary of each room, which does not depend on the fault timeline.
    Record(Box<ShardRecord>),
    Evaluation(Box<Evaluation>),
}

#[derive(Serialize, Deserialize)]
struct Evaluation {
    timeline: Timeline,
    result: ShardResult,
}

impl ShardFile {
    pub(crate) fn from_record(run: RunDescription, shard_index: usize, record: ShardRecord) -> Self {
        let content = Content::Record(Box::new(record));
        Self { format_version: SHARD_FORMAT_VERSION, run, shard_indices: [shard_index].into(), content }
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let write_file = || -> Result<()> {
            let mut writer = BufWriter::new(File::create(path)?);
            serde_json::to_writer(&mut writer, self)?;
            Ok(writer.flush()?)
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads the files of distinct shards of one run. `get_timeline` is called for those not yet evaluated.
    pub fn merge_files(
        paths: &[PathBuf],
        get_timeline: impl Fn(&RunDescription) -> Result<Timeline> + Sync,
    ) -> Result<Self> {
        let read_file = |path: &PathBuf| {
            Self::read(path)
                .and_then(|file| file.evaluate(&get_timeline))
                .with_context(|| format!("cannot use {}", path.display()))
        };
        let mut merged: Option<Self> = None;
        for batch in paths.chunks(std::thread::available_parallelism().map_or(1, usize::from)) {
            let files: Vec<Result<Self>> = std::thread::scope(|scope| {
                let threads: Vec<_> = batch.iter().map(|path| scope.spawn(|| read_file(path))).collect();
                threads.into_iter().map(|thread| thread.join().expect("the evaluation panicked")).collect()
            });
            for (file, path) in files.into_iter().zip(batch) {
                match &mut merged {
                    Some(merged) => merged.merge(file?).with_context(|| format!("cannot merge {}", path.display()))?,
                    None => merged = Some(file?),
                }
            }
        }
        merged.context("there are no shard files to merge")
    }

    /// Fails unless the file covers every shard of its run.
    pub fn into_report(self) -> Result<Report> {
        let missing: Vec<_> = (0..self.run.shard_count).filter(|index| !self.shard_indices.contains(index)).collect();
        ensure!(missing.is_empty(), "shards {missing:?} of {} are missing", self.run.shard_count);
        let Content::Evaluation(evaluation) = self.content else { bail!("the shard has not been evaluated") };
        Ok(Report::new(&self.run.parse_scenario()?, &self.run.size, &evaluation.timeline, evaluation.result))
    }

    /// Reads a file that a shard wrote.
    pub(crate) fn read_record(path: &Path) -> Result<Box<ShardRecord>> {
        let Content::Record(record) = Self::read(path)?.content else { bail!("the shard has been evaluated") };
        Ok(record)
    }

    fn read(path: &Path) -> Result<Self> {
        let file: Self = serde_json::from_slice(&fs::read(path)?).context("not a shard file of this version")?;
        let version = file.format_version;
        ensure!(version == SHARD_FORMAT_VERSION, "format_version is {version}, expected {SHARD_FORMAT_VERSION}");
        Ok(file)
    }

    fn evaluate(mut self, get_timeline: impl Fn(&RunDescription) -> Result<Timeline>) -> Result<Self> {
        if let Content::Record(record) = &self.content {
            let timeline = get_timeline(&self.run)?;
            let result = record.evaluate(&self.run.parse_scenario()?, &timeline);
            self.content = Content::Evaluation(Box::new(Evaluation { timeline, result }));
        }
        Ok(self)
    }

    fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(self.run == other.run, "its scenario, size, shard count or start time differs from the first file's");
        for shard_index in other.shard_indices {
            ensure!(self.shard_indices.insert(shard_index), "shard {shard_index} is given twice");
        }
        let (Content::Evaluation(merged), Content::Evaluation(other)) = (&mut self.content, other.content) else {
            unreachable!("files are evaluated before they are merged");
        };
        ensure!(
            serde_json::to_value(&merged.timeline)? == serde_json::to_value(&other.timeline)?,
            "it was evaluated against another timeline than the first file"
        );
        merged.result.merge(other.result);
        Ok(())
    }
}
