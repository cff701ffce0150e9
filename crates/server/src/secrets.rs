//! Cluster secrets and API keys, from an option or a file.
//!
//! Every value grants access, so text that was not meant as one must not be accepted. It is refused and not skipped:
//! skipping a line that is a secret would change which one seals.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use framelog_protocol::MIN_SECRET_BYTES;
use serde::{Deserialize, Deserializer, de};

use crate::config::read_text_file;

const COMMENT_MARKERS: [&str; 6] = ["#", ";", "//", "/*", "--", "<!"];

/// Text that is never printed.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(String);

impl Secret {
    pub fn get_text(&self) -> &str {
        &self.0
    }
}

impl From<String> for Secret {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // The deserializer's own error quotes the value.
        String::deserialize(deserializer).map(Self).map_err(|_| de::Error::custom("a secret must be a quoted string"))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

/// Returns the secrets of the first of `sources` that gives a text or a file.
pub fn read_secrets(
    flag: &str,
    sources: impl IntoIterator<Item = (Option<Secret>, Option<PathBuf>)>,
) -> Result<Vec<Secret>> {
    let variable = format!("FRAMELOG_{}", flag.to_uppercase().replace('-', "_"));
    let source = sources.into_iter().find(|source| *source != (None, None)).unwrap_or_default();
    let is_file = source.1.is_some();
    let (text, source_name) = match source {
        (Some(_), Some(_)) => bail!("--{flag} (or {variable}) and --{flag}-file exclude each other"),
        (Some(secret), None) => (secret.0, format!("--{flag} (or {variable})")),
        (None, Some(path)) => (read_secret_file(flag, &path)?, format!("--{flag}-file {}", path.display())),
        (None, None) => {
            bail!("--{flag}, --{flag}-file or {variable} is required; generate one with `openssl rand -hex 32`")
        }
    };
    let lines = (1..).zip(text.lines().flat_map(|line| line.split('\r')));
    let lines = Vec::from_iter(lines.filter(|(_, line)| !line.trim().is_empty()));
    // An option of one word has no room for a comment. An environment file can leave one after the value.
    let may_have_comment = is_file || text.split_whitespace().nth(1).is_some();
    let mut secrets = Vec::new();
    for (line_number, line) in &lines {
        let mut words = line.split(|character: char| character.is_whitespace() || character == ',');
        ensure!(
            !(may_have_comment && words.any(is_comment_start)),
            "{source_name} has a comment line or a trailing comment at line {line_number}, which would count as a \
             secret; remove it (no word may start with one of {})",
            COMMENT_MARKERS.join(" ")
        );
        for value in line.split(',').map(str::trim).filter(|value| !value.is_empty()) {
            ensure!(
                lines.len() == 1 || is_token(value),
                "line {line_number} of {source_name} is not a hexadecimal or Base64 value, and would count as a \
                 secret; remove it, or put all secrets on one line, separated by commas"
            );
            ensure!(
                !value.contains(|character: char| character.is_control() && character != '\t'),
                "line {line_number} of {source_name} has a control character, which no secret may have"
            );
            ensure!(
                value.len() >= MIN_SECRET_BYTES,
                "each --{flag} must have at least {MIN_SECRET_BYTES} bytes, but one at line {line_number} of \
                 {source_name} has {}",
                value.len()
            );
            secrets.push(Secret(value.to_owned()));
        }
    }
    ensure!(!secrets.is_empty(), "{source_name} is empty; generate a value with `openssl rand -hex 32`");
    Ok(secrets)
}

/// Its error omits a `path` that may be a secret which was given to the wrong option.
fn read_secret_file(flag: &str, path: &Path) -> Result<String> {
    read_text_file(path).map_err(|error| {
        let has_directory = path.ancestors().any(|ancestor| ancestor.parent().is_some() && ancestor.exists());
        if has_directory || path.as_os_str().len() < MIN_SECRET_BYTES {
            return error;
        }
        anyhow!("cannot read --{flag}-file, whose value is not printed in case it is a secret: {}", error.root_cause())
    })
}

fn is_comment_start(word: &str) -> bool {
    COMMENT_MARKERS.iter().any(|marker| word.starts_with(marker))
}

/// Returns whether `value` has the syntax of a bearer token (RFC 6750) and is more than a row of punctuation.
fn is_token(value: &str) -> bool {
    let mut bytes = value.trim_end_matches('=').bytes();
    bytes.clone().all(|byte| byte.is_ascii_alphanumeric() || b"-._~+/".contains(&byte))
        && bytes.any(|byte| byte.is_ascii_alphanumeric())
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "5f2b8c1d9e7a40368b1c2d3e4f5a6b7c";

    fn read_source(source: (Option<Secret>, Option<PathBuf>)) -> Result<Vec<String>, String> {
        let secrets = read_secrets("api-key", [source]).map_err(|error| format!("{error:#}"))?;
        Ok(secrets.into_iter().map(|secret| secret.0).collect())
    }

    fn read_file(text: &str) -> Result<Vec<String>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        read_source((None, Some(file.path().into())))
    }

    fn read_option(text: &str) -> Result<Vec<String>, String> {
        read_source((Some(text.to_owned().into()), None))
    }

    #[test]
    fn annotations_beside_a_secret_are_refused_without_being_printed() {
        for annotation in [
            "## production API keys",
            "#production-api-keys",
            "#\tproduction-api-keys",
            "  ; production API keys",
            "//production-api-keys",
            "-----production-----",
            "Production API keys of the matchmaker",
            "REM production API keys",
            "[production-api-keys]",
            "production_api_keys:",
            "ENVIRONMENT=production",
            "====================",
            "____________________",
            "\u{feff}# production API keys",
        ] {
            let text = format!("{KEY}\r\n\r\n{annotation}\r\n");
            for error in [read_file(&text), read_option(&text)].map(|result| result.expect_err(annotation)) {
                assert!(error.contains("line 3") && !error.contains("roduction") && !error.contains(KEY), "{error}");
            }
        }
    }

    #[test]
    fn a_comment_on_the_only_line_is_refused() {
        let trailing_comment = format!("{KEY} # matchmaker, replaced every quarter");
        assert!(read_option(&trailing_comment).unwrap_err().contains("comment"));
        for text in [&trailing_comment, "## put the production key here\n", &format!("#{KEY}\n")] {
            assert!(read_file(text).unwrap_err().contains("comment"), "{text}");
        }
    }

    #[test]
    fn generated_values_and_passphrases_are_accepted() {
        let base64 = "/q7+Zk1v0yH3m2pQ8sT4uA==";
        assert_eq!(read_file(&format!("\u{feff}{KEY}\r\n\r\n {base64} \r\n")).unwrap(), [KEY, base64]);
        let passphrase = "a passphrase with $igns# in it";
        assert_eq!(read_file(&format!("{passphrase}, {KEY}\n")).unwrap(), [passphrase, KEY]);
        assert_eq!(read_option("#k3!9$Lq0;zR7&xW2m").unwrap(), ["#k3!9$Lq0;zR7&xW2m"]);
    }
}
