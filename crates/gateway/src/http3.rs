//! One WebTransport session on a QUIC connection, with the codecs of `wtransport::proto`.
//!
//! `wtransport`'s own server is not used: its background tasks keep a connection open for as long as the client stalls
//! them, and it offers no handle with which to close one before the session request has arrived.

use anyhow::{Context, Result, anyhow, bail, ensure};
use framelog_protocol::MAX_DATAGRAM_BYTES;
use tokio::io::AsyncReadExt;
use wtransport::proto::bytes::{BytesReader, BytesWriter};
use wtransport::proto::datagram::Datagram;
use wtransport::proto::frame::Frame;
use wtransport::proto::headers::Headers;
use wtransport::proto::ids::QStreamId;
use wtransport::proto::session::{SessionRequest, SessionResponse};
use wtransport::proto::settings::Settings;
use wtransport::proto::stream_header::StreamHeader;
use wtransport::quinn::{Connection, RecvStream, SendDatagramError, SendStream};
use wtransport::{SessionId, StreamId, VarInt};

const HEADERS_FRAME_TYPE: u64 = 0x01;
const WEB_TRANSPORT_STREAM_TYPE: u64 = 0x54;
const MAX_FRAME_BYTES: u64 = 4096;

pub(crate) struct Session<'a> {
    connection: &'a Connection,
    id: SessionId,
    response_stream: SendStream,
    /// Finishing it would be a connection error.
    _control_stream: SendStream,
}

impl<'a> Session<'a> {
    /// Sends the server's settings, and returns the client's request and the rest of that request's stream.
    pub async fn accept_request(connection: &'a Connection) -> Result<(Self, SessionRequest, RecvStream)> {
        let settings = Settings::builder()
            .qpack_max_table_capacity(VarInt::from_u32(0))
            .qpack_blocked_streams(VarInt::from_u32(0))
            .enable_connect_protocol()
            .enable_webtransport()
            .enable_h3_datagrams()
            .webtransport_max_sessions(VarInt::from_u32(1))
            .build();
        let mut bytes = Vec::new();
        StreamHeader::new_control().write(&mut bytes)?;
        settings.generate_frame().write(&mut bytes)?;
        let mut control_stream = connection.open_uni().await?;
        control_stream.write_all(&bytes).await?;

        let (response_stream, mut request_stream) = connection.accept_bi().await?;
        let request = SessionRequest::try_from(read_headers(&mut request_stream).await?)?;
        let stream_id = StreamId::new(VarInt::try_from_u64(request_stream.id().into())?);
        let id = SessionId::try_from_session_stream(stream_id)?;
        Ok((Self { connection, id, response_stream, _control_stream: control_stream }, request, request_stream))
    }

    pub async fn send_response(&mut self, response: SessionResponse) -> Result<()> {
        let mut bytes = Vec::new();
        response.headers().generate_frame().write(&mut bytes)?;
        self.response_stream.write_all(&bytes).await?;
        if !response.code().is_successful() {
            // Closing the connection would discard a refusal that is not yet acknowledged.
            self.response_stream.finish()?;
            self.response_stream.stopped().await?;
        }
        Ok(())
    }

    /// Sends `payload` as a datagram, or on a stream of its own if it is too large for one.
    pub async fn send_payload(&self, payload: &[u8]) -> Result<()> {
        let mut bytes = Vec::with_capacity(size_of::<u64>() + payload.len());
        bytes.put_varint(QStreamId::from_session_id(self.id).into_varint())?;
        bytes.extend_from_slice(payload);
        match self.connection.send_datagram(bytes.into()) {
            Err(SendDatagramError::TooLarge) => {
                let mut bytes = Vec::new();
                StreamHeader::new_webtransport(self.id).write(&mut bytes)?;
                bytes.extend_from_slice(payload);
                // Dropping the stream finishes it without waiting for an acknowledgement.
                Ok(self.connection.open_uni().await?.write_all(&bytes).await?)
            }
            result => Ok(result?),
        }
    }

    /// Passes the payload of each of the session's datagrams to `handle_payload`.
    pub async fn receive_datagrams(&self, handle_payload: impl Fn(&[u8])) -> Result<()> {
        while let Ok(datagram) = Datagram::read(&self.connection.read_datagram().await?) {
            if datagram.qstream_id().into_session_id() == self.id {
                handle_payload(datagram.payload());
            }
        }
        bail!("an HTTP/3 datagram is malformed")
    }

    /// Returns the payload of a unidirectional stream of the session. Others, such as the control and QPACK streams,
    /// must not be stopped, so they are read to their end and discarded.
    pub async fn read_stream(&self, mut stream: RecvStream) -> Result<Option<Vec<u8>>> {
        if read_varint(&mut stream).await? == WEB_TRANSPORT_STREAM_TYPE
            && read_varint(&mut stream).await? == self.id.into_u64()
        {
            return Ok(Some(stream.read_to_end(MAX_DATAGRAM_BYTES).await?));
        }
        discard_stream(stream).await.map(|()| None)
    }
}

pub(crate) async fn discard_stream(mut stream: RecvStream) -> Result<()> {
    while stream.read_chunk(usize::MAX, true).await?.is_some() {}
    Ok(())
}

/// Skips the frames before the first `HEADERS` frame.
async fn read_headers(stream: &mut RecvStream) -> Result<Headers> {
    loop {
        let (frame_type, byte_count) = (read_varint(stream).await?, read_varint(stream).await?);
        ensure!(byte_count <= MAX_FRAME_BYTES, "an HTTP/3 frame has {byte_count} bytes, over {MAX_FRAME_BYTES}");
        let mut payload = vec![0; byte_count as usize];
        stream.read_exact(&mut payload).await?;
        if frame_type == HEADERS_FRAME_TYPE {
            return Headers::with_frame(&Frame::new_headers(payload.into()))
                .map_err(|code| anyhow!("cannot decode the request's headers: {code:?}"));
        }
    }
}

async fn read_varint(stream: &mut RecvStream) -> Result<u64> {
    let mut bytes = [stream.read_u8().await?; size_of::<u64>()];
    let byte_count = VarInt::parse_size(bytes[0]);
    stream.read_exact(&mut bytes[1..byte_count]).await?;
    Ok(bytes.as_slice().get_varint().context("a variable-length integer is truncated")?.into_inner())
}
