//! Generates the list of entries in `journal/README.md`.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use walkdir::WalkDir;

/// The line of the index after which all text is generated.
const MARKER: &str = "<!-- `cargo xtask index-journal` generates the rest of this file. -->\n";

/// Lists the title of each entry of `journal_directory` in its `README.md`, by subdirectory.
pub fn write_index(journal_directory: &Path) -> Result<()> {
    let index_path = journal_directory.join("README.md");
    let old_index = read_text(&index_path)?;
    let (introduction, _) =
        old_index.split_once(MARKER).with_context(|| format!("{} lacks the line {MARKER}", index_path.display()))?;
    let mut index = format!("{introduction}{MARKER}");
    for entry in WalkDir::new(journal_directory).min_depth(1).sort_by_file_name() {
        let entry = entry?;
        let relative_path = entry.path().strip_prefix(journal_directory)?.display();
        if entry.file_type().is_dir() {
            writeln!(index, "\n## {relative_path}\n")?;
        } else if entry.path() != index_path && entry.path().extension().is_some_and(|extension| extension == "md") {
            let text = read_text(entry.path())?;
            let title = text.lines().next().and_then(|line| line.strip_prefix("# "));
            let title = title.with_context(|| format!("the first line of {relative_path} is not `# TITLE`"))?;
            writeln!(index, "- [{title}]({relative_path})")?;
        }
    }
    fs::write(&index_path, index).with_context(|| format!("cannot write {}", index_path.display()))
}

fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_keeps_its_introduction_and_lists_current_titles() {
        let journal_directory = tempfile::tempdir().unwrap();
        let journal = journal_directory.path();
        fs::create_dir(journal.join("storage")).unwrap();
        fs::write(journal.join("README.md"), format!("# Journal\n{MARKER}- [Removed](removed.md)\n")).unwrap();
        fs::write(journal.join("storage/wal.md"), "# The WAL\n\nText\n").unwrap();
        fs::write(journal.join("storage/plot.svg"), "<svg/>").unwrap();
        write_index(journal).unwrap();
        let expected = format!("# Journal\n{MARKER}\n## storage\n\n- [The WAL](storage/wal.md)\n");
        assert_eq!(read_text(&journal.join("README.md")).unwrap(), expected);
    }
}
