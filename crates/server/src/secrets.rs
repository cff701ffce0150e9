//! Cluster secrets and API keys, from an option or a file.
//!
//! Every value grants access, so text that was not meant as one must not be accepted. It is refused and not skipped:
//! skipping a line that is a secret would change which one seals. See journal/operations/what-counts-as-a-secret.md.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, bail, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use framelog_protocol::MIN_SECRET_BYTES;
use serde::{Deserialize, Deserializer, de};

use crate::option_text::read_text_file;

/// 128 bits in hexadecimal. A shorter value is stretched, and is too short to be recognized as unpadded Base64.
const MIN_RANDOM_TEXT_BYTES: usize = 32;
/// Refuses about one in 17,000 random values of 32 characters, and accepts about one in 600 titles in camel case.
const MAX_TEXT_SCORE_BITS: f32 = 4.0;
/// Few titles end in valid padding, so this can refuse fewer random values.
const MAX_PADDED_TEXT_SCORE_BITS: f32 = 15.0;
/// The cost of one guess. A change of these or of the salt invalidates tokens.
const STRETCH_MEMORY_KIB: u32 = 19 << 10;
const STRETCH_PASS_COUNT: u32 = 2;
/// Servers need the key before they can agree on anything, so the salt is constant.
const STRETCH_SALT: &[u8] = b"framelog 1 passphrase";

/// Text that is never printed.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(String);

impl Secret {
    pub fn get_text(&self) -> &str {
        &self.0
    }

