//! `framelog merge`: one report from the files of load generator shards.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use framelog_runner::{ShardFile, TimelineFile};

use crate::options::ReportOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// Files that `framelog load` or `framelog merge --output` wrote.
    #[arg(value_name = "SHARD_FILE", required = true)]
    shard_files: Vec<PathBuf>,
    /// The servers and their faults. It is needed for files of `framelog load`.
    #[arg(long, value_name = "FILE")]
    timeline: Option<PathBuf>,
    #[command(flatten)]
    report: ReportOptions,
    /// Instead of a report, write a small file for a later merge. Shards may then be missing.
    #[arg(long, value_name = "FILE", conflicts_with = "report")]
    output: Option<PathBuf>,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let timeline = arguments.timeline.as_deref().map(TimelineFile::load).transpose()?;
    let merged = ShardFile::merge_files(&arguments.shard_files, |run| {
        timeline.as_ref().context("a file of `framelog load` needs --timeline")?.convert(run.start_unix_us)
    })?;
    match &arguments.output {
        Some(path) => merged.write(path).map(|()| ExitCode::SUCCESS),
        None => arguments.report.publish_report(&merged.into_report()?),
    }
}
