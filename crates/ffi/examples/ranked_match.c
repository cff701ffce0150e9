// A match that commands decide: the first seat with five confirmed commands wins. It prints what it sees.
// Usage: ranked_match TOKEN, for a room with the features commands, ready_signal, outcomes and seat_stats.

#include <stdio.h>
#include <stdlib.h>

#include "framelog.h"

enum { MAX_SEAT_COUNT = 16, WINNING_SCORE = 5, COMMAND_INTERVAL_FRAMES = 30 };

typedef struct {
  uint32_t local_seat;
  uint32_t scores[MAX_SEAT_COUNT];
  int has_winner;
} Game;

// A command or an outcome may come too late for the match, which is no error.
static FramelogStatus check_status(FramelogStatus status) {
  if (status < 0 && status != FRAMELOG_STATUS_NOT_PLAYING) {
    fprintf(stderr, "%s\n", framelog_get_last_error());
    exit(1);
  }
  return status;
}

static void confirm_frame(FramelogSession *session, Game *game, uint32_t frame) {
  FramelogCommand command;
  for (uint32_t index = 0; check_status(framelog_session_get_command(session, index, &command)) == 0; index++) {
    printf("frame %u seat %u: %.*s\n", frame, command.seat, (int)command.payload.byte_count, command.payload.bytes);
    if (command.seat != FRAMELOG_BACKEND_SEAT && ++game->scores[command.seat] == WINNING_SCORE && !game->has_winner) {
      char outcome[32];
      snprintf(outcome, sizeof outcome, "{\"winner\": %u}", command.seat);
      check_status(framelog_session_submit_outcome(session, frame, outcome));
      game->has_winner = 1;
    }
  }
  if (frame % (COMMAND_INTERVAL_FRAMES * (3 * game->local_seat + 1)) == 0 && !game->has_winner) {
    check_status(framelog_session_send_command(session, game->local_seat, (const uint8_t *)"hit", 3));
  }
}

int main(int argument_count, char **arguments) {
  FramelogSession *session;
  FramelogInfo info;
  Game game = {0};
  check_status(framelog_session_connect(argument_count == 2 ? arguments[1] : "", NULL, NULL, 0, &session));
  check_status(framelog_session_get_info(session, &info));
  while (info.local_seats >> game.local_seat > 1) game.local_seat++;
  check_status(framelog_session_set_ready(session));

  for (FramelogStats stats = {0}; !stats.is_closed; check_status(framelog_session_get_stats(session, &stats))) {
    FramelogRequest request;
    FramelogEvent event;
    check_status(framelog_session_wait_for_tick(session));
    check_status(framelog_session_advance(session, NULL));
    while (check_status(framelog_session_poll_request(session, &request)) == FRAMELOG_STATUS_OK) {
      if (request.kind == FRAMELOG_REQUEST_KIND_CONFIRM_FRAME) confirm_frame(session, &game, request.frame);
    }
    while (check_status(framelog_session_poll_event(session, &event)) == FRAMELOG_STATUS_OK) {
      if (event.kind == FRAMELOG_EVENT_KIND_SEAT_READY) printf("ready seats %u\n", event.seats);
      if (event.kind == FRAMELOG_EVENT_KIND_SEAT_LEFT) printf("left seats %u\n", event.seats);
      if (event.failure == FRAMELOG_FAILURE_KICKED) puts("kicked");
    }
  }

  FramelogBytes metadata;
  FramelogSeatStats seat_stats;
  if (check_status(framelog_session_get_metadata(session, &metadata)) == FRAMELOG_STATUS_OK) {
    printf("metadata %.*s\n", (int)metadata.byte_count, metadata.bytes);
  }
  if (check_status(framelog_session_get_seat_stats(session, 0, &seat_stats)) == FRAMELOG_STATUS_OK) {
    printf("seat 0 has %u ms and %u%% loss\n", seat_stats.rtt_ms, seat_stats.loss_percent);
  }
  framelog_session_destroy(session);
  return 0;
}
