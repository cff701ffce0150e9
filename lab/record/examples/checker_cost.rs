//! Measures the checker's time for each frame of each player, with the events that a real client causes.
//!
//! Usage: `cargo run --release -p framelog-record --example checker_cost -- SCENARIO.toml ROOM_COUNT`

use std::hint::black_box;
use std::net::Ipv4Addr;
use std::time::Instant;

use anyhow::Context;
use framelog_arena::Arena;
use framelog_client::SeatInput;
use framelog_record::*;
use framelog_scenario::{Arrivals, RoomPlan, Scenario};

const FRAME_COUNT: u32 = 1200;
const SEAT_COUNT: usize = 4;
/// A frame is confirmed this many ticks after it was sampled, and each packet repeats as many entries.
const LATENCY_FRAMES: u32 = 3;

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let scenario = Scenario::load(arguments.next().context("SCENARIO.toml is missing")?)?;
    let room_count: usize = arguments.next().context("ROOM_COUNT is missing")?.parse()?;
    let size = framelog_scenario::Size { rooms: room_count, ..scenario.size.single_machine };
    let mut recorder = Recorder::new(&scenario);
    let mut clients = Vec::new();
    for arrival in Arrivals::new(&scenario, &size).take(room_count) {
        let info = RoomInfo::new(&scenario, &RoomPlan::new(&scenario, arrival));
        let room = recorder
            .open_room(0, RoomInfo { seat_count: SEAT_COUNT, input_bytes: 8, frame_limit: FRAME_COUNT, ..info });
        for seat in 0..SEAT_COUNT {
            clients.push(recorder.add_client(
                0,
                room,
                ClientInfo { role: Role::Player { seat }, profile: "probe".into(), is_faulty: false },
            ));
        }
    }

    let (mut arena, source, start) = (Arena::new(SEAT_COUNT), (Ipv4Addr::LOCALHOST, 1).into(), Instant::now());
    let mut now_us = scenario.get_warmup_end_us();
    for frame in 0..FRAME_COUNT {
        now_us += 16_667;
        let confirmed_frame = frame.checked_sub(LATENCY_FRAMES);
        let bytes = [(frame.saturating_sub(LATENCY_FRAMES) / 6) as u8; 8 * SEAT_COUNT];
        if confirmed_frame.is_some() {
            arena.advance_with(bytes.chunks(8).map(SeatInput::Input));
        }
        let (inputs, hash) = (FrameInputs { bytes: &bytes, ..FrameInputs::default() }, arena.compute_hash());
        let input = [(frame / 6) as u8; 8];
        for &client in &clients {
            let mut record = |event| recorder.record(now_us, client, black_box(event));
            record(ClientEvent::InputSampled { frame, bytes: &input });
            record(ClientEvent::FrameSimulated { frame, rollback_depth: 2, confirmed_frame_count: frame });
            record(ClientEvent::PacketSent { wire_bytes: 70, delay_us: Some(10_000), destination: source });
            let Some(frame) = confirmed_frame else { continue };
            record(ClientEvent::PacketReceived { wire_bytes: 80, delay_us: 10_000 });
            (frame..frame + LATENCY_FRAMES)
                .for_each(|index| record(ClientEvent::EntryReceived { index, payload: &[1; 6] }));
            record(ClientEvent::FrameReceived { frame, inputs, source });
            record(ClientEvent::FrameDelivered { frame, inputs });
            record(ClientEvent::StateHashed { frame, hash });
        }
    }
    anyhow::ensure!(recorder.get_violation_count() == 0, "the synthetic record is not valid");
    let player_frame_count = clients.len() as f64 * f64::from(FRAME_COUNT);
    println!("streaming: {:.0} ns for each player and frame", start.elapsed().as_nanos() as f64 / player_frame_count);
    let (shard_record, start) = (recorder.finish(now_us)?, Instant::now());
    black_box(shard_record.evaluate(&scenario, &Timeline::default()));
    println!("evaluation: {:.0} ns for each player and frame", start.elapsed().as_nanos() as f64 / player_frame_count);
    Ok(())
}
