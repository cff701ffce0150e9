//! Private network namespaces, which end with their processes.

use std::fs::File;
use std::os::fd::AsFd;
use std::process::Command;

use framelog_runner::ChildProcess;
use rustix::thread::move_into_link_name_space;

use crate::support::wait_until;

pub const API_KEY: &str = "api-key-for-the-tests";
const NAMESPACE_VARIABLE: &str = "IS_IN_TEST_NAMESPACE";
/// A lookup without an answer blocks for 30 s.
const NAMESPACE_SCRIPT: &str = r#"
    printf 'nameserver 127.0.0.1\noptions timeout:30 attempts:1\n' > resolv.conf
    echo 'hosts: dns' > nsswitch.conf
    for name in resolv.conf nsswitch.conf; do mount --bind $name /etc/$name; done
    ip link set lo up
    exec "$@"
"#;

/// Runs the current test again in private network and mount namespaces, whose only name server is `127.0.0.1`.
pub fn run_isolated(run_test: impl FnOnce()) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        return run_test();
    }
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new("unshare")
        .args(["--net", "--mount", "--propagation=private", "sh", "-ec", NAMESPACE_SCRIPT, "sh"])
        .arg(std::env::current_exe().unwrap())
        .args(["--ignored", "--nocapture", "--exact", std::thread::current().name().unwrap()])
        .env(NAMESPACE_VARIABLE, "1")
        .current_dir(directory.path())
        .output()
        .unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success() && stdout.contains(" 1 passed"), "{stdout}{stderr}");
    print!("{stdout}");
}

/// A process that holds a network namespace.
pub struct Namespace(ChildProcess);

impl Namespace {
    pub fn create() -> Self {
        let output = Command::new("unshare").args(["--net", "ip", "-V"]).output().expect("util-linux is not installed");
        assert!(output.status.success(), "AF_XDP tests need root and iproute2: {output:?}");
        let mut command = Command::new("unshare");
        command.args(["--net", "sleep", "infinity"]);
        let process = ChildProcess::spawn(command, &[]).unwrap();
        let name_path = format!("/proc/{}/comm", process.get_pid());
        wait_until("the namespace exists", || std::fs::read_to_string(&name_path).unwrap() == "sleep\n");
        Self(process)
    }

    pub fn build_command(&self, program: &str, arguments: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--net", "--target", &self.0.get_pid().to_string(), program]).args(arguments.split_whitespace());
        command.env("FRAMELOG_API_KEY", API_KEY).env("FRAMELOG_CLUSTER_SECRET", "cluster-secret-for-the-tests");
        command
    }

    pub fn run_script(&self, script: &str) -> String {
        run_shell(self.build_command("sh", ""), script)
    }

    pub fn get_pid(&self) -> u32 {
        self.0.get_pid()
    }

    /// Calls `action` with this thread in the namespace. The sockets and threads that it creates stay there.
    pub fn run_inside<T>(&self, action: impl FnOnce() -> T) -> T {
        let [original, target] = ["thread-self".to_owned(), self.get_pid().to_string()]
            .map(|name| File::open(format!("/proc/{name}/ns/net")).unwrap());
        move_into_link_name_space(target.as_fd(), None).unwrap();
        let result = action();
        move_into_link_name_space(original.as_fd(), None).unwrap();
        result
    }
}

fn run_shell(mut shell: Command, script: &str) -> String {
    let output = shell.args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "`{script}` failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs `script` in the namespace of a test under `run_isolated`.
pub fn run_script(script: &str) {
    assert!(std::env::var_os(NAMESPACE_VARIABLE).is_some(), "the script would change the host's network");
    run_shell(Command::new("sh"), script);
}