    /// Any token lets its holder test guesses of the cluster secret offline. Argon2id makes each guess expensive.
    pub(crate) fn stretch_passphrase(&self) -> Self {
        if self.0.len() >= MIN_RANDOM_TEXT_BYTES && is_generated(&self.0) {
            return self.clone();
        }
        let mut key = [0; 32];
        let parameters = Params::new(STRETCH_MEMORY_KIB, STRETCH_PASS_COUNT, 1, None).expect("the costs are valid");
        Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
            .hash_password_into(self.0.as_bytes(), STRETCH_SALT, &mut key)
            .expect("the lengths are valid, and the memory is available");
        Self(STANDARD.encode(key))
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

/// Returns the secrets in the text or the file of `source`.
pub fn read_secrets(flag: &str, source: (Option<Secret>, Option<PathBuf>)) -> Result<Vec<Secret>> {
    let variable = format!("FRAMELOG_{}", flag.to_uppercase().replace('-', "_"));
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
    let mut secrets = Vec::new();
    for (line_number, line) in &lines {
        for value in line.split(',').map(str::trim).filter(|value| !value.is_empty()) {
            ensure!(
                is_generated(value) || lines.len() == 1 && is_passphrase(value),
                "{source_name} has a title, a placeholder, a path, a control character or a comment at line \
                 {line_number}. Each value must be random hexadecimal or Base64, as from `openssl rand -hex 32`; only \
                 on a single line may it be a passphrase of letters, digits and hyphens"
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

fn is_passphrase(value: &str) -> bool {
    value.starts_with(char::is_alphanumeric)
        && value.chars().all(|character| character.is_alphanumeric() || character == '-')
        && !Path::new(value).is_file()
}

/// Returns whether `value` is hexadecimal, a UUID or random Base64.
fn is_generated(value: &str) -> bool {
    if value.split('-').all(|group| !group.is_empty() && group.bytes().all(|byte| byte.is_ascii_hexdigit())) {
        return true;
    }
    let digits = value.trim_end_matches('=').as_bytes();
    let has_alphabet =
        |symbols: &[u8]| digits.iter().all(|byte| byte.is_ascii_alphanumeric() || symbols.contains(byte));
    let is_padded = digits.len() < value.len() && value.len().is_multiple_of(4);
    let max_score_bits = if is_padded { MAX_PADDED_TEXT_SCORE_BITS } else { MAX_TEXT_SCORE_BITS };
    (has_alphabet(b"+/") || has_alphabet(b"-_"))
        && (is_padded || digits.len() >= MIN_RANDOM_TEXT_BYTES)
        && digits.iter().any(u8::is_ascii_lowercase)
        && calculate_text_score_bits(digits) < max_score_bits
}

/// Returns log2 of the ratio between the probabilities of `digits` as joined English words and as random Base64.
/// Titles and paths can have the alphabet of Base64 too.
fn calculate_text_score_bits(digits: &[u8]) -> f32 {
    const LETTER_PER_MILLE: [u8; 26] =
        [82, 15, 28, 43, 127, 22, 20, 61, 70, 2, 8, 40, 24, 67, 75, 19, 1, 60, 63, 91, 28, 10, 24, 2, 20, 1];
    // A column is the next class: upper case, lower case, digit or symbol. A row is the previous class, and the last
    // row follows two upper-case letters.
    const CLASS_PERCENT: [[u8; 4]; 5] =
        [[15, 75, 5, 5], [15, 70, 3, 12], [25, 5, 50, 20], [40, 50, 8, 2], [70, 15, 3, 12]];
    let (mut row_index, mut score_bits) = (3, 0.0);
    for &byte in digits {
        let (class_index, per_mille) = match byte {
            b'A'..=b'Z' => (0, f32::from(LETTER_PER_MILLE[usize::from(byte - b'A')])),
            b'a'..=b'z' => (1, f32::from(LETTER_PER_MILLE[usize::from(byte - b'a')])),
            b'0'..=b'9' => (2, 100.0),
            _ => (3, 500.0),
        };
        score_bits += (64.0 * f32::from(CLASS_PERCENT[row_index][class_index]) / 100.0 * per_mille / 1000.0).log2();
        row_index = if class_index == 0 && matches!(row_index, 0 | 4) { 4 } else { class_index };
    }
    score_bits
}

#[cfg(test)]
mod tests {
    use base64::engine::general_purpose::URL_SAFE_NO_PAD;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const KEY: &str = "5f2b8c1d9e7a40368b1c2d3e4f5a6b7c";

    fn read_source(source: (Option<Secret>, Option<PathBuf>)) -> Result<Vec<String>, String> {
        let secrets = read_secrets("api-key", source).map_err(|error| format!("{error:#}"))?;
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
            "production-api-keys",
            "ProductionApiKeys2027",
            "ProductionApiKeysOfTheMatchmaker",
            "MyApiKeysForTheEuWestGameFleet2027",
            "framelogApiKeyForProduction=",
            "Production-API-Keys-For-Matchmaker-2027",
            "PRODUCTION_API_KEYS_OF_THE_MATCHMAKER",
            "MATCHMAKER_FRAMELOG_KEY=",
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
        assert_eq!(read_file(&format!("an-Old-passphrase-7, {KEY}\n")).unwrap(), ["an-Old-passphrase-7", KEY]);
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let bytes: [u8; 48] = rng.random();
            let mut values = Vec::from([16, 24, 32, 48].map(|byte_count| STANDARD.encode(&bytes[..byte_count])));
            values.extend([URL_SAFE_NO_PAD.encode(&bytes[..32]), hex::encode_upper(&bytes[..16])]);
            values.push("0b9f6a1e-4c57-4d0e-9a43-7c1f2e8d5b60".into());
            assert_eq!(read_option(&values.join("\n")), Ok(values));
        }
    }

    #[test]
    fn placeholders_and_paths_are_refused() {
        for text in [
            "${FRAMELOG_CLUSTER_SECRET}",
            "$FRAMELOG_CLUSTER_SECRET",
            "%FRAMELOG_CLUSTER_SECRET%",
            "__FRAMELOG_CLUSTER_SECRET__",
            "$(openssl rand -hex 32)",
            "{{ cluster_secret }}",
            "<your-cluster-secret>",
            "op://production/framelog/secret",
            "projects/1234/secrets/framelog/versions/1",
            "/etc/framelog/secret",
            "/Users/operator/Library/framelog/secrets/cluster",
            "cluster-secret.txt",
            &format!("\"{KEY}\""),
            &format!("FRAMELOG_API_KEY={KEY}"),
        ] {
            assert!(read_option(text).expect_err(text).contains("placeholder"));
        }
    }

    #[test]
    fn only_passphrases_are_stretched_and_their_keys_never_change() {
        let stretch_text = |text: &str| Secret(text.into()).stretch_passphrase().0;
        assert_eq!(stretch_text(KEY), KEY);
        assert_eq!(stretch_text("correct-horse-battery-staple"), "OOpATKG6HWiCaiGLbsDc07SeNu+uVdRRsh5pZy7fySY=");
    }
}
