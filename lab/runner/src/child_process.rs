//! Child processes that cannot outlive this process, however it ends.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};

use rustix::process::{Pid, Signal};
use rustix::thread::CpuSet;

type SpawnRequest = (Command, Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the *thread* that forked ends, so one thread that never ends does
/// all the forking.
static SPAWNER: LazyLock<Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// CPU time and memory of a process, over all its threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceUsage {
    /// User and system time.
    pub cpu_time_us: u64,
    /// The system time alone.
    pub kernel_time_us: u64,
    pub resident_bytes: u64,
}

/// A child process that is killed on drop, and by the kernel if this process dies first.
pub struct ChildProcess {
    child: Child,
}

impl ChildProcess {
    /// Starts `command`, pinned to `cpus` unless that is empty. The child gets its own process group, so a terminal's
    /// Ctrl-C reaches only this process.
    pub fn spawn(mut command: Command, cpus: &[usize]) -> io::Result<Self> {
        let parent_pid = rustix::process::getpid();
        let cpu_set = (!cpus.is_empty()).then(|| build_cpu_set(cpus));
        let prepare_child = move || {
            rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            if rustix::process::getppid() != Some(parent_pid) {
                return Err(rustix::io::Errno::SRCH.into());
            }
            cpu_set.as_ref().map_or(Ok(()), |cpu_set| Ok(rustix::thread::sched_setaffinity(None, cpu_set)?))
        };
        // SAFETY: between fork and exec, `prepare_child` makes three system calls and neither allocates nor locks.
        #[allow(unsafe_code)]
        unsafe {
            command.process_group(0).pre_exec(prepare_child)
        };
        let (reply, result) = channel();
        SPAWNER.send((command, reply)).expect("the spawner thread never ends");
        Ok(Self { child: result.recv().expect("the spawner thread answers every request")? })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn take_stdin(&mut self) -> Option<ChildStdin> {
        self.child.stdin.take()
    }

    pub fn take_stdout(&mut self) -> Option<ChildStdout> {
        self.child.stdout.take()
    }

    /// Sends `signal`, unless the child has exited and its process id may belong to another process.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.poll_exit().is_none() {
            let _ = rustix::process::kill_process(Pid::from_child(&self.child), signal);
        }
    }

    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Returns the usage so far, or `None` if the child has been reaped.
    pub fn read_usage(&self) -> Option<ResourceUsage> {
        read_task_usage(Path::new(&format!("/proc/{}", self.get_pid())))
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// `directory` is that of a process or a thread under `/proc`.
pub(crate) fn read_task_usage(directory: &Path) -> Option<ResourceUsage> {
    let text = std::fs::read_to_string(directory.join("stat")).ok()?;
    // Field numbers are those of proc_pid_stat(5). Field 2, the parenthesized command name, may contain spaces.
    let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
    let read_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let read_time_us = |number| Some(read_field(number)? * 1_000_000 / rustix::param::clock_ticks_per_second());
    Some(ResourceUsage {
        cpu_time_us: read_time_us(14)? + read_time_us(15)?,
        kernel_time_us: read_time_us(15)?,
        resident_bytes: read_field(24)? * rustix::param::page_size() as u64,
    })
}

fn build_cpu_set(cpus: &[usize]) -> CpuSet {
    let mut cpu_set = CpuSet::new();
    cpus.iter().for_each(|cpu| cpu_set.set(*cpu));
    cpu_set
}

/// Returns the CPUs that this process may run on, in ascending order.
pub fn get_allowed_cpus() -> io::Result<Vec<usize>> {
    let cpu_set = rustix::thread::sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|cpu| cpu_set.is_set(*cpu)).collect())
}
