//! The machines' time series for each second, as a plot and as CSV.

use std::collections::BTreeMap;

use anyhow::Result;
use plotters::prelude::*;

use super::machine_result::Measurements;
use super::series::{MachineSeries, Window};

const COLUMN_COUNT: usize = 4;
const PANEL_SIZE: (u32, u32) = (420, 200);

/// The name of a figure, and its value in a window on one machine.
type Figure = (&'static str, fn(&MachineSeries, Window) -> f64);

#[rustfmt::skip]
const FIGURES: &[Figure] = &[
    ("server_user_percent", |series, window| 100.0 * series.get_cpu_share(&["server_user"], window)),
    ("server_kernel_percent", |series, window| 100.0 * series.get_cpu_share(&["server_kernel"], window)),
    ("generator_user_percent", |series, window| 100.0 * series.get_cpu_share(&["generator_user"], window)),
    ("generator_kernel_percent", |series, window| 100.0 * series.get_cpu_share(&["generator_kernel"], window)),
    ("rest_user_percent", |series, window| 100.0 * series.get_rest_share("user", window)),
    ("rest_kernel_percent", |series, window| 100.0 * series.get_rest_share("kernel", window)),
    ("stolen_percent", |series, window| 100.0 * series.get_cpu_share(&["machine_stolen"], window)),
    ("idle_percent", |series, window| 100.0 * series.get_cpu_share(&["machine_idle"], window)),
    ("node_computing_ms_per_s", |series, window| series.get_rate("node_user_ms", window)),
    ("node_sending_ms_per_s", |series, window| series.get_rate("node_kernel_ms", window)),
    ("node_runnable_ms_per_s", |series, window| series.get_rate("node_runnable_ms", window)),
    ("node_syncing_ms_per_s", |series, window| series.get_rate("node_syncing_ms", window)),
    ("delivered_frames_per_s", |series, window| series.get_rate("delivered_frames", window)),
    ("remote_player_datagrams_per_s", |series, window| series.get_rate("remote_player_datagrams", window)),
    ("peer_sent_datagrams_per_s", |series, window| series.get_rate("peer_sent_datagrams", window)),
    ("udp_overflows_per_s", |series, window| series.get_rate("udp_overflows", window)),
    ("suspicions_per_s", |series, window| series.get_rate("suspicions", window)),
    ("leadership_transfers_per_s", |series, window| series.get_rate("leadership_transfers", window)),
    ("replica_replacements_per_s", |series, window| series.get_rate("replica_replacements", window)),
    ("grouped_frames_per_s", |series, window| series.get_rate("grouped_frames", window)),
    ("led_rooms", |series, window| series.get_value("current_led_rooms", window.end_s)),
    ("live_replicas", |series, window| series.get_value("current_live_replicas", window.end_s)),
    ("peers", |series, window| series.get_value("current_peers", window.end_s)),
    ("overloaded_threads", |series, window| series.get_value("current_overloaded", window.end_s)),
    ("unhealthy_threads", |series, window| series.get_value("current_unhealthy", window.end_s)),
    ("alive_nodes_of_all_threads", |series, window| series.get_value("current_alive_nodes", window.end_s)),
    ("registry_ms_per_s", |series, window| series.get_rate("registry_user_ms", window) + series.get_rate("registry_kernel_ms", window)),
    ("server_rss_mib", |series, window| series.get_value("current_server_rss_mib", window.end_s)),
];

/// Returns the seconds from the servers' start until the last sample.
fn list_windows(machines: &BTreeMap<usize, Measurements>) -> Vec<Window> {
    let start_s = machines.values().map(|machine| machine.server_start_s).fold(0.0, f64::min).floor() as i64;
    let end_s = machines.values().map(|machine| machine.series.get_end_s()).fold(1.0, f64::max) as i64;
    (start_s..end_s).map(|second| Window { start_s: second as f64, end_s: second as f64 + 1.0 }).collect()
}

pub(super) fn format_series(machines: &BTreeMap<usize, Measurements>) -> String {
    let mut text = format!("machine,second{}\n", String::from_iter(FIGURES.iter().flat_map(|(name, _)| [",", name])));
    let windows = list_windows(machines);
    for (index, machine) in machines {
        for window in &windows {
            let values = FIGURES.iter().map(|(_, get_value)| format!(",{:.1}", get_value(&machine.series, *window)));
            text += &format!("{index},{}{}\n", window.start_s, String::from_iter(values));
        }
    }
    text
}

/// Returns an SVG image with a panel for each figure, and a vertical line at each of `event_times_s`.
pub(super) fn draw_plot(machines: &BTreeMap<usize, Measurements>, event_times_s: &[f64]) -> Result<String> {
    let (mut text, windows, row_count) = (String::new(), list_windows(machines), FIGURES.len().div_ceil(COLUMN_COUNT));
    let size = (PANEL_SIZE.0 * COLUMN_COUNT as u32, PANEL_SIZE.1 * row_count as u32);
    let root = SVGBackend::with_string(&mut text, size).into_drawing_area();
    root.fill(&WHITE)?;
    let title =
        "By second since the load started: the median machine (blue), the 90th percentile (green), the highest (red)";
    let panels = root.titled(title, ("sans-serif", 18))?.split_evenly((row_count, COLUMN_COUNT));
    for (panel, (name, get_value)) in panels.iter().zip(FIGURES) {
        let sort_values = |window: &Window| {
            let mut values = Vec::from_iter(machines.values().map(|machine| get_value(&machine.series, *window)));
            values.sort_by(f64::total_cmp);
            (window.start_s + 0.5, values)
        };
        let seconds = Vec::from_iter(windows.iter().map(sort_values));
        let max_value = seconds.iter().flat_map(|(_, values)| values).copied().fold(1.0, f64::max);
        let mut chart = ChartBuilder::on(panel)
            .caption(name, ("sans-serif", 15))
            .margin(6)
            .x_label_area_size(18)
            .y_label_area_size(48)
            .build_cartesian_2d(windows[0].start_s..windows[windows.len() - 1].end_s, 0.0..max_value)?;
        let format_label = |value: &f64| format!("{value}");
        chart
            .configure_mesh()
            .disable_mesh()
            .y_labels(4)
            .x_label_formatter(&format_label)
            .y_label_formatter(&format_label)
            .draw()?;
        for time_s in event_times_s {
            chart.draw_series(LineSeries::new([(*time_s, 0.0), (*time_s, max_value)], BLACK.mix(0.3)))?;
        }
        for (percent, color) in [(100, RED), (90, RGBColor(0, 150, 0)), (50, BLUE)] {
            let points = seconds.iter().map(|(time_s, values)| (*time_s, *get_percentile(values, percent)));
            chart.draw_series(LineSeries::new(points, color))?;
        }
    }
    root.present()?;
    drop((panels, root));
    Ok(text)
}

/// `sorted_values` must not be empty.
pub(super) fn get_percentile<T>(sorted_values: &[T], percent: usize) -> &T {
    &sorted_values[(sorted_values.len() * percent).div_ceil(100).max(1) - 1]
}
