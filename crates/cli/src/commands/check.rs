//! `framelog check`: checks a saved record again, or exports it.

use std::fs::File;
use std::io::BufWriter;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use framelog_record::SavedRecord;

use crate::options::ReportOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that `--record` wrote.
    directory: PathBuf,
    #[command(flatten)]
    report: ReportOptions,
    /// Also write every event as JSON Lines to this file, for other checkers.
    #[arg(long, value_name = "FILE")]
    export_jsonl: Option<PathBuf>,
}

pub fn execute_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments.report.check_directory()?;
    let record = SavedRecord::open(&arguments.directory)?;
    let exit_status = arguments.report.publish_report(&record.check()?)?;
    if let Some(path) = &arguments.export_jsonl {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        record
            .export_jsonl(&mut BufWriter::new(file))
            .with_context(|| format!("cannot export to {}", path.display()))?;
    }
    Ok(exit_status)
}
