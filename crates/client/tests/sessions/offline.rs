//! The synctest session.

use framelog_arena::{Arena, ArenaGame, choose_buttons};
use framelog_client::{Request, RequestSource, SeatInput, SyncTestError, SyncTestSession};

#[test]
fn deterministic_game_passes_the_synctest() {
    let mut session = SyncTestSession::new(4, 1, 7).unwrap();
    let mut game = ArenaGame::new(Arena::new(4), session.get_slot_count());
    let mut confirmed_frames = Vec::new();
    for _ in 0..3000 {
        (0..4).for_each(|seat| session.add_local_input(seat, &[choose_buttons(game.get_state(), seat, 1)]).unwrap());
        session.advance().unwrap();
        game.handle_requests(&mut session, |frame, _, _| confirmed_frames.push(frame));
    }
    assert!(confirmed_frames.into_iter().eq(0..3000 - 7));
    assert!(game.get_state().count_knockouts() > 0);
}

#[test]
fn state_that_is_not_restored_fails_the_synctest_at_its_frame() {
    let mut session = SyncTestSession::new(1, 1, 3).unwrap();
    let (mut state, mut saved_states, mut unsaved_counter) = (0u64, vec![0; session.get_slot_count()], 0);
    let error = (0..100).find_map(|_| {
        let error = session.advance().err();
        while let Some(request) = session.poll_request() {
            match request {
                Request::SaveState { slot, .. } => saved_states[slot] = state,
                Request::LoadState { slot, .. } => state = saved_states[slot],
                Request::AdvanceFrame { frame, .. } => {
                    unsaved_counter += u64::from(frame == 40);
                    state += 1 + if frame == 40 { unsaved_counter } else { 0 };
                }
                Request::ReportChecksum { frame, slot } => session.report_checksum(frame, saved_states[slot]),
                _ => {}
            }
        }
        error
    });
    assert!(matches!(error, Some(SyncTestError::ChecksumMismatch { frame: 40, .. })), "{error:?}");
}

#[test]
fn synctest_without_checksums_fails() {
    let mut session = SyncTestSession::new(1, 1, 3).unwrap();
    session.advance().unwrap();
    while session.poll_request().is_some() {}
    assert_eq!(session.advance(), Err(SyncTestError::MissingChecksum { frame: 0 }));
}

#[test]
fn previous_input_outside_the_saved_state_fails_the_synctest() {
    for is_saved in [false, true] {
        let mut session = SyncTestSession::new(1, 1, 3).unwrap();
        let (mut position, mut previous_input, mut slots) = (0, 0, vec![(0, 0); session.get_slot_count()]);
        let result = (0..20).try_for_each(|input| {
            session.add_local_input(0, &[input]).unwrap();
            session.advance()?;
            while let Some(request) = session.poll_request() {
                match request {
                    Request::SaveState { slot, .. } => slots[slot] = (position, previous_input),
                    Request::LoadState { slot, .. } if is_saved => (position, previous_input) = slots[slot],
                    Request::LoadState { slot, .. } => position = slots[slot].0,
                    Request::AdvanceFrame { inputs, .. } => {
                        if let SeatInput::Input(bytes) = inputs.get_input(0) {
                            previous_input = u64::from(bytes[0]);
                        }
                        position += previous_input;
                    }
                    Request::ConfirmFrame { frame, inputs, .. } => {
                        assert_eq!(inputs.get_input(0), SeatInput::Input(&[frame as u8]))
                    }
                    Request::ReportChecksum { frame, slot } => session.report_checksum(frame, slots[slot].0),
                    _ => {}
                }
            }
            Ok(())
        });
        assert_eq!(result.is_ok(), is_saved);
        assert!(matches!(result, Ok(()) | Err(SyncTestError::ChecksumMismatch { .. })), "{result:?}");
    }
}

#[test]
fn synctest_confirms_more_presses_than_may_be_unconfirmed() {
    let (mut session, mut press_count) = (SyncTestSession::new(4, 1, 2).unwrap(), 0);
    session.set_press_mask(&[1]).unwrap();
    for _ in 0..2002 {
        (0..4).for_each(|seat| session.add_local_input(seat, &[1]).unwrap());
        session.advance().unwrap();
        while let Some(request) = session.poll_request() {
            match request {
                Request::ConfirmFrame { inputs, .. } => {
                    press_count += inputs.iter().filter(|input| *input == SeatInput::Input(&[1])).count()
                }
                Request::ReportChecksum { frame, .. } => session.report_checksum(frame, 0),
                _ => {}
            }
        }
    }
    assert_eq!(press_count, 8000);
}

#[test]
fn synctest_simulates_no_frame_after_its_confirmation() {
    let (mut session, mut confirmed_count) = (SyncTestSession::new(2, 8, 7).unwrap(), 0);
    for _ in 0..60 {
        session.advance().unwrap();
        while let Some(request) = session.poll_request() {
            match request {
                Request::LoadState { frame, .. } | Request::AdvanceFrame { frame, .. } => {
                    assert!(frame >= confirmed_count)
                }
                Request::ConfirmFrame { frame, .. } => confirmed_count = frame + 1,
                Request::ReportChecksum { frame, .. } => session.report_checksum(frame, 0),
                _ => {}
            }
        }
    }
    assert_eq!(confirmed_count, 53);
}
