//! Turns a driver's refusal of an XDP program into the commands that remove its cause.
//!
//! A BPF link carries no error text, and drivers use the same error number for several causes. So the interface's
//! settings are compared with the limits in the drivers' sources.

use super::interface::Interface;

/// Every driver with XDP accepts this MTU.
const STANDARD_MTU: u32 = 1500;
/// `ENA_XDP_MAX_MTU` with pages of 4 KiB.
const MAX_ENA_MTU: u32 = 3498;
/// AWS's ENA and Google's gVNIC need an unused transmit queue for each queue in use.
const DRIVERS_THAT_RESERVE_QUEUES: [&str; 2] = ["ena", "gve"];

/// Returns what the operator should do after the driver of `interface` has refused the program.
pub(super) fn describe_remedy(interface: &Interface) -> String {
    let Interface { name, driver, mtu, channels, .. } = interface;
    let mut steps = Vec::new();
    let max_mtu = if driver == "ena" { MAX_ENA_MTU } else { STANDARD_MTU };
    if *mtu > max_mtu {
        steps.push(format!("lower the MTU from {mtu} with `ip link set dev {name} mtu {max_mtu}`"));
    }
    let limit = channels.max_combined_count.max(channels.max_transmit_count) / 2;
    let has_free_queues = interface.get_queue_count() <= limit && channels.receive_count == channels.transmit_count;
    if DRIVERS_THAT_RESERVE_QUEUES.contains(&driver.as_str()) && !has_free_queues {
        steps.push(match (limit, channels.max_combined_count) {
            (0, _) => "use a machine type with at least 2 queues".to_owned(),
            (_, 0) => format!("free half of the queues with `ethtool -L {name} rx {limit} tx {limit}`"),
            _ => format!("free half of the queues with `ethtool -L {name} combined {limit}`"),
        });
    }
    if steps.is_empty() { "`dmesg` may have the driver's reason".to_owned() } else { steps.join(", and ") }
}

#[cfg(test)]
mod tests {
    use super::super::interface::Channels;
    use super::*;

    fn describe_interface(driver: &str, mtu: u32, channels: Channels) -> String {
        describe_remedy(&Interface { name: "ens5".into(), driver: driver.into(), index: 2, mac: [0; 6], mtu, channels })
    }

    #[test]
    fn the_remedy_names_each_exceeded_limit_and_no_other() {
        let build_combined =
            |combined_count, max_combined_count| Channels { combined_count, max_combined_count, ..Channels::default() };
        let build_separate = |receive_count, transmit_count| Channels {
            receive_count,
            transmit_count,
            max_transmit_count: 16,
            ..Channels::default()
        };
        let unknown_cause = "`dmesg` may have the driver's reason";
        let cases = [
            (
                ("ena", 9001, build_combined(8, 8)),
                "lower the MTU from 9001 with `ip link set dev ens5 mtu 3498`, and free half of the queues with \
                 `ethtool -L ens5 combined 4`",
            ),
            (("ena", 3498, build_combined(4, 8)), unknown_cause),
            (("ena", 1500, build_combined(1, 1)), "use a machine type with at least 2 queues"),
            (("gve", 1460, build_separate(16, 16)), "free half of the queues with `ethtool -L ens5 rx 8 tx 8`"),
            (("gve", 1460, build_separate(4, 8)), "free half of the queues with `ethtool -L ens5 rx 8 tx 8`"),
            (("gve", 8896, build_separate(8, 8)), "lower the MTU from 8896 with `ip link set dev ens5 mtu 1500`"),
            (("mlx5_core", 1500, build_combined(8, 8)), unknown_cause),
        ];
        for ((driver, mtu, channels), expected) in cases {
            assert_eq!(describe_interface(driver, mtu, channels), expected);
        }
    }
}
