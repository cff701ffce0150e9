//! Calls the exported functions as a C program would, including with bad arguments.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString};
use std::mem::MaybeUninit;
use std::ptr::{null, null_mut};

use framelog_ffi::*;
use framelog_protocol::{AddressList, ClientKey, Grant, HELLO_BYTES, KeyId, RoomId, RoomSettings, SeatSet, Token};

#[track_caller]
fn assert_error(status: FramelogStatus, expected_status: FramelogStatus, expected_text: &str) {
    let message = unsafe { CStr::from_ptr(framelog_get_last_error()) }.to_str().unwrap();
    assert_eq!(status, expected_status, "{message}");
    assert!(message.contains(expected_text), "{message}");
}

fn poll_value<T>(function: impl FnOnce(*mut T) -> FramelogStatus) -> Option<T> {
    let mut value = MaybeUninit::uninit();
    match function(value.as_mut_ptr()) {
        FramelogStatus::Ok => Some(unsafe { value.assume_init() }),
        FramelogStatus::Empty => None,
        status => panic!("{status:?}: {:?}", unsafe { CStr::from_ptr(framelog_get_last_error()) }),
    }
}

fn create_token() -> CString {
    let token = Token {
        key_id: KeyId(1),
        room_id: RoomId(7),
        grant: Grant::Player { seats: SeatSet(0b110), generation: 0 },
        settings: RoomSettings::new(4, 60, 2).with_join_timeout_ms(1000).with_frame_limit(60),
        client_key: ClientKey([0; 32]),
        addresses: AddressList::from_iter([std::net::SocketAddr::from(([127, 0, 0, 1], 7700))]),
        bootstrap_name: None,
        gateway_ports: None,
    };
    CString::new(token.to_string()).unwrap()
}

#[test]
fn invalid_arguments_are_named() {
    let (token, seed, invalid) = (create_token(), [1; 32], FramelogStatus::InvalidArgument);
    let mut session = std::ptr::dangling_mut();
    unsafe {
        assert_error(framelog_session_connect(null(), null(), null(), 0, &mut session), invalid, "`token` is null");
        assert!(session.is_null());
        assert_error(framelog_session_connect(c"\xff".as_ptr(), null(), null(), 0, &mut session), invalid, "not UTF-8");
        assert_error(framelog_session_connect(c"abc".as_ptr(), null(), null(), 0, &mut session), invalid, "token");
        assert_error(framelog_session_open_replay(seed.as_ptr(), 32, &mut session), invalid, "`file`");
        assert_error(framelog_session_create_sync_test(17, 1, 1, &mut session), invalid, "seat_count");
        assert_error(framelog_session_advance(null_mut(), null_mut()), invalid, "`session` is null");
        framelog_session_destroy(null_mut());

        let mut config = poll_value(|config| framelog_get_default_config(config)).unwrap();
        config.prediction_window_frames = u32::MAX;
        let mut create = |config, checkpoint, byte_count| {
            framelog_session_create(token.as_ptr(), config, checkpoint, byte_count, seed.as_ptr(), &mut session)
        };
        assert_error(create(&config, null(), 0), invalid, "prediction_window_frames");
        assert_error(create(null(), seed.as_ptr(), 32), invalid, "`checkpoint`");
        assert_eq!(create(null(), null(), 0), FramelogStatus::Ok);
        assert_error(framelog_session_add_local_input(session, 99, seed.as_ptr(), 2), invalid, "seat 99");
        assert_error(framelog_session_add_local_input(session, 1, seed.as_ptr(), 3), invalid, "3 bytes");
        assert_error(framelog_session_add_local_input(session, 1, null(), 2), invalid, "`input` is null");
        assert_error(framelog_session_handle_datagram(session, c"host".as_ptr(), null(), 0), invalid, "`source`");
        assert_error(framelog_session_set_time(session, u64::MAX), invalid, "`now_us`");
        assert_error(framelog_session_poll_request(session, null_mut()), invalid, "`request` is null");
        assert_eq!(framelog_session_add_local_input(session, 2, seed.as_ptr(), 2), FramelogStatus::Ok);
        framelog_session_destroy(session);
    }
}

#[test]
fn session_with_a_caller_transport_sends_a_hello_and_times_out() {
    let token = create_token();
    unsafe {
        let create = |session| framelog_session_create(token.as_ptr(), null(), null(), 0, [1; 32].as_ptr(), session);
        let session = poll_value(create).unwrap();
        let info = poll_value(|info| framelog_session_get_info(session, info)).unwrap();
        assert_eq!((info.room_id, info.seat_count, info.local_seats, info.slot_count), (7, 4, 0b110, 31));

        let datagram = poll_value(|datagram| framelog_session_poll_datagram(session, datagram)).unwrap();
        assert_eq!(
            (CStr::from_ptr(datagram.destination), datagram.payload.byte_count),
            (c"127.0.0.1:7700", HELLO_BYTES)
        );
        assert!(poll_value(|datagram| framelog_session_poll_datagram(session, datagram)).is_none());

        for now_ms in (0..70_000).step_by(50) {
            assert_eq!(framelog_session_set_time(session, now_ms * 1000), FramelogStatus::Ok);
            assert_eq!(framelog_session_advance(session, null_mut()), FramelogStatus::Ok);
        }
        let event = poll_value(|event| framelog_session_poll_event(session, event)).unwrap();
        assert_eq!((event.kind, event.failure), (FramelogEventKind::Failed, FramelogFailure::Unreachable));
        assert!(CStr::from_ptr(event.text).to_str().unwrap().contains("pause_timeout_ms"));
        framelog_session_destroy(session);
    }
}

