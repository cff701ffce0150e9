//! The object store of `--archive-url`. Each ended room has `ROOM.replay`, and `ROOM.json` once that is complete.

use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use axum::http::Uri;
use framelog_cluster::RoomInfo;
use framelog_file_queue::ChunkStream;
use framelog_fs::FileSystem;
use framelog_protocol::RoomId;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as ConfigKey};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{ClientOptions, GetResult, ObjectStore, ObjectStoreExt, RetryConfig};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use url::Url;

use crate::api::{RoomResponse, TimelineResponse};
use crate::option_text::trim_option_value;

/// The exporter and the API's callers repeat what fails, so the library only bridges a single error.
const RETRY_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest silence of the store. A whole request has no limit, because a download has the pace of the API's caller.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// Takes the `AWS_*` ones of `variables`. The library would accept any text, and panic in its first request.
pub(crate) fn configure_store(variables: impl Iterator<Item = (OsString, OsString)>) -> Result<AmazonS3Builder> {
    let options = ClientOptions::new().with_timeout_disabled().with_read_timeout(READ_TIMEOUT);
    let mut builder = AmazonS3Builder::new().with_client_options(options);
    for (name, value) in variables {
        let (name, value) = (name.to_string_lossy(), value.to_string_lossy());
        let Some(key) = name.starts_with("AWS_").then(|| name.to_lowercase().parse().ok()).flatten() else { continue };
        let value = trim_option_value(&value);
        // The value is not printed, because it may be a secret.
        match key {
            _ if value.is_empty() => continue,
            ConfigKey::Region | ConfigKey::DefaultRegion => ensure!(
                value.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte)),
                "{name} may have only letters, digits and -_."
            ),
            ConfigKey::AccessKeyId | ConfigKey::SecretAccessKey | ConfigKey::Token => {
                ensure!(
                    value.bytes().all(|byte| byte.is_ascii_graphic()),
                    "{name} may have only visible ASCII characters"
                )
            }
            _ if name.contains("ENDPOINT") || name.ends_with("FULL_URI") => ensure!(
                // The library parses it in both ways.
                value.parse::<Uri>().is_ok()
                    && Url::parse(value).is_ok_and(|url| matches!(url.scheme(), "http" | "https")),
                "{name} must be a URL that begins with https:// or http://"
            ),
            _ => {}
        }
        builder = builder.with_config(key, value);
    }
    Ok(builder)
}

#[derive(Clone, Debug)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    prefix: Path,
}

impl Bucket {
    /// Contacts nothing. `builder` has the endpoint and the credentials.
    pub(crate) fn new(url: &str, builder: AmazonS3Builder) -> Result<Self> {
        let location = url.strip_prefix("s3://").unwrap_or_default();
        let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_plain = |text: &str| text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./=".contains(&byte));
        // The value is not printed, because it may have credentials.
        ensure!(
            !name.is_empty() && is_plain(location),
            "--archive-url must have the form s3://BUCKET or s3://BUCKET/PREFIX, with letters, digits and -_./=; \
             the endpoint and the credentials belong in the AWS_* variables"
        );
        #[allow(deprecated, reason = "the gateway uses ring, and rustls cannot choose between two providers")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let retry = RetryConfig { max_retries: 2, retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
        let store = builder.with_bucket_name(name).with_retry(retry).build();
        Ok(Self {
            store: Arc::new(store.context("cannot use --archive-url with the AWS_* variables")?),
            prefix: Path::parse(prefix).context("the prefix of --archive-url is invalid")?,
        })
    }

    fn get_path(&self, name: &str, extension: &str) -> Path {
        self.prefix.clone().join(format!("{name}.{extension}"))
    }

