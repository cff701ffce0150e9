//! The fault scripts. Server N is in zone N mod 3.

use anyhow::Result;
use rustix::process::Signal;

use crate::cluster::Cluster;

/// A delay in seconds, counted from when all running servers are ready, and the fault that follows it.
type Step = (u64, fn(&mut Cluster) -> Result<()>);

pub struct Case {
    pub name: &'static str,
    pub server_count: u8,
    /// The server that `--bootstrap-address` names. The default configuration has none.
    pub bootstrap_server_id: Option<u8>,
    pub steps: &'static [Step],
}

const SCALE_IN_STEPS: &[Step] = &[(35, |cluster| cluster.drain_servers(&[4, 5, 6, 7, 8, 9]))];
const SCALE_OUT_STEPS: &[Step] =
    &[(15, |cluster| cluster.start_servers(4..=9)), (20, |cluster| cluster.drain_servers(&[1, 2, 3]))];

pub const CASES: &[Case] = &[
    Case {
        name: "deaths",
        server_count: 6,
        bootstrap_server_id: None,
        steps: &[
            (6, |cluster| cluster.suspend_server(3, 2000)),
            (4, |cluster| cluster.terminate_servers(&[1, 4], Signal::KILL).map(drop)),
            (30, |cluster| cluster.terminate_servers(&[2], Signal::KILL).map(drop)),
        ],
    },
    Case {
        name: "majority-restarts",
        server_count: 3,
        bootstrap_server_id: None,
        steps: &[
            (12, |cluster| cluster.restart_majority(&[1, 2, 3], 3, 2000)),
            (15, |cluster| cluster.restart_majority(&[1, 2], 2, 3000)),
        ],
    },
    Case {
        name: "partial-restarts",
        server_count: 3,
        bootstrap_server_id: None,
        steps: &[
            (12, |cluster| cluster.restart_majority(&[1, 2], 1, 3000)),
            (8, |cluster| cluster.start_servers([2])),
            (7, |cluster| cluster.restart_majority(&[2, 3, 1], 2, 2000)),
        ],
    },
    Case {
        name: "power-losses",
        server_count: 3,
        bootstrap_server_id: None,
        steps: &[
            (12, |cluster| cluster.reboot_majority(&[1, 2, 3], 2000)),
            (15, |cluster| cluster.reboot_majority(&[1, 2], 3000)),
        ],
    },
    Case {
        name: "disks",
        server_count: 3,
        bootstrap_server_id: None,
        steps: &[
            (8, |cluster| cluster.back_up_disk(1)),
            (10, |cluster| cluster.replace_disk(1, Signal::KILL)),
            (0, |cluster| cluster.replace_disk(2, Signal::KILL)),
            (0, |cluster| cluster.replace_disk(3, Signal::KILL)),
            (5, |cluster| cluster.suspend_server(1, 2000)),
        ],
    },
    Case {
        name: "partitions",
        server_count: 3,
        bootstrap_server_id: None,
        steps: &[
            (6, |cluster| cluster.block_links(&[(1, 2), (2, 1), (1, 3), (3, 1)], 4000)),
            (5, |cluster| cluster.block_links(&[(1, 2), (3, 2)], 4000)),
            (5, |cluster| cluster.block_links(&[(1, 3), (3, 1)], 4000)),
            (5, |cluster| cluster.block_links(&[(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)], 3000)),
        ],
    },
    Case {
        name: "repeated-cuts",
        server_count: 3,
        bootstrap_server_id: None,
        steps: &[(6, |cluster| cluster.repeat_inbound_cuts(90))],
    },
    Case {
        name: "deploy",
        server_count: 3,
        bootstrap_server_id: None,
        steps: &[
            (16, |cluster| cluster.replace_disk(1, Signal::TERM)),
            (0, |cluster| cluster.replace_disk(2, Signal::TERM)),
            (0, |cluster| cluster.replace_disk(3, Signal::TERM)),
        ],
    },
    Case { name: "scale-in", server_count: 9, bootstrap_server_id: None, steps: SCALE_IN_STEPS },
    Case { name: "scale-in-bootstrap", server_count: 9, bootstrap_server_id: Some(1), steps: SCALE_IN_STEPS },
    Case { name: "scale-out", server_count: 3, bootstrap_server_id: None, steps: SCALE_OUT_STEPS },
    Case { name: "scale-out-bootstrap", server_count: 3, bootstrap_server_id: Some(4), steps: SCALE_OUT_STEPS },
];
