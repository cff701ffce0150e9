//! Each command is in exactly one frame, the same for every client, and a session's commands keep their order.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

/// A command is lost once its session has had its own live inputs confirmed at this many separate moments since.
const MAX_PLAY_SAMPLE_COUNT: u32 = 100;
const PLAY_SAMPLE_INTERVAL_US: u64 = 50_000;

/// A command's seat, which is `None` for the backend, and the hash of its payload, which is unique.
type CommandKey = (Option<usize>, u64);

struct SentCommand {
    /// The command that the same session sent before.
    predecessor: Option<CommandKey>,
    frame: Option<u32>,
}

/// One session's side of the check.
#[derive(Default)]
pub(super) struct SessionCommands {
    /// The commands of the frame that is being delivered.
    delivered: Vec<CommandKey>,
    latest_sent: Option<CommandKey>,
    /// The sent commands that may be in no frame yet, each with the `play_sample_count` at its sending.
    unplaced: Vec<(CommandKey, u32)>,
    play_sample_count: u32,
    next_play_sample_us: u64,
}

impl SessionCommands {
    pub fn add_delivered(&mut self, seat: Option<usize>, payload: &[u8]) {
        self.delivered.push((seat, xxh3_64(payload)));
    }
}

#[derive(Default)]
pub(super) struct CommandChecker {
    sent: BTreeMap<CommandKey, SentCommand>,
    /// The commands of the first delivery of each frame that has any.
    frames: BTreeMap<u32, Vec<CommandKey>>,
    frame_count: u32,
    /// What the room API has confirmed for frames that no client has had yet.
    promised: Vec<(u32, CommandKey)>,
}

impl CommandChecker {
    pub fn add_sent(&mut self, sender: Option<(usize, &mut SessionCommands)>, payload: &[u8]) {
        let key = (sender.as_ref().map(|(seat, _)| *seat), xxh3_64(payload));
        let predecessor = sender.and_then(|(_, session)| {
            session.unplaced.push((key, session.play_sample_count));
            session.latest_sent.replace(key)
        });
        self.sent.insert(key, SentCommand { predecessor, frame: None });
    }

    /// Takes in that the room API named `frame` for the backend's command.
    pub fn check_confirmation(&mut self, frame: u32, payload: &[u8]) -> Result<(), String> {
        self.promised.push((frame, (None, xxh3_64(payload))));
        self.check_promises()
    }

    fn check_promises(&mut self) -> Result<(), String> {
        let mut due = self.promised.extract_if(.., |(frame, _)| *frame < self.frame_count);
        due.try_for_each(|(frame, key)| match self.sent.get(&key).and_then(|command| command.frame) {
            actual if actual == Some(frame) => Ok(()),
            actual => Err(format!("the room API confirmed a command for frame {frame}, but its frame is {actual:?}")),
        })
    }

    /// Takes in that `session` has handed `frame` to its game, with the commands added since the previous frame.
    #[inline]
    pub fn check_frame(&mut self, frame: u32, session: &mut SessionCommands) -> Result<(), String> {
        let commands = std::mem::take(&mut session.delivered);
        if frame < self.frame_count {
            let expected = self.frames.get(&frame).map_or(&[][..], Vec::as_slice);
            let describe = || format!("frame {frame} has the commands {commands:x?}, but first had {expected:x?}");
            return (commands == expected).then_some(()).ok_or_else(describe);
        }
        self.frame_count = frame.saturating_add(1);
        if !commands.is_empty() {
            self.frames.insert(frame, commands.clone());
        }
        for key in commands {
            let command = self.sent.get_mut(&key).ok_or(format!("frame {frame} has the unsent command {key:x?}"))?;
            if let Some(earlier_frame) = command.frame.replace(frame) {
                return Err(format!("frame {frame} repeats the command {key:x?} of frame {earlier_frame}"));
            }
            if command.predecessor.is_some_and(|predecessor| self.sent[&predecessor].frame.is_none()) {
                return Err(format!("frame {frame} has the command {key:x?}, but no frame has the one before it"));
            }
        }
        self.check_promises()
    }

    /// Takes in that `session` has received its own input in a recent frame.
    #[inline]
    pub fn check_progress(&self, now_us: u64, session: &mut SessionCommands) -> Result<(), String> {
        if session.unplaced.is_empty() || now_us < session.next_play_sample_us {
            return Ok(());
        }
        session.next_play_sample_us = now_us + PLAY_SAMPLE_INTERVAL_US;
        session.play_sample_count += 1;
        let old_count = session.unplaced.len();
        session.unplaced.retain(|(key, _)| self.sent[key].frame.is_none());
        let has_progressed = session.unplaced.len() < old_count;
        let Some((key, start_count)) = session.unplaced.first_mut() else { return Ok(()) };
        // The rate limit may queue a command behind others.
        *start_count = if has_progressed { session.play_sample_count } else { *start_count };
        match session.play_sample_count - *start_count {
            MAX_PLAY_SAMPLE_COUNT => Err(format!("the command {key:x?} is in no frame after 5 s of confirmed inputs")),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Delivers `frames` after seat 0 has sent the commands 1 and 2, and the backend has had 3 confirmed for frame 2.
    fn check_deliveries(frames: &[(u32, &[u8])]) -> Result<(), String> {
        let (mut checker, mut session) = (CommandChecker::default(), SessionCommands::default());
        [1, 2].into_iter().for_each(|byte| checker.add_sent(Some((0, &mut session)), &[byte]));
        checker.add_sent(None, &[3]);
        checker.check_confirmation(2, &[3])?;
        for &(frame, bytes) in frames {
            bytes.iter().for_each(|&byte| session.add_delivered((byte != 3).then_some(0), &[byte]));
            checker.check_frame(frame, &mut session)?;
        }
        (0..110).try_for_each(|step| checker.check_progress(step * PLAY_SAMPLE_INTERVAL_US, &mut session))
    }

    #[test]
    fn each_planted_violation_is_found() {
        assert_eq!(check_deliveries(&[(0, &[1]), (0, &[1]), (1, &[]), (2, &[2, 3])]), Ok(()));
        for (frames, expected) in [
            (&[(0, &[1][..]), (0, &[])][..], "but first had"),
            (&[(0, &[1, 2]), (0, &[2, 1])], "but first had"),
            (&[(0, &[1]), (1, &[1])], "repeats"),
            (&[(0, &[2])], "no frame has the one before"),
            (&[(0, &[9])], "unsent"),
            (&[(0, &[1])], "is in no frame"),
            (&[(0, &[1, 2]), (2, &[])], "its frame is None"),
            (&[(0, &[1, 2, 3]), (2, &[])], "its frame is Some(0)"),
        ] {
            assert!(check_deliveries(frames).is_err_and(|message| message.contains(expected)), "{frames:?}");
        }
    }
}
