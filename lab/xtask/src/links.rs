//! Checks the relative links and anchors of the repository's Markdown files.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

/// The directories that hold Markdown files, each with the depth of the search. Others hold build output too.
const MARKDOWN_DIRECTORIES: [(&str, usize); 3] = [("", 1), ("docs", usize::MAX), ("journal", usize::MAX)];

#[derive(Default)]
struct Page {
    anchors: HashSet<String>,
    link_targets: Vec<String>,
}

/// Returns `PAGE: TARGET` for each link under `root_directory` whose file or anchor does not exist.
pub fn find_broken_links(root_directory: &Path) -> Result<Vec<String>> {
    let root_directory = root_directory.canonicalize()?;
    let pages = read_pages(&root_directory)?;
    let mut broken_links = Vec::new();
    for (path, page) in &pages {
        for target in page.link_targets.iter().filter(|target| !target.contains("://")) {
            let (file, anchor) = target.split_once('#').unwrap_or((target, ""));
            let target_path = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let is_resolved = target_path.canonicalize().is_ok_and(|target_path| {
                anchor.is_empty() || pages.get(&target_path).is_some_and(|page| page.anchors.contains(anchor))
            });
            if !is_resolved {
                broken_links.push(format!("{}: {target}", path.strip_prefix(&root_directory)?.display()));
            }
        }
    }
    Ok(broken_links)
}

fn read_pages(root_directory: &Path) -> Result<BTreeMap<PathBuf, Page>> {
    let mut pages = BTreeMap::new();
    for (directory, max_depth) in MARKDOWN_DIRECTORIES {
        for entry in WalkDir::new(root_directory.join(directory)).max_depth(max_depth) {
            let path = entry?.into_path();
            if path.extension().is_some_and(|extension| extension == "md") {
                let text = fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
                pages.insert(path, parse_page(&text));
            }
        }
    }
    Ok(pages)
}

fn parse_page(text: &str) -> Page {
    let mut page = Page::default();
    let mut heading = String::new();
    for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                page.link_targets.push(dest_url.into_string());
            }
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                page.anchors.insert(create_anchor(&heading));
            }
            _ => {}
        }
    }
    page
}

/// Returns the anchor that GitHub gives to the first heading with this text.
fn create_anchor(heading: &str) -> String {
    let is_removed = |character: char| !character.is_alphanumeric() && !" -_".contains(character);
    heading.to_lowercase().replace(is_removed, "").replace(' ', "-")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repository_has_no_broken_link() {
        assert_eq!(find_broken_links(&crate::get_root_directory()).unwrap(), [""; 0]);
    }

    #[test]
    fn missing_files_and_anchors_are_reported() {
        let root_directory = tempfile::tempdir().unwrap();
        let root = root_directory.path();
        fs::create_dir(root.join("docs")).unwrap();
        fs::create_dir(root.join("journal")).unwrap();
        fs::write(root.join("docs/page.md"), "# The `io_mode`, again\n[a](#the-io_mode-again) [b](#other)").unwrap();
        let readme = "[a](docs/page.md#the-io_mode-again) [b](docs) [c](https://example.com) `[d](code.md)`\n\
                      ![e](missing.png) [f](docs/page.md#missing)";
        fs::write(root.join("README.md"), readme).unwrap();
        let expected = ["README.md: missing.png", "README.md: docs/page.md#missing", "docs/page.md: #other"];
        assert_eq!(find_broken_links(root).unwrap(), expected);
    }
}
