// A game with a large state: it joins from a snapshot, saves sparsely, catches up within a budget, and predicts inputs.
// Usage: large_state TOKEN, for a room with the snapshots feature and input_bytes = 8.

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "framelog.h"

enum { CELL_COUNT = 65536, INPUT_BYTES = 8, SAVE_INTERVAL_FRAMES = 8, CATCH_UP_BUDGET_US = 10000 };

// It has only bytes, so it is its own serialized form on every platform.
typedef struct {
  uint8_t cells[CELL_COUNT];
} State;

typedef struct {
  FramelogInfo info;
  State state;
  State *slots;
  uint32_t predicted_seats;
} Game;

static FramelogStatus check_status(FramelogStatus status) {
  if (status >= 0) return status;
  fprintf(stderr, "%s\n", framelog_get_last_error());
  exit(1);
}

static uint64_t hash_state(const State *state) {
  uint64_t hash = 0;
  for (size_t index = 0; index < CELL_COUNT; index++) hash = hash * 31 + state->cells[index];
  return hash;
}

// Each player's input follows the frame, so this predicts better than a repetition does.
static void predict_inputs(FramelogSession *session, Game *game, uint32_t frame) {
  const uint8_t input[INPUT_BYTES] = {(uint8_t)(frame / 10)};
  check_status(framelog_session_get_predicted_seats(session, &game->predicted_seats));
  for (uint32_t seat = 0; seat < game->info.seat_count; seat++) {
    if (game->predicted_seats >> seat & 1) {
      check_status(framelog_session_set_predicted_input(session, seat, input, sizeof input));
    }
  }
}

static void perform_request(FramelogSession *session, Game *game, const FramelogRequest *request) {
  State *slot = &game->slots[request->slot];
  FramelogBytes snapshot;
  switch (request->kind) {
    case FRAMELOG_REQUEST_KIND_SAVE_STATE:
      *slot = game->state;
      break;
    case FRAMELOG_REQUEST_KIND_LOAD_STATE:
      game->state = *slot;
      break;
    case FRAMELOG_REQUEST_KIND_ADVANCE_FRAME:
      for (uint32_t seat = 0; seat < game->info.seat_count; seat++) {
        game->state.cells[(request->frame * 16 + seat) % CELL_COUNT] ^= request->inputs[seat * INPUT_BYTES];
      }
      break;
    case FRAMELOG_REQUEST_KIND_REPORT_CHECKSUM:
      check_status(framelog_session_report_checksum(session, request->frame, hash_state(slot)));
      break;
    case FRAMELOG_REQUEST_KIND_SERIALIZE_STATE:
      check_status(framelog_session_supply_snapshot(session, request->frame, slot->cells, CELL_COUNT));
      break;
    case FRAMELOG_REQUEST_KIND_RESTORE_SNAPSHOT:
      check_status(framelog_session_get_snapshot(session, &snapshot));
      if (snapshot.byte_count != CELL_COUNT) exit(1);
      memcpy(game->state.cells, snapshot.bytes, CELL_COUNT);
      printf("snapshot at frame %u\n", request->frame);
      break;
    case FRAMELOG_REQUEST_KIND_PREDICT_INPUTS:
      predict_inputs(session, game, request->frame);
      break;
    default:
      break;
  }
}

int main(int argument_count, char **arguments) {
  static Game game;
  FramelogSession *session;
  FramelogAdvanceReport report = {0};
  check_status(framelog_session_connect(argument_count == 2 ? arguments[1] : "", NULL, NULL, 0, &session));
  check_status(framelog_session_enable_snapshots(session));
  check_status(framelog_session_enable_custom_prediction(session));
  check_status(framelog_session_set_save_interval(session, SAVE_INTERVAL_FRAMES));
  check_status(framelog_session_set_catch_up_budget(session, CATCH_UP_BUDGET_US));
  check_status(framelog_session_get_info(session, &game.info));
  game.slots = calloc(game.info.slot_count, sizeof(State));
  if (game.slots == NULL) return 1;

  for (FramelogStats stats = {0}; !stats.is_closed; check_status(framelog_session_get_stats(session, &stats))) {
    const uint8_t input[INPUT_BYTES] = {(uint8_t)(report.frame / 10)};
    FramelogRequest request;
    for (uint32_t seat = 0; seat < game.info.seat_count; seat++) {
      if (game.info.local_seats >> seat & 1) {
        check_status(framelog_session_add_local_input(session, seat, input, sizeof input));
      }
    }
    check_status(framelog_session_wait_for_tick(session));
    check_status(framelog_session_advance(session, &report));
    while (check_status(framelog_session_poll_request(session, &request)) == FRAMELOG_STATUS_OK) {
      perform_request(session, &game, &request);
    }
  }
  printf("predicted seats %u\n", game.predicted_seats);
  printf("frame %u has hash %" PRIx64 "\n", report.frame, hash_state(&game.state));
  framelog_session_destroy(session);
  free(game.slots);
  return 0;
}
