//! Keeps a result's `last_agreed_frame` through changes of the leader and restarts.

use framelog_replication::Replica;

use crate::Host;
use crate::local_state::LocalRoomState;

/// The number of frames up to and including the last one for which two games reported equal checksums.
#[derive(Debug, Default)]
pub(crate) struct AgreedFrames {
    frame_count: u32,
}

impl AgreedFrames {
    pub fn get_frame_count(&self, replica: &Replica) -> u32 {
        self.frame_count.max(LocalRoomState::load(replica).agreed_frame_count)
    }

    /// Takes in the count of a leader's periodic report. It is written to the disk once it stops growing: until then,
    /// the games repeat their checksums to a new leader.
    pub fn handle_report(&mut self, frame_count: u32, replica: &mut Replica, host: &mut impl Host) {
        if frame_count > self.frame_count {
            self.frame_count = frame_count;
        } else {
            LocalRoomState::update(replica, host, |state| {
                state.agreed_frame_count = state.agreed_frame_count.max(self.frame_count);
            });
        }
    }
}