/// Plays a game that sums its inputs, and returns the last status. With `is_deterministic` false it ignores loads.
fn run_sync_test(is_deterministic: bool) -> FramelogStatus {
    unsafe {
        let session = poll_value(|session| framelog_session_create_sync_test(1, 1, 3, session)).unwrap();
        assert_error(framelog_session_leave(session), FramelogStatus::Unsupported, "live session");
        let slot_count = poll_value(|info| framelog_session_get_info(session, info)).unwrap().slot_count;
        let (mut state, mut slots, mut status) = (0, vec![0; slot_count as usize], FramelogStatus::Ok);
        for input in 1..=20u8 {
            framelog_session_add_local_input(session, 0, &input, 1);
            status = framelog_session_advance(session, null_mut());
            while let Some(request) = poll_value(|request| framelog_session_poll_request(session, request)) {
                let slot = &mut slots[request.slot as usize];
                match request.kind {
                    FramelogRequestKind::SaveState => *slot = state,
                    FramelogRequestKind::LoadState if is_deterministic => state = *slot,
                    FramelogRequestKind::AdvanceFrame => state += u64::from(*request.inputs),
                    FramelogRequestKind::ReportChecksum => {
                        assert_eq!(framelog_session_report_checksum(session, request.frame, *slot), FramelogStatus::Ok);
                    }
                    _ => {}
                }
            }
        }
        assert_eq!(state == 210, is_deterministic);
        framelog_session_destroy(session);
        status
    }
}

#[test]
fn sync_test_finds_a_game_that_does_not_restore_its_state() {
    assert_eq!(run_sync_test(true), FramelogStatus::Ok);
    assert_error(run_sync_test(false), FramelogStatus::SyncTestFailed, "checksum");
}

#[test]
fn second_path_sends_from_a_duplicate_of_the_socket() {
    use std::net::UdpSocket;
    use std::os::fd::AsRawFd;

    let [server, socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let token: Token = create_token().to_str().unwrap().parse().unwrap();
    let token = Token { addresses: AddressList::from_iter([server.local_addr().unwrap()]), ..token };
    let (token, second_address) = (CString::new(token.to_string()).unwrap(), socket.local_addr().unwrap());
    let (file, invalid) = (std::fs::File::open("Cargo.toml").unwrap(), FramelogStatus::InvalidArgument);
    server.set_read_timeout(Some(std::time::Duration::from_millis(20))).unwrap();
    unsafe {
        let session = poll_value(|output| framelog_session_connect(token.as_ptr(), null(), null(), 0, output)).unwrap();
        for handle in [-2, i64::MAX, file.as_raw_fd().into()] {
            assert_error(framelog_session_set_second_path(session, handle), invalid, "is no UDP socket");
        }
        assert_eq!(framelog_session_set_second_path(session, socket.as_raw_fd().into()), FramelogStatus::Ok);
        drop(socket);
        let has_copy = (0..500).any(|_| {
            framelog_session_advance(session, null_mut());
            server.recv_from(&mut [0; HELLO_BYTES]).is_ok_and(|(_, source)| source == second_address)
        });
        assert!(has_copy, "no datagram came from {second_address}");
        assert_eq!(framelog_session_set_second_path(session, -1), FramelogStatus::Ok);
        UdpSocket::bind(second_address).unwrap();
        framelog_session_destroy(session);
    }
}

#[test]
fn local_session_runs_on_its_own_clock_without_a_socket() {
    unsafe {
        let create = |output| framelog_session_create_local(2, 120, 1, 12, null(), null(), null(), 0, output);
        let (session, mut step_count) = (poll_value(create).unwrap(), 0);
        while poll_value(|stats| framelog_session_get_stats(session, stats)).unwrap().is_closed == 0 {
            framelog_session_wait_for_tick(session);
            framelog_session_advance(session, null_mut());
            while let Some(request) = poll_value(|request| framelog_session_poll_request(session, request)) {
                step_count += u32::from(request.kind == FramelogRequestKind::AdvanceFrame);
            }
        }
        assert_eq!(step_count, 12);
        let file = poll_value(|file| framelog_session_export_replay(session, file)).unwrap();
        let replay = poll_value(|output| framelog_session_open_replay(file.bytes, file.byte_count, output)).unwrap();
        assert_error(framelog_session_set_paused(replay, 1), FramelogStatus::Unsupported, "a live session");
        let status = framelog_session_create_local(2, 0, 1, 0, null(), null(), null(), 0, &mut null_mut());
        assert_error(status, FramelogStatus::InvalidArgument, "tick_hz");
        [session, replay].into_iter().for_each(|session| framelog_session_destroy(session));
    }
}
