//! Turns a client's plan into the sequence of instants at which its state changes.

use framelog_record::AbsenceKind;
use framelog_scenario::{Action, ActionKind, ClientPlan, Direction};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    Start(Action),
    End(Action),
    /// The app writes the checkpoint from which it will later restart.
    SaveGame,
    Quit {
        is_silent: bool,
    },
}

/// The steps that a client has yet to take, the earliest last.
#[derive(Debug)]
pub(crate) struct Script(Vec<(u64, Step)>);

impl Script {
    pub fn new(plan: &ClientPlan, tick_hz: u32) -> Self {
        let mut steps = Vec::new();
        for action in &plan.actions {
            if let ActionKind::AppRestart { ack_rewind_frames } = action.kind {
                let rewind_us = u64::from(ack_rewind_frames) * 1_000_000 / u64::from(tick_hz);
                steps.push((action.start_us.saturating_sub(rewind_us), Step::SaveGame));
            }
            steps.extend([(action.start_us, Step::Start(*action)), (action.end_us, Step::End(*action))]);
        }
        steps.extend(plan.quit.map(|quit| (quit.time_us, Step::Quit { is_silent: quit.is_silent })));
        steps.sort_by_key(|step| step.0);
        steps.reverse();
        Self(steps)
    }

    #[inline]
    pub fn get_next_step_us(&self) -> u64 {
        self.0.last().map_or(u64::MAX, |step| step.0)
    }

    pub fn has_absence_start_by(&self, time_us: u64) -> bool {
        let mut steps = self.0.iter().rev().take_while(|step| step.0 <= time_us);
        steps.any(|(_, step)| matches!(step, Step::Start(action) if find_absence_kind(action.kind).is_some()))
    }

    #[inline]
    pub fn pop_due_step(&mut self, now_us: u64) -> Option<Step> {
        self.0.pop_if(|step| step.0 <= now_us).map(|step| step.1)
    }
}

/// Returns how the record classifies an action that takes a client offline.
pub(crate) fn find_absence_kind(kind: ActionKind) -> Option<AbsenceKind> {
    match kind {
        ActionKind::Disconnect { .. } => Some(AbsenceKind::LinkDown),
        ActionKind::OneWayOutage { direction: Direction::Uplink } => Some(AbsenceKind::UplinkDown),
        ActionKind::OneWayOutage { direction: Direction::Downlink } => Some(AbsenceKind::DownlinkDown),
        ActionKind::Suspend { .. } => Some(AbsenceKind::Suspend),
        ActionKind::AppRestart { .. } => Some(AbsenceKind::AppRestart),
        ActionKind::FrameHitch | ActionKind::SelectiveLag => Some(AbsenceKind::Hitch),
        _ => None,
    }
}

/// Returns whether an action violates the protocol.
pub(crate) fn is_faulty(action: &Action) -> bool {
    matches!(
        action.kind,
        ActionKind::StuckAck
            | ActionKind::FastClock { .. }
            | ActionKind::ResendStorm { .. }
            | ActionKind::InvalidInput { .. }
    )
}
