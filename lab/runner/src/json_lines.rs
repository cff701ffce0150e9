//! Messages between the runner and its child processes: one JSON value a line.

use std::io::{self, BufRead, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Ends at the end of the input, or at an invalid line, which a killed writer can leave.
pub fn read_json_lines<T: DeserializeOwned>(reader: impl BufRead) -> impl Iterator<Item = T> {
    reader.lines().map_while(|line| serde_json::from_str(&line.ok()?).ok())
}

pub fn write_json_line(mut writer: impl Write, message: &impl Serialize) -> io::Result<()> {
    writer.write_all((serde_json::to_string(message)? + "\n").as_bytes())
}
