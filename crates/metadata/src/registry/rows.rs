//! The registry as a sequence of rows, in which it is stored and transferred. Indexes are rebuilt from them.

use framelog_protocol::{RoomId, ServerId};
use serde::{Deserialize, Serialize};

use super::feed::{FeedHeader, FeedRow};
use super::keys::{KeyHash, KeyRow};
use super::{Header, Registry};
use crate::codec::{MAX_PAYLOAD_BYTES, append_value, decode_values};
use crate::ids::TableId;
use crate::members::MemberRow;

pub(crate) type Chunks = std::iter::Peekable<Box<dyn Iterator<Item = Vec<u8>> + Send>>;

#[derive(Debug, Serialize, Deserialize)]
enum Row {
    Header(Box<(Header, FeedHeader, TableId)>),
    Member(MemberRow),
    LiveRoom(RoomId, Option<KeyHash>),
    Key(KeyHash, KeyRow),
    SupersededSequence(u64),
    Feed(u64, FeedRow),
    LostRoom(RoomId, u32),
    ClosedNumber(u64),
    CompetingKey(KeyHash, KeyRow),
    Namespace(RoomId, u64, bool),
    UncommittedRoom(RoomId),
    SingleLogRoom(RoomId, ServerId),
}

impl Registry {
    /// Returns at least one chunk, each of which fits a datagram. Equal states give equal chunks.
    pub fn into_chunks(self) -> Chunks {
        let mut rows = self.into_rows().peekable();
        let encode_chunk = move || {
            let mut chunk = Vec::with_capacity(MAX_PAYLOAD_BYTES);
            while let Some(row) = rows.peek() {
                let length = chunk.len();
                append_value(&mut chunk, row);
                if length > 0 && chunk.len() > MAX_PAYLOAD_BYTES {
                    chunk.truncate(length);
                    break;
                }
                rows.next();
            }
            (!chunk.is_empty()).then_some(chunk)
        };
        let chunks: Box<dyn Iterator<Item = Vec<u8>> + Send> = Box::new(std::iter::from_fn(encode_chunk));
        chunks.peekable()
    }

    /// Takes the chunks of [`Self::into_chunks`], in their order.
    pub fn load_chunk(&mut self, chunk: &[u8]) -> postcard::Result<()> {
        decode_values(chunk).map(|rows| rows.into_iter().for_each(|row| self.load_row(row)))
    }

    fn into_rows(self) -> impl Iterator<Item = Row> + Send {
        let header = Row::Header(Box::new((self.header, self.feed.header, self.members.table_id)));
        std::iter::once(header)
            .chain(Vec::from_iter(self.members.iter_rows().copied().map(Row::Member)))
            .chain(self.live_rooms.into_rows().map(|(room_id, key_hash)| Row::LiveRoom(room_id, key_hash)))
            .chain(self.keys.rows.into_rows().map(|(key_hash, row)| Row::Key(key_hash, row)))
            .chain(self.feed.superseded_sequences.into_rows().map(|(sequence, ())| Row::SupersededSequence(sequence)))
            .chain(self.feed.rows.into_rows().map(|(sequence, row)| Row::Feed(sequence, row)))
            .chain(self.lost_rooms.into_rows().map(|(room_id, lost_at_s)| Row::LostRoom(room_id, lost_at_s)))
            .chain(self.closed_numbers.into_rows().map(|(number, ())| Row::ClosedNumber(number)))
            .chain(self.competing_keys.into_rows().map(|((key_hash, _), row)| Row::CompetingKey(key_hash, row)))
            .chain(
                self.namespaces.rows.into_rows().map(|(room_id, (id, is_live))| Row::Namespace(room_id, id, is_live)),
            )
            .chain(self.uncommitted_rooms.into_rows().map(|(room_id, ())| Row::UncommittedRoom(room_id)))
            .chain(self.single_log_rooms.into_rows().map(|(room_id, server_id)| Row::SingleLogRoom(room_id, server_id)))
    }

    fn load_row(&mut self, row: Row) {
        match row {
            Row::Header(headers) => (self.header, self.feed.header, self.members.table_id) = *headers,
            Row::Member(row) => self.members.insert_row(row),
            Row::LiveRoom(room_id, key_hash) => self.live_rooms.insert(room_id, key_hash),
            Row::Key(key_hash, row) => self.keys.insert_row(key_hash, row),
            Row::SupersededSequence(sequence) => self.feed.superseded_sequences.insert(sequence, ()),
            Row::Feed(sequence, row) => self.feed.insert_row(sequence, row),
            Row::LostRoom(room_id, lost_at_s) => self.lost_rooms.insert(room_id, lost_at_s),
            Row::ClosedNumber(number) => self.closed_numbers.insert(number, ()),
            Row::CompetingKey(key_hash, row) => self.competing_keys.insert((key_hash, row.room_id), row),
            Row::Namespace(room_id, id, is_live) => self.namespaces.insert_row(room_id, id, is_live),
            Row::UncommittedRoom(room_id) => self.uncommitted_rooms.insert(room_id, ()),
            Row::SingleLogRoom(room_id, server_id) => self.single_log_rooms.insert(room_id, server_id),
        }
    }
}