    async fn open_object(&self, name: &str, extension: &str) -> Result<Option<GetResult>> {
        match self.store.get(&self.get_path(name, extension)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    async fn read_document(&self, name: &str) -> Result<Option<Value>> {
        let Some(object) = self.open_object(name, "json").await? else { return Ok(None) };
        Ok(Some(serde_json::from_slice(&object.bytes().await?).with_context(|| format!("{name}.json is invalid"))?))
    }

    /// Returns an object with the API's `room` and `timeline`, if the room has been exported.
    pub(crate) async fn read_room(&self, room_id: RoomId) -> Result<Option<Value>> {
        self.read_document(&room_id.to_string()).await
    }

    pub(crate) async fn open_replay(&self, room_id: RoomId) -> Result<Option<GetResult>> {
        self.open_object(&room_id.to_string(), "replay").await
    }

    /// Succeeds once the bucket has the ended `room`. It overwrites no other match.
    pub(crate) async fn export_room(
        &self,
        room: RoomInfo,
        replay: ChunkStream,
        file_system: Arc<dyn FileSystem>,
    ) -> Result<()> {
        let timeline = room.report.as_ref().map(TimelineResponse::from).unwrap_or_default();
        let room = RoomResponse::from(room);
        let history_hash = &room.result.as_ref().context("the archived room has no result")?.history_hash;
        let mut name = room.room_id.clone();
        match self.read_document(&name).await? {
            None => {}
            Some(stored) if stored["room"]["result"]["history_hash"] == **history_hash => return Ok(()),
            Some(_) => {
                name = format!("{name}-{history_hash}");
                tracing::error!(room = room.room_id, name, "the bucket has another match with this room's id");
            }
        }
        let mut writer = BufWriter::new(self.store.clone(), self.get_path(&name, "replay")).with_max_concurrency(2);
        if let Err(error) = copy_replay(replay, file_system, &mut writer).await {
            _ = writer.abort().await;
            return Err(error);
        }
        writer.shutdown().await?;
        let document = json!({ "room": room, "timeline": timeline }).to_string();
        self.store.put(&self.get_path(&name, "json"), document.into()).await?;
        Ok(())
    }
}

async fn copy_replay(mut replay: ChunkStream, file_system: Arc<dyn FileSystem>, writer: &mut BufWriter) -> Result<()> {
    loop {
        let file_system = file_system.clone();
        let chunk;
        (chunk, replay) = tokio::task::spawn_blocking(move || (replay.read_chunk(&*file_system), replay)).await?;
        let Some(chunk) = chunk.map_err(|error| anyhow!("cannot read the local replay: {error}"))? else {
            return Ok(());
        };
        writer.put(chunk.into()).await?;
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use futures_util::StreamExt;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    fn open_bucket(url: &str) -> Result<Bucket> {
        let builder = AmazonS3Builder::new().with_endpoint("http://127.0.0.1:9").with_allow_http(true);
        Bucket::new(url, builder.with_access_key_id("test").with_secret_access_key("test"))
    }

    /// Returns a store whose `AWS_ENDPOINT` is `address`, unless `variable` replaces it.
    fn open_with_variable(address: SocketAddr, variable: (&str, &str)) -> Result<Bucket> {
        let endpoint = format!("http://{address}\r");
        let variables = [
            ("AWS_ENDPOINT", &*endpoint),
            ("AWS_ALLOW_HTTP", "true\r"),
            ("AWS_ACCESS_KEY_ID", "test\n"),
            ("AWS_SECRET_ACCESS_KEY", "test\n"),
            variable,
        ];
        Bucket::new(
            "s3://replays",
            configure_store(variables.into_iter().map(|(name, value)| (name.into(), value.into())))?,
        )
    }

    #[test]
    fn an_invalid_variable_is_named_and_not_printed() {
        for variable @ (name, _) in [
            ("AWS_ENDPOINT", "hidden.example:9000"),
            ("AWS_ENDPOINT", "\"http://hidden.example\""),
            ("AWS_ENDPOINT", "http://hidden.example:83333"),
            ("AWS_ENDPOINT", "http://hidden.example:$PORT"),
            ("AWS_ENDPOINT_URL_S3", "hidden"),
            ("AWS_REGION", "hidden region"),
            ("AWS_ACCESS_KEY_ID", "hidden\nkey"),
            ("AWS_SESSION_TOKEN", "hidden\u{e9}"),
        ] {
            let message = open_with_variable(([127, 0, 0, 1], 9).into(), variable).unwrap_err().to_string();
            assert!(message.contains(name) && !message.contains("hidden"), "{message}");
        }
    }

    #[tokio::test]
    async fn padded_variables_work_and_a_download_may_take_minutes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let bucket = open_with_variable(listener.local_addr().unwrap(), ("AWS_REGION", " eu-central-1\r")).unwrap();
        let send_head = async {
            let mut stream = listener.accept().await.unwrap().0;
            assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
            stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n").await.unwrap();
            stream
        };
        let (mut stream, object) = tokio::join!(send_head, bucket.open_replay(RoomId(1)));
        let mut chunks = object.unwrap().unwrap().into_stream();
        for byte in 0..10 {
            tokio::time::pause();
            tokio::time::advance(READ_TIMEOUT / 2).await;
            tokio::time::resume();
            stream.write_all(&[byte]).await.unwrap();
            assert_eq!(*chunks.next().await.unwrap().unwrap(), [byte]);
        }
    }

    #[test]
    fn url_names_a_bucket_and_a_prefix_and_nothing_else() {
        for (url, expected) in [("s3://replays", "ab.json"), ("s3://replays/eu/ranked/", "eu/ranked/ab.json")] {
            assert_eq!(open_bucket(url).unwrap().get_path("ab", "json").as_ref(), expected);
        }
        for url in [
            "replays",
            "s3://",
            "https://replays",
            "s3://key:hidden@replays",
            "s3://${BUCKET}",
            "s3://a/../b",
            "s3://a?b",
        ] {
            let message = format!("{:#}", open_bucket(url).unwrap_err());
            assert!(message.contains("--archive-url") && !message.contains("hidden"), "{url}: {message}");
        }
    }
}
