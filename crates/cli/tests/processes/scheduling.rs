//! The kernel settings of a running server.

use std::fs;

use framelog_runner::{ClusterOptions, LocalCluster, get_allowed_cpus};

use crate::support::PROGRAM;

/// Returns the value of `field` in the status of the thread of `pid` that is named `thread_name`.
fn read_thread_status(pid: u32, thread_name: &str, field: &str) -> String {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let mut statuses = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("status")).ok());
    let status = statuses.find(|status| status.starts_with(&format!("Name:\t{thread_name}\n"))).unwrap();
    status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(":\t")).unwrap().to_owned()
}

fn start_cluster(thread_count: u16, cpus: &[usize]) -> LocalCluster {
    let options = ClusterOptions { thread_count, server_cpus: vec![cpus.into()], ..ClusterOptions::new(PROGRAM, 3) };
    LocalCluster::start(options).unwrap()
}

#[test]
fn a_server_with_one_core_per_thread_pins_each_event_loop_but_not_their_wal_writer() {
    let cpus = &get_allowed_cpus().unwrap()[..2];
    let cluster = start_cluster(2, cpus);
    for (thread_name, cpu) in [("node-0", cpus[0]), ("node-1", cpus[1])] {
        assert_eq!(read_thread_status(cluster.get_pid(0).unwrap(), thread_name, "Cpus_allowed_list"), cpu.to_string());
    }
    let cpu_list = read_thread_status(cluster.get_pid(0).unwrap(), "wal", "Cpus_allowed_list");
    assert!(cpu_list.contains([',', '-']), "the WAL writer may use only core {cpu_list}");
}

#[test]
fn a_server_with_a_spare_core_pins_nothing_and_uses_no_huge_pages() {
    let cluster = start_cluster(1, &get_allowed_cpus().unwrap()[..2]);
    let read_field = |field| read_thread_status(cluster.get_pid(0).unwrap(), "node-0", field);
    let cpu_list = read_field("Cpus_allowed_list");
    assert!(cpu_list.contains([',', '-']), "the event loop may use only core {cpu_list}");
    assert_eq!(read_field("THP_enabled"), "0");
}
