//! The text of options, as files, variables and flags deliver it.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

const MAX_FILE_BYTES: u64 = 1 << 20;

/// Removes the white space and the byte order mark that CRLF files and templates leave around a value. The path of an
/// existing file stays as it is, because an earlier release may have created a data directory with such a name.
pub fn trim_option_value(text: &str) -> &str {
    let trimmed = text.trim_matches(|character: char| character.is_whitespace() || character == '\u{feff}');
    if trimmed != text && Path::new(text).exists() { text } else { trimmed }
}

/// Reads a small file without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String> {
    let mut text = String::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(text.len() as u64 <= MAX_FILE_BYTES, "{} has over {MAX_FILE_BYTES} bytes", path.display());
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Reads a TOML file, with [`trim_option_value`] applied to its strings.
pub(crate) fn read_options_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = read_text_file(path)?;
    let options = DeTable::parse(&text).and_then(|mut table| {
        table.get_mut().iter_mut().for_each(|(_, value)| trim_strings(value.get_mut()));
        T::deserialize(toml::Deserializer::from(table))
    });
    options.map_err(|error| {
        // The error's own display quotes the line, which may hold a secret.
        let span = error.span().unwrap_or_default();
        let line_number = text[..span.start].matches('\n').count() + 1;
        anyhow!("{}, line {line_number}: {}", path.display(), redact_values(error.message(), &text[span]))
    })
}

/// Hides each word of `invalid_text` in `message` that is long enough to be a misplaced secret.
fn redact_values(message: &str, invalid_text: &str) -> String {
    if message.starts_with("unknown field") {
        return message.to_owned();
    }
    let words = invalid_text.split(|character: char| character.is_whitespace() || "'\",".contains(character));
    let secrets = words.filter(|word| word.len() >= framelog_protocol::MIN_SECRET_BYTES);
    secrets.fold(message.to_owned(), |message, secret| message.replace(secret, "<redacted>"))
}

fn trim_strings(value: &mut DeValue) {
    match value {
        DeValue::String(text) => *text = trim_option_value(text).to_owned().into(),
        DeValue::Array(items) => items.iter_mut().for_each(|item| trim_strings(item.get_mut())),
        _ => {}
    }
}
