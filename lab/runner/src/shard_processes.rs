//! The load generator's processes on this machine.
//!
//! Each shard is a process, not a thread, so that it has its own descriptor table and limit, and so that restarting a
//! server does not fork a large address space in the middle of a measurement.

use std::io::BufReader;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use crate::child_process::ChildProcess;
use crate::interruption::install_stop_handler;
use crate::json_lines::{read_json_lines, write_json_line};
use crate::{LoadProgress, ShardConfig, run_shard};

/// The niceness of a shard on a server's cores. Real players take no CPU time from a server. The server gets three
/// quarters of a contended core, and a higher value would stop the shard for tens of milliseconds.
const COLOCATED_SHARD_NICENESS: i32 = 5;

#[derive(Default)]
pub struct ShardProcesses {
    shards: Vec<(ChildProcess, Arc<Mutex<LoadProgress>>)>,
}

impl ShardProcesses {
    pub fn spawn_shard(&mut self, program: &Path, config: &ShardConfig, cpus: &[usize]) -> Result<()> {
        let mut command = Command::new(program);
        command.arg("test-shard").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child =
            ChildProcess::spawn(command, cpus).with_context(|| format!("cannot start {}", program.display()))?;
        let (stdin, stdout) = child.take_stdin().zip(child.take_stdout()).expect("both are piped");
        write_json_line(stdin, config).context("cannot configure a load generator shard")?;
        let progress = Arc::new(Mutex::new(LoadProgress::default()));
        self.shards.push((child, progress.clone()));
        std::thread::spawn(move || {
            read_json_lines(BufReader::new(stdout)).for_each(|latest| *progress.lock().unwrap() = latest)
        });
        Ok(())
    }

    /// Returns whether all shards have finished, or an error if one has failed.
    pub fn poll_completion(&mut self) -> Result<bool> {
        let mut is_complete = true;
        for (index, (child, _)) in self.shards.iter_mut().enumerate() {
            match child.poll_exit() {
                Some(status) => ensure!(status.success(), "load generator shard {index} ended with {status}"),
                None => is_complete = false,
            }
        }
        Ok(is_complete)
    }

    /// Makes the shards write their records so far, and exit.
    pub fn request_stop(&mut self) {
        self.shards.iter_mut().for_each(|(child, _)| child.send_signal(Signal::USR1));
    }

    pub fn iter_process_ids(&self) -> impl Iterator<Item = u32> {
        self.shards.iter().map(|(child, _)| child.get_pid())
    }

    pub fn get_progress(&self) -> LoadProgress {
        let progresses = self.shards.iter().map(|(_, progress)| *progress.lock().unwrap());
        progresses.fold(LoadProgress::default(), LoadProgress::combine)
    }
}

/// Runs the shard that standard input describes, and reports its progress on standard output.
pub fn run_child_shard() -> Result<()> {
    install_stop_handler()?;
    let config: ShardConfig =
        read_json_lines(std::io::stdin().lock()).next().context("standard input has no configuration line")?;
    if config.region.is_some() {
        rustix::process::nice(COLOCATED_SHARD_NICENESS).context("cannot lower the shard's priority")?;
    }
    run_shard(&config, |progress| _ = write_json_line(std::io::stdout(), &progress))
}
