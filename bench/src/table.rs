//! The tables that end the output. They are narrow, so that one screen holds them.

use crate::costs::Costs;
use crate::entry::{Contender, Entry, get_name};
use crate::measurement::Measurement;

const REFERENCES: [Contender; 3] = [Contender::Echo, Contender::Enet, Contender::Renet];

/// The heading, the decimal places and the value.
type CostColumn = (&'static str, usize, fn(Costs) -> f64);

const COST_COLUMNS: [CostColumn; 11] = [
    ("cpu_us", 1, |costs| costs.total_us_per_room_frame),
    ("user_us", 1, |costs| costs.user_us_per_room_frame),
    ("down_n", 2, |costs| costs.player_datagrams_per_room_frame),
    ("down_B", 0, |costs| costs.player_bytes_per_room_frame),
    ("up_B", 0, |costs| costs.upstream_bytes_per_room_frame),
    ("zone_n", 2, |costs| costs.peer_datagrams_per_room_frame),
    ("zone_B", 0, |costs| costs.peer_bytes_per_room_frame),
    ("wal_B", 0, |costs| costs.wal_bytes_per_room_frame),
    ("peers", 1, |costs| costs.peers_per_thread),
    ("MiB", 0, |costs| costs.resident_mib),
    ("load_us", 1, |costs| costs.generator_us_per_player_frame),
];

pub struct Row {
    pub entry: Entry,
    pub rooms_per_thread: usize,
    pub runs: Vec<Measurement>,
}

impl Row {
    fn find_valid_median(&self) -> Option<f64> {
        let valid_runs = self.runs.iter().filter(|run| run.quality.find_defect().is_none());
        find_median(valid_runs.map(Measurement::get_rooms_per_core))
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

/// A row's rooms per core are the median of its valid runs. The list has all runs, with the defects of the invalid ones.
pub fn format_comparison(title: &str, rows: &[Row]) -> String {
    let width = rows.iter().map(|row| row.entry.name.len()).fold(title.len(), usize::max);
    let references = Vec::from_iter(REFERENCES.iter().filter_map(|reference| {
        let row = rows.iter().find(|row| row.entry.contender == *reference)?;
        Some((format!("/{}", get_name(reference)), row.find_valid_median()))
    }));
    let ratio_headings = String::from_iter(references.iter().map(|(heading, _)| format!(" {heading}")));
    let mut table = format!("\n{title:width$} load rooms/core{ratio_headings} p99_ms runs\n");
    for row in rows {
        let median = row.find_valid_median();
        table +=
            &format!("{:width$} {:4}{}", row.entry.name, row.rooms_per_thread, format_cell("rooms/core", 0, median));
        for (heading, reference) in &references {
            table += &format_cell(heading, 2, median.zip(*reference).map(|(median, reference)| median / reference));
        }
        let latencies_ms = row.runs.iter().map(|run| run.quality.undeferred_latency_p99_ms);
        table += &format_cell("p99_ms", 1, latencies_ms.reduce(f64::max));
        for run in &row.runs {
            let defect = run.quality.find_defect().map_or(String::new(), |defect| format!(" ({defect})"));
            table += &format!(" {:.0}{defect}", run.get_rooms_per_core());
        }
        table += "\n";
    }
    table + &format_costs(width, rows)
}

/// Each figure is the median of all runs.
fn format_costs(width: usize, rows: &[Row]) -> String {
    let mut table = String::new();
    for row in rows.iter().filter(|row| row.runs.iter().any(|run| run.costs.is_some())) {
        if table.is_empty() {
            table = format!("{:width$} {}\n", "", COST_COLUMNS.map(|(heading, ..)| heading).join(" "));
        }
        let cells = COST_COLUMNS.map(|(heading, decimal_places, get_value)| {
            format_cell(
                heading,
                decimal_places,
                find_median(row.runs.iter().filter_map(|run| run.costs).map(get_value)),
            )
        });
        table += &format!("{:width$}{}\n", row.entry.name, cells.concat());
    }
    table
}
