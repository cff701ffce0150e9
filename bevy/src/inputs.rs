//! An owned copy of a frame's inputs, because a resource cannot borrow from the session.

use bevy::prelude::*;
use framelog_client::{Command, FrameInputs, MissedSeats, SeatInput, SeatSet};

/// The inputs of the frame that `GgrsSchedule` is simulating. The resource exists only during that schedule.
#[derive(Resource, Debug)]
pub struct RollbackInputs {
    bytes: Vec<u8>,
    input_bytes: usize,
    missed_seats: MissedSeats,
    predicted_seats: SeatSet,
    /// The seat and the payload of each command.
    commands: Vec<(Option<usize>, Vec<u8>)>,
}

impl RollbackInputs {
    pub(crate) fn new(inputs: FrameInputs<'_>) -> Self {
        Self {
            bytes: inputs.get_bytes().to_vec(),
            input_bytes: inputs.get_bytes().len() / inputs.get_seat_count(),
            missed_seats: inputs.get_missed_seats(),
            predicted_seats: inputs.get_predicted_seats(),
            commands: inputs.iter_commands().map(|command| (command.seat, command.payload.to_vec())).collect(),
        }
    }

    /// Returns the input of `seat`, which must be below the seat count.
    pub fn get_input(&self, seat: usize) -> SeatInput<'_> {
        FrameInputs::new(&self.bytes, self.input_bytes, self.missed_seats).get_input(seat)
    }

    /// Returns whether the input of `seat` is a prediction. The simulation must not depend on it.
    pub fn is_predicted(&self, seat: usize) -> bool {
        self.predicted_seats.contains(seat)
    }

    /// Iterates over the frame's commands in their confirmed order.
    pub fn iter_commands(&self) -> impl Iterator<Item = Command<'_>> {
        self.commands.iter().map(|(seat, payload)| Command { seat: *seat, payload })
    }
}
