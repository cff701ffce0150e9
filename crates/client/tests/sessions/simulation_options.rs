//! Custom predictions, sparse saving and the catch-up budget. `Player` compares the states with an offline replay.

use framelog_client::{ActionError, Event, Feature, Phase, SeatSet, SessionConfig};
use framelog_testkit::{Execution, Player, SETTINGS, World};

#[test]
fn sparse_saves_give_the_same_states_checksums_and_checkpoints() {
    for (interval_frames, prediction_window_frames) in [(2, 30), (7, 1), (8, 0), (9, 8), (60, 30)] {
        let config = SessionConfig { prediction_window_frames, ..SessionConfig::default() };
        let mut world =
            World::with_players(SETTINGS.with_frame_limit(203).with_features([Feature::Commands].into()), config);
        world.players[0].set_save_interval(interval_frames);
        world.run_for_ms(1000);
        world.players[1].session.send_command(1, b"emote").unwrap();
        world.measure_for_ms(2000);
        let player = &mut world.players[0];
        let max_save_count = player.stats.simulated_frame_count / interval_frames * 3 / 2 + 3;
        assert!((2..=max_save_count).contains(&player.stats.save_count), "{:?}", player.stats);
        assert_eq!(player.session.set_save_interval(1), Err(ActionError::StateAlreadySaved));

        player.execution = Execution::Suspended;
        let checkpoint = (player.session.create_checkpoint(), player.saved_confirmed_state.clone());
        assert_eq!(checkpoint.0.get_frame(), checkpoint.1.get_frame());
        world.players.push(Player::new(2, &world.get_token(0), config, Some(checkpoint), world.now_us));
        world.players[2].set_save_interval(11);
        world.run_for_ms(1500);
        world.assert_histories_agree();
        let Phase::Ended(end) = world.players[2].session.get_history().unwrap().get_phase() else {
            panic!("the match has not ended")
        };
        assert_eq!((end.last_agreed_frame, end.reporting_seats), (Some(202), SeatSet::from_count(2)));
    }
}

#[test]
fn desync_is_found_between_games_with_different_save_intervals() {
    let mut world = World::with_players(SETTINGS, SessionConfig::default());
    world
        .players
        .iter_mut()
        .zip([59, 60])
        .for_each(|(player, interval_frames)| player.set_save_interval(interval_frames));
    world.players[0].desync_frame = Some(10);
    world.run_for_ms(3200);
    assert!(world.players[1].events.iter().any(|event| matches!(event, Event::Desync { frame: 119, .. })));
}

#[test]
fn custom_prediction_is_simulated_and_rolled_back_only_if_wrong() {
    for (predicted_byte, expected_counts) in [(0, 0..=0), (1, 20..=61)] {
        let mut world = World::with_players(SETTINGS, SessionConfig::default());
        world.players[1].change_probability = 0.0;
        world.players[0].session.enable_custom_prediction();
        world.players[0].predicted_input = Some([predicted_byte; 8]);
        world.run_for_ms(1000);
        world.measure_for_ms(1000);
        world.assert_histories_agree();
        let Player { stats, session, .. } = &mut world.players[0];
        assert!(expected_counts.contains(&stats.rollback_count) && stats.predicted_frame_count >= 59, "{stats:?}");
        assert_eq!(session.set_predicted_input(1, &[0; 8]), Err(ActionError::UnrequestedPrediction { seat: 1 }));
        assert_eq!(
            session.set_predicted_input(1, &[0]),
            Err(ActionError::WrongInputSize { byte_count: 1, input_bytes: 8 })
        );
    }
}

#[test]
fn catch_up_keeps_its_budget_and_saves_once_per_advance() {
    for (frame_cost_us, interval_frames) in [(500, 1), (2000, 1), (500, 7)] {
        let mut world = World::start_match();
        world.run_for_ms(3000);
        world.players[1].execution = Execution::Suspended;
        let index = world.add_player(&world.get_token(1), SessionConfig::default());
        let player = &mut world.players[index];
        player.set_catch_up_budget(10_000);
        player.set_save_interval(interval_frames);
        (player.frame_cost_us, player.render_interval_us) = (frame_cost_us, Some(16_667));
        while world.players[index].get_confirmed_frame_count() < 200 {
            assert!(world.now_us < 10_000_000, "the catch-up is too slow");
            world.run_for_ms(1);
        }
        let stats = &world.players[index].stats;
        let advance_count = stats.step_frames.iter().filter(|count| **count > 0).count() as u32;
        assert!(
            u64::from(stats.max_step_frames) == 10_000 / frame_cost_us && stats.save_count <= advance_count + 1,
            "{stats:?}"
        );
        world.run_for_ms(1500);
        world.measure_for_ms(1000);
        world.players[index].assert_plays_cleanly(60);
        world.assert_histories_agree();
    }
}

#[test]
fn game_with_a_catch_up_budget_keeps_up_at_a_low_or_uneven_render_rate() {
    for intervals_us in [[250_000; 2], [16_667, 400_000]] {
        let mut world = World::start_match();
        world.players[1].set_catch_up_budget(14_000);
        world.players[1].frame_cost_us = 2000;
        for interval_us in intervals_us.into_iter().cycle().take(80) {
            world.players[1].render_interval_us = Some(interval_us.min(250_000));
            world.players[1].execution = if interval_us > 250_000 { Execution::Stalled } else { Execution::Running };
            world.run_for_ms(interval_us / 1000);
        }
        let [expected_count, frame_count] = [0, 1].map(|index| world.players[index].get_confirmed_frame_count());
        assert!(frame_count + 90 > expected_count, "{intervals_us:?}: {frame_count} of {expected_count}");
    }
}
