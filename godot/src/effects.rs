//! Sounds and other effects that start on a prediction, and are then confirmed or cancelled exactly once.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EffectChange {
    Started,
    Confirmed,
    Cancelled,
}

#[derive(Clone, Debug)]
pub struct Effect<Data> {
    pub id: i64,
    /// Identifies the effect among those of its frame.
    pub name: String,
    /// From the latest simulation of the frame.
    pub data: Data,
    frame: u32,
    has_started: bool,
    /// A rollback has undone the frame, and no later simulation has had this effect.
    is_undone: bool,
}

/// The effects that are neither confirmed nor cancelled.
#[derive(Debug, Default)]
pub struct EffectTracker<Data> {
    effects: Vec<Effect<Data>>,
    next_id: i64,
}

impl<Data: Clone> EffectTracker<Data> {
    /// Takes in an effect of a simulation of `frame`.
    pub fn add_effect(&mut self, frame: u32, name: String, data: Data) {
        match self.effects.iter_mut().find(|effect| effect.is_undone && effect.frame == frame && effect.name == name) {
            Some(effect) => (effect.data, effect.is_undone) = (data, false),
            None => {
                self.effects.push(Effect { id: self.next_id, name, data, frame, has_started: false, is_undone: false });
                self.next_id += 1;
            }
        }
    }

    /// Takes in a rollback to the state at `frame`.
    pub fn undo_frames_from(&mut self, frame: u32) {
        self.effects.iter_mut().filter(|effect| effect.frame >= frame).for_each(|effect| effect.is_undone = true);
    }

    /// Returns what has changed since the previous call. An effect before `min_start_frame` is too old to start.
    pub fn take_changes(&mut self, confirmed_count: u32, min_start_frame: u32) -> Vec<(EffectChange, Effect<Data>)> {
        let mut changes = Vec::new();
        self.effects.retain_mut(|effect| {
            let is_new = !effect.has_started && !effect.is_undone && effect.frame >= min_start_frame;
            if is_new {
                effect.has_started = true;
                changes.push((EffectChange::Started, effect.clone()));
            }
            let is_final = effect.is_undone || effect.frame < confirmed_count;
            if is_final && effect.has_started {
                let change = if effect.is_undone { EffectChange::Cancelled } else { EffectChange::Confirmed };
                changes.push((change, effect.clone()));
            }
            !is_final
        });
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::EffectChange::{Cancelled, Confirmed, Started};
    use super::*;

    fn take_ids(tracker: &mut EffectTracker<u8>, confirmed_count: u32) -> Vec<(EffectChange, i64)> {
        tracker.take_changes(confirmed_count, 3).into_iter().map(|(change, effect)| (change, effect.id)).collect()
    }

    #[test]
    fn effect_that_each_simulation_repeats_starts_once_and_is_confirmed_with_its_last_data() {
        let mut tracker = EffectTracker::default();
        tracker.add_effect(5, "hit".into(), 1);
        assert_eq!(take_ids(&mut tracker, 0), [(Started, 0)]);
        tracker.undo_frames_from(4);
        tracker.add_effect(5, "hit".into(), 2);
        assert_eq!(take_ids(&mut tracker, 5), []);
        assert!(matches!(tracker.take_changes(6, 0)[..], [(Confirmed, Effect { id: 0, data: 2, .. })]));
        assert_eq!(take_ids(&mut tracker, 9), []);
    }

    #[test]
    fn mispredicted_effect_is_cancelled_once() {
        let mut tracker = EffectTracker::default();
        [4, 5, 5].into_iter().for_each(|frame| tracker.add_effect(frame, "hit".into(), 0));
        assert_eq!(take_ids(&mut tracker, 0), [(Started, 0), (Started, 1), (Started, 2)]);
        tracker.undo_frames_from(5);
        tracker.add_effect(5, "hit".into(), 0);
        tracker.add_effect(5, "block".into(), 0);
        assert_eq!(take_ids(&mut tracker, 5), [(Confirmed, 0), (Cancelled, 2), (Started, 3)]);
        assert_eq!(take_ids(&mut tracker, 6), [(Confirmed, 1), (Confirmed, 3)]);
    }

    #[test]
    fn effect_that_is_old_or_undone_at_once_has_no_change() {
        let mut tracker = EffectTracker::default();
        [2, 3, 7].into_iter().for_each(|frame| tracker.add_effect(frame, "hit".into(), 0));
        tracker.undo_frames_from(7);
        assert_eq!(take_ids(&mut tracker, 7), [(Started, 1), (Confirmed, 1)]);
        assert!(tracker.effects.is_empty());
    }
}
