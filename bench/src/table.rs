//! The tables that end the output. They are narrow, so that one screen holds them.

use crate::costs::Costs;
use crate::entry::{Contender, Entry, get_name};
use crate::measurement::Measurement;
use crate::relay::SEAT_COUNT;
use crate::rig::DEFAULT_SERVER_COUNT;

const REFERENCES: [Contender; 2] = [Contender::Renet, Contender::Enet];

/// The heading, the decimal places and the value.
type Column<T> = (&'static str, usize, fn(&T) -> f64);

const TRAFFIC_COLUMNS: [Column<Costs>; 8] = [
    ("down_n", 2, |costs| costs.player_datagrams_per_room_frame),
    ("down_B", 0, |costs| costs.player_bytes_per_room_frame),
    ("up_B", 0, |costs| costs.upstream_bytes_per_room_frame),
    ("zone_n", 2, |costs| costs.peer_datagrams_per_room_frame),
    ("zone_B", 0, |costs| costs.peer_bytes_per_room_frame),
    ("wal_B", 0, |costs| costs.wal_bytes_per_room_frame),
    ("peers", 1, |costs| costs.peers_per_thread),
    ("MiB", 0, |costs| costs.resident_mib),
];

const TIME_COLUMNS: [Column<Measurement>; 6] = [
    ("cpu_us", 1, |run| run.get_time_us(run.usage.get_total_cores())),
    ("user_us", 1, |run| run.get_time_us(run.usage.user_cores)),
    ("load_us", 1, |run| run.get_time_us(run.usage.generator_cores) / SEAT_COUNT as f64),
    ("p50_ms", 1, |run| run.quality.added_latency_p50_ms),
    ("p99_ms", 1, |run| run.quality.undeferred_latency_p99_ms),
    ("rooms/core", 0, Measurement::get_rooms_per_core),
];

pub struct Row {
    pub entry: Entry,
    pub rooms_per_thread: usize,
    pub runs: Vec<Measurement>,
}

impl Row {
    fn find_rooms_per_core(&self) -> Option<f64> {
        find_median(self.runs.iter().map(Measurement::get_rooms_per_core))
    }

    fn count_servers(&self) -> usize {
        self.entry.cluster_size.map_or(DEFAULT_SERVER_COUNT, |size| size.server_count)
    }

    /// Returns whether `other` is this entry, at the same load, on three servers.
    fn is_scaled_from(&self, other: &Self) -> bool {
        let get_key = |Self { entry, rooms_per_thread, .. }: &Self| {
            (entry.baseline.clone(), entry.contender, entry.variants.clone(), *rooms_per_thread)
        };
        get_key(self) == get_key(other)
            && other.count_servers() == DEFAULT_SERVER_COUNT
            && self.count_servers() > DEFAULT_SERVER_COUNT
    }
}

fn find_median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied()
}

/// Returns a cell that is as wide as `heading`.
fn format_cell(heading: &str, decimal_places: usize, value: Option<f64>) -> String {
    let text = value.map_or("-".into(), |value| format!("{value:.decimal_places$}"));
    format!(" {text:>0$}", heading.len())
}

fn format_headings<T>(columns: &[Column<T>]) -> String {
    columns.iter().map(|(heading, ..)| format!(" {heading}")).collect()
}

fn format_medians<'a, T: 'a>(columns: &[Column<T>], runs: impl Iterator<Item = &'a T> + Clone) -> String {
    let format_median = |(heading, decimal_places, get_value): &Column<T>| {
        format_cell(heading, *decimal_places, find_median(runs.clone().map(get_value)))
    };
    columns.iter().map(format_median).collect()
}

/// Each figure is the median of all runs. A row ends with each run's rooms per core, and the defect of an invalid one.
pub fn format_comparison(title: &str, rows: &[Row]) -> String {
    let width = rows.iter().map(|row| row.entry.name.len()).fold(title.len(), usize::max);
    let references = Vec::from_iter(REFERENCES.iter().filter_map(|reference| {
        let row = rows.iter().find(|row| row.entry.contender == *reference)?;
        Some((format!("/{}", get_name(reference)), row.find_rooms_per_core()))
    }));
    let ratio_headings = String::from_iter(references.iter().map(|(heading, _)| format!(" {heading}")));
    let mut table = format_traffic(width, rows) + &format_scaling(rows);
    table += &format!("\n{title:width$} load{}{ratio_headings} runs\n", format_headings(&TIME_COLUMNS));
    for row in rows {
        table += &format!("{:width$} {:4}", row.entry.name, row.rooms_per_thread);
        table += &format_medians(&TIME_COLUMNS, row.runs.iter());
        for (heading, reference) in &references {
            let ratio = row.find_rooms_per_core().zip(*reference).map(|(median, reference)| median / reference);
            table += &format_cell(heading, 2, ratio);
        }
        for run in &row.runs {
            let defect = run.quality.find_defect().map_or(String::new(), |defect| format!(" ({defect})"));
            table += &format!(" {:.0}{defect}", run.get_rooms_per_core());
        }
        table += "\n";
    }
    table
}

fn format_traffic(width: usize, rows: &[Row]) -> String {
    let mut table = String::new();
    for row in rows.iter().filter(|row| row.entry.contender.get_transport().is_none()) {
        if table.is_empty() {
            table = format!("\n{:width$}{}\n", "", format_headings(&TRAFFIC_COLUMNS));
        }
        let costs = row.runs.iter().filter_map(|run| run.costs.as_ref());
        table += &format!("{:width$}{}\n", row.entry.name, format_medians(&TRAFFIC_COLUMNS, costs));
    }
    table
}

fn format_scaling(rows: &[Row]) -> String {
    let format_row = |row: &Row| {
        let reference = rows.iter().find(|other| row.is_scaled_from(other))?;
        let ratio = reference.find_rooms_per_core()? / row.find_rooms_per_core()?;
        Some(format!("{} costs {ratio:.2} times as much as three servers\n", row.entry.name))
    };
    rows.iter().filter_map(format_row).collect()
}
