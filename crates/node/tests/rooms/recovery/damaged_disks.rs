//! Two or three old or empty disks on hosts that have kept their markers. That is outside the fault model, and the room
//! still only pauses: no player has to show what the disks lack.

use super::*;

#[test]
fn two_old_disks_pause_a_room_whose_later_frames_only_an_offline_device_has() {
    for is_backfill in [false, true] {
        let mut game = Match::new(SETTINGS);
        let token = if is_backfill { game.backfill_first_seat() } else { game.world.get_token(0) };
        game.set_links_up(false);
        game.world.run_for_ms(100);
        let index = game.lose_entries(Restart::Process, |game| game.play_new_session(&token));
        game.world.players[..index].iter_mut().for_each(|player| player.set_link_up(true));
        game.assert_paused_for_ms(25_000);
    }
}

#[test]
fn two_old_disks_of_a_lobby_pause_a_match_that_only_an_offline_device_has_played() {
    let mut world = World::with_room(SETTINGS.with_join_timeout_ms(2000), Vec::new());
    world.add_player(&world.get_token(0), SessionConfig::default());
    let mut game = Match::from_world(world);
    game.set_links_up(false);
    let index = game.lose_entries(Restart::Process, |game| game.play_new_session(&game.world.get_token(0)));
    assert!(game.world.players[index].get_confirmed_frame_count() > 0);
    game.world.players[0].set_link_up(true);
    game.world.add_player(&game.world.get_token(1), SessionConfig::default());
    game.assert_paused_for_ms(25_000);
}

#[test]
fn three_old_disks_pause_a_room_whose_later_frames_only_an_offline_device_has() {
    let mut game = Match::new(SETTINGS);
    game.set_links_up(false);
    game.world.run_for_ms(100);
    game.copy_disks();
    let index = game.play_new_session(&game.world.get_token(0));
    (0..3).for_each(|node| game.restore_disk(node, Restart::Process));
    game.set_links_up(true);
    game.world.players[index].set_link_up(false);
    game.assert_paused_for_ms(25_000);
}

#[test]
fn an_old_and_an_empty_disk_pause_a_room_without_players() {
    for lag_ms in [0, 200, 1000] {
        let mut game = Match::new(SETTINGS);
        game.world.run_for_ms(lag_ms);
        game.world.is_running[game.lagging] = false;
        game.world.run_for_ms(1000);
        game.set_links_up(false);
        game.restore_disk(game.leader, Restart::Process);
        game.world.disks[game.follower].clear();
        game.world.start_nodes([game.follower, game.lagging], Restart::Reboot);
        game.assert_paused_for_ms(25_000);
    }
}

#[test]
fn old_disks_stay_detected_through_further_process_restarts() {
    let mut game = Match::new(SETTINGS);
    game.lose_entries(Restart::Process, |game| game.world.run_for_ms(1000));
    for restarted_nodes in [0..1, 1..2, 2..3, 0..3, 0..3] {
        game.assert_paused_for_ms(2000);
        game.world.start_nodes(restarted_nodes, Restart::Process);
    }
    game.assert_paused_for_ms(2000);
}

#[test]
fn a_room_resumes_once_one_of_two_old_disks_is_replaced_by_its_original() {
    let mut game = Match::new(SETTINGS);
    let original_disk = game.lose_entries(Restart::Process, |game| {
        game.world.run_for_ms(1000);
        game.world.disks[game.leader].clone()
    });
    game.assert_paused_for_ms(3000);
    game.world.disks[game.leader] = original_disk;
    game.world.restart_node(game.leader);
    game.set_links_up(true);
    game.assert_resumes(0, 2000, ());
}
