//! A client that holds a valid token and sends whatever it is told to. It does no I/O.

use framelog_protocol::{
    Channel, Downstream, Hello, HelloReply, History, InputRunsWriter, Refusal, SessionId, Token, Upstream,
    split_entries,
};

pub fn encode_upstream(upstream: &Upstream) -> Vec<u8> {
    let mut bytes = Vec::new();
    upstream.encode(&mut bytes);
    bytes
}

/// One connection to one replica.
pub struct RawClient {
    hello: Hello,
    channel: Option<Channel>,
    /// The entries received so far.
    pub history: Option<History>,
    pub refusal: Option<Refusal>,
    pub path_challenge: Option<u32>,
}

impl RawClient {
    /// `connection_number` must differ for each connection of a session.
    pub fn new(token: &Token, session_id: u64, connection_number: u128) -> Self {
        let hello = Hello::new(token, SessionId(session_id), connection_number.to_le_bytes());
        Self { hello, channel: None, history: None, refusal: None, path_challenge: None }
    }

    pub fn is_connected(&self) -> bool {
        self.channel.is_some()
    }

    pub fn seal_hello(&self) -> Vec<u8> {
        let mut datagram = Vec::new();
        self.hello.seal(&mut datagram);
        datagram
    }

    /// Returns an authentic datagram with any bytes as its message. Panics before the welcome.
    pub fn seal_message(&mut self, message: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::new();
        self.channel.as_mut().expect("the client is connected").seal(&mut datagram, |buffer| buffer.extend(message));
        datagram
    }

    /// Returns a valid message that asks for all further entries and carries no input.
    pub fn build_request(&self) -> Upstream<'static> {
        let acknowledged_length = self.history.as_ref().map_or(0, History::get_length);
        Upstream { wants_entries: true, acknowledged_length, ..Upstream::default() }
    }

    /// Returns a valid message with `input` for each of the next 30 frames.
    pub fn encode_inputs(&self, input: &[u8]) -> Vec<u8> {
        let mut runs = InputRunsWriter::default();
        runs.reset(self.history.as_ref().map_or(0, History::get_frame_count));
        (0..30).for_each(|_| _ = runs.push(Some(input), 1000));
        encode_upstream(&Upstream { inputs: runs.get_runs(), ..self.build_request() })
    }

    pub fn handle_datagram(&mut self, datagram: &mut [u8]) {
        let Some(channel) = &mut self.channel else {
            match self.hello.open_reply(datagram) {
                Ok((HelloReply::Refused(refusal), _)) => self.refusal = Some(refusal),
                Ok((_, channel)) => self.channel = channel,
                Err(_) => {}
            }
            return;
        };
        let Ok((_, message)) = channel.open(datagram) else { return };
        let message = Downstream::decode(message).expect("a server sends valid messages");
        self.refusal = self.refusal.or(message.refusal);
        self.path_challenge = message.path_challenge;
        let Some(span) = message.entries else { return };
        for (index, payload) in (span.first_index..).zip(split_entries(span.stream).flatten()) {
            match &mut self.history {
                None if index == 0 => self.history = History::from_first_entry(payload).ok(),
                Some(history) if index == history.get_length() => _ = history.apply(payload),
                _ => {}
            }
        }
    }
}
