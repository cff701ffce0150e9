//! The keys of the HTTP API, and what each may do.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use framelog_cluster::Namespace;
use framelog_protocol::MAX_NAMESPACE_BYTES;
use serde::Deserialize;
use subtle::ConstantTimeEq;

use crate::option_text::read_options_file;
use crate::secrets::{Secret, read_secrets};

const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Scope {
    Create,
    Read,
    Spectate,
    Control,
    Monitor,
    Admin,
}

impl Scope {
    /// Returns the scope that a request needs. `route` is a path as the router has it.
    pub fn from_route(is_post: bool, route: &str) -> Self {
        match (is_post, route) {
            (true, "/v1/rooms") => Self::Create,
            (true, "/v1/results/read") => Self::Read,
            (true, "/v1/rooms/{room_id}/spectator-tokens") => Self::Spectate,
            (true, _) if route.starts_with("/v1/rooms/") => Self::Control,
            (false, _) if route.starts_with("/v1/rooms") => Self::Read,
            (false, "/metrics" | "/v1/status" | "/v1/capacity" | "/v1/servers" | "/v1/servers/{server_id}") => {
                Self::Monitor
            }
            _ => Self::Admin,
        }
    }

    pub fn get_name(self) -> &'static str {
        ["create", "read", "spectate", "control", "monitor", "admin"][self as usize]
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ApiKey {
    pub name: String,
    pub secret: Secret,
    pub namespace: Option<Namespace>,
    scopes: Vec<Scope>,
}

impl ApiKey {
    /// Returns the key at `index` of `--api-key`, which may do everything.
    pub fn create_unnamed(index: usize, secret: Secret) -> Self {
        Self { name: format!("api-key[{index}]"), secret, namespace: None, scopes: vec![Scope::Admin] }
    }

    /// Returns the key that stands for a referee token in the one request that it permits.
    pub fn create_for_referee() -> Self {
        let (name, secret) = ("referee[token]".to_owned(), String::new().into());
        Self { name, secret, namespace: None, scopes: vec![Scope::Control] }
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.scopes.contains(&scope) || self.scopes.contains(&Scope::Admin)
    }

    pub fn has_secret(&self, text: &[u8]) -> bool {
        self.secret.get_text().as_bytes().ct_eq(text).into()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeysFile {
    #[serde(default)]
    keys: BTreeMap<String, KeyEntry>,
    #[serde(default)]
    namespaces: BTreeMap<String, NamespaceEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyEntry {
    secret: Secret,
    scopes: Vec<Scope>,
    namespace: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NamespaceEntry {
    max_live_rooms: Option<u32>,
}

fn validate_name(kind: &str, name: &str, max_bytes: usize) -> Result<()> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    ensure!(
        is_plain && (1..=max_bytes).contains(&name.len()),
        "the name of each {kind} in --named-keys-file must have 1 to {max_bytes} letters, digits, - and _"
    );
    Ok(())
}

/// Reads `--named-keys-file`. An entry with several secrets gives one key for each.
pub(crate) fn read_named_keys(path: &Path) -> Result<Vec<ApiKey>> {
    let KeysFile { keys: entries, namespaces } = read_options_file(path).context("cannot use --named-keys-file")?;
    namespaces.keys().try_for_each(|name| validate_name("namespace", name, MAX_NAMESPACE_BYTES))?;
    let mut keys = Vec::new();
    for (name, KeyEntry { secret, scopes, namespace }) in entries {
        validate_name("key", &name, MAX_NAME_BYTES)?;
        ensure!(!scopes.is_empty(), "keys.{name}.scopes in --named-keys-file is empty");
        let find_namespace = |namespace: String| {
            ensure!(
                !scopes.contains(&Scope::Admin),
                "keys.{name}.scopes in --named-keys-file has admin, which cannot be limited to a namespace"
            );
            let entry = namespaces.get(&namespace).with_context(|| {
                format!("keys.{name}.namespace in --named-keys-file names none of its [namespaces.NAME] tables")
            })?;
            Ok(Namespace { name: namespace.into(), max_live_room_count: entry.max_live_rooms })
        };
        let namespace = namespace.map(find_namespace).transpose()?;
        let secrets = read_secrets("api-key", (Some(secret), None))
            .with_context(|| format!("keys.{name}.secret in --named-keys-file must follow the rules of --api-key"))?;
        let create_key =
            |secret| ApiKey { name: name.clone(), secret, namespace: namespace.clone(), scopes: scopes.clone() };
        keys.extend(secrets.into_iter().map(create_key));
    }
    Ok(keys)
}
