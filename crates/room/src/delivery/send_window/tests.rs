//! Seeded property tests of the window against a model of a client.

use framelog_protocol::{GapReport, MAX_LOSS_RUN_LENGTH};

use super::*;
use crate::test_support::create_leader;

const SETTINGS: framelog_protocol::RoomSettings = framelog_protocol::RoomSettings::new(4, 60, 8);
const TICK_US: u64 = 16_667;
const CAPACITY_BYTES: usize = 1_100;

/// Returns a function that draws numbers below its argument.
fn create_generator(seed: u64) -> impl FnMut(u32) -> u32 {
    let mut hasher = std::hash::DefaultHasher::new();
    move |limit| {
        std::hash::Hasher::write_u64(&mut hasher, seed);
        (std::hash::Hasher::finish(&hasher) % u64::from(limit)) as u32
    }
}

fn create_log(draw_below: &mut impl FnMut(u32) -> u32) -> Log {
    let ((mut replica, mut host), max_bytes) = (create_leader(), [8, 130, 1_000][draw_below(3) as usize]);
    for _ in 0..400 {
        replica.propose(&vec![1; 1 + draw_below(max_bytes) as usize], &mut host).unwrap();
    }
    replica.get_log().clone()
}

/// One round shows the client what was sent and the server what was lost, and the next carries the repair.
#[test]
fn first_missing_entry_arrives_within_two_lossless_rounds() {
    for seed in 0..1_000 {
        let mut draw_below = create_generator(seed);
        let (log, mut window) = (create_log(&mut draw_below), SendWindow::new());
        let mut is_received = vec![false; log.get_length() as usize];
        let (mut length, mut reached_length, mut visible_length) = (0, 0, draw_below(400));
        let mut sequence = 65_500;
        let (mut echoed_sequence, mut stalled_round_count) = (sequence as u16, 0);
        for now_us in (0..100).map(|round| round * TICK_US) {
            visible_length = (visible_length + 1 + draw_below(8)).min(log.get_length());
            let mut gaps: Vec<Range<u32>> = Vec::new();
            for index in (length..reached_length).filter(|&index| !is_received[index as usize]) {
                match gaps.last_mut() {
                    Some(gap) if gap.end == index => gap.end += 1,
                    _ => gaps.push(index..index + 1),
                }
            }
            let (ranges, reached_count) = (GapReport::encode_ranges(length, gaps), reached_length - length);
            let upstream = Upstream {
                acknowledged_length: length,
                gaps: (reached_count > 0).then_some(GapReport { echoed_sequence, reached_count, ranges: &ranges }),
                loss_run_length: draw_below(u32::from(MAX_LOSS_RUN_LENGTH) + 1) as u8,
                loss_level: [LossLevel::Severe, LossLevel::Ordinary, LossLevel::Rare][draw_below(3) as usize],
                ..Upstream::default()
            };
            if draw_below(20) == 0 {
                window.restart();
            }
            window.handle_acknowledgement(now_us, &upstream, Cadence::new(&SETTINGS, upstream.wait_tolerance_2ms));
            let loss_percent = [0, 0, 50, 100, 100][draw_below(5) as usize];
            while let Some(span) = window.select(now_us, &log, visible_length, CAPACITY_BYTES) {
                sequence += 1;
                window.handle_sent(now_us, &log, &span, sequence);
                if draw_below(100) >= loss_percent {
                    is_received[span.start as usize..span.end as usize].fill(true);
                    (reached_length, echoed_sequence) = (reached_length.max(span.end), sequence as u16);
                }
            }
            sequence += 1;
            if draw_below(100) >= loss_percent {
                let noticed_length = window.get_noticed_length(visible_length).unwrap_or(0);
                (reached_length, echoed_sequence) = (reached_length.max(noticed_length), sequence as u16);
            }
            let new_length = is_received.iter().take_while(|is_received| **is_received).count() as u32;
            let is_stalled = loss_percent == 0 && new_length == length && length < visible_length;
            (length, stalled_round_count) = (new_length, if is_stalled { stalled_round_count + 1 } else { 0 });
            assert!(stalled_round_count < 2, "seed {seed}: entry {length} is not sent by {window:?}");
        }
    }
}

#[test]
fn arbitrary_acknowledgements_select_a_bounded_number_of_visible_spans() {
    for seed in 0..300 {
        let mut draw_below = create_generator(seed);
        let (log, mut window, mut sequence) = (create_log(&mut draw_below), SendWindow::new(), 0);
        for now_us in (0..100).map(|round| round * TICK_US) {
            let [acknowledged_length, reached_count] = [(); 2].map(|()| draw_below(500).wrapping_sub(50));
            let ranges: Vec<u8> = (0..draw_below(57)).map(|_| draw_below(160) as u8).collect();
            let report = GapReport { echoed_sequence: draw_below(65_536) as u16, reached_count, ranges: &ranges };
            let upstream = Upstream {
                acknowledged_length,
                gaps: (draw_below(4) > 0).then_some(report),
                loss_run_length: draw_below(u32::from(MAX_LOSS_RUN_LENGTH) + 1) as u8,
                loss_level: [LossLevel::Severe, LossLevel::Ordinary, LossLevel::Rare][draw_below(3) as usize],
                ..Upstream::default()
            };
            window.handle_acknowledgement(now_us, &upstream, Cadence::new(&SETTINGS, upstream.wait_tolerance_2ms));
            let (visible_length, first_sequence) = (draw_below(400), sequence);
            while let Some(span) = window.select(now_us, &log, visible_length, CAPACITY_BYTES) {
                sequence += 1;
                assert!(span.end <= visible_length && span.stream.len() <= CAPACITY_BYTES, "seed {seed}: {span:?}");
                assert!(sequence - first_sequence <= 3 * visible_length, "seed {seed}: {window:?}");
                window.handle_sent(now_us, &log, &span, sequence);
            }
        }
    }
}
