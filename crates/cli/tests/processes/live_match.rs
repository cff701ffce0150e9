//! A match of two real clients, for tests that do something to its servers.

use std::time::{Duration, Instant};

use framelog_client::{Request, RequestSource, SessionConfig, UdpSession};
use framelog_runner::LocalCluster;

use crate::support::wait_until;

pub struct LiveMatch {
    /// Each session with its confirmed frames.
    players: Vec<(UdpSession, Vec<Vec<u8>>)>,
}

impl LiveMatch {
    /// Returns when the first frames are confirmed.
    pub fn start(cluster: &LocalCluster) -> Self {
        let request = serde_json::from_str(r#"{"seat_count": 2, "tick_hz": 60, "input_bytes": 4}"#).unwrap();
        let room = cluster.get_api_client(0).create_room(&request, None).unwrap();
        Self::join(&room.tokens)
    }

    /// The same for an existing room of two seats with inputs of 4 bytes.
    pub fn join(tokens: &[String]) -> Self {
        let connect = |token: &String| (UdpSession::connect(token, SessionConfig::default()).unwrap(), Vec::new());
        let mut live_match = Self { players: tokens.iter().map(connect).collect() };
        live_match.play_frames(30);
        live_match
    }

    pub fn play_until(&mut self, description: &str, mut is_done: impl FnMut() -> bool) {
        wait_until(description, || {
            self.advance_players();
            is_done()
        });
    }

    pub fn play_for(&mut self, duration: Duration) {
        let start = Instant::now();
        self.play_until("the duration has passed", || start.elapsed() >= duration);
    }

    /// Plays until both players have `frame_count` more confirmed frames.
    pub fn play_frames(&mut self, frame_count: usize) {
        let expected_count = self.advance_players() + frame_count;
        wait_until("frames are confirmed", || self.advance_players() >= expected_count);
    }

    /// Checks that the players' histories agree, and returns the length of the shorter one.
    fn advance_players(&mut self) -> usize {
        for (session, frames) in &mut self.players {
            for seat in session.get_local_seats().iter() {
                session.add_local_input(seat, &(frames.len() as u32).to_le_bytes()).unwrap();
            }
            session.advance();
            while let Some(request) = session.poll_request() {
                if let Request::ConfirmFrame { inputs, .. } = request {
                    frames.push(inputs.get_bytes().to_vec());
                }
            }
        }
        let (first, second) = (&self.players[0].1, &self.players[1].1);
        let frame_count = first.len().min(second.len());
        assert_eq!(first[..frame_count], second[..frame_count]);
        frame_count
    }
}
