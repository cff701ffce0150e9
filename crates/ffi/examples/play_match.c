// Plays one match of a trivial game, in which each seat walks along a line, or plays its replay.
//
//   cargo build --release -p framelog-ffi
//   cc crates/ffi/examples/play_match.c -Icrates/ffi/include -Ltarget/release -lframelog_ffi -o play_match
//   LD_LIBRARY_PATH=target/release ./play_match TOKEN
//   LD_LIBRARY_PATH=target/release ./play_match --replay FILE

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "framelog.h"

enum { MAX_SEAT_COUNT = 16, MAX_INPUT_BYTES = 128 };

typedef struct {
    int64_t positions[MAX_SEAT_COUNT];
    uint64_t hash;
} GameState;

typedef struct {
    FramelogInfo info;
    GameState state;
    GameState *slots;
    uint32_t confirmed_frame_count;
    uint64_t confirmed_hash;
} Game;

// Exits on an error, and returns whether the call produced a value.
static int check_status(FramelogStatus status) {
    if (status < 0) {
        fprintf(stderr, "error: %s\n", framelog_get_last_error());
        exit(EXIT_FAILURE);
    }
    return status == FRAMELOG_STATUS_OK;
}

static void advance_game(Game *game, const FramelogRequest *request) {
    uint32_t missed_seats = request->late_seats | request->absent_seats | request->left_seats;
    for (uint32_t seat = 0; seat < game->info.seat_count; seat++) {
        if (!(missed_seats >> seat & 1)) {
            game->state.positions[seat] += (int8_t)request->inputs[seat * game->info.input_bytes];
        }
        game->state.hash = (game->state.hash ^ (uint64_t)game->state.positions[seat]) * UINT64_C(0x100000001b3);
    }
}

static void perform_requests(FramelogSession *session, Game *game) {
    FramelogRequest request;
    while (check_status(framelog_session_poll_request(session, &request))) {
        GameState *slot = &game->slots[request.slot];
        switch (request.kind) {
        case FRAMELOG_REQUEST_KIND_SAVE_STATE:
            *slot = game->state;
            break;
        case FRAMELOG_REQUEST_KIND_LOAD_STATE:
            game->state = *slot;
            break;
        case FRAMELOG_REQUEST_KIND_ADVANCE_FRAME:
            advance_game(game, &request);
            break;
        case FRAMELOG_REQUEST_KIND_CONFIRM_FRAME:
            game->confirmed_frame_count = request.frame + 1;
            game->confirmed_hash = slot->hash;
            break;
        case FRAMELOG_REQUEST_KIND_REPORT_CHECKSUM:
            check_status(framelog_session_report_checksum(session, request.frame, slot->hash));
            break;
        }
    }
}

static void print_events(FramelogSession *session) {
    FramelogEvent event;
    while (check_status(framelog_session_poll_event(session, &event))) {
        if (event.kind == FRAMELOG_EVENT_KIND_LEADER_CHANGED) {
            printf("leader %s\n", event.text);
        } else if (event.kind == FRAMELOG_EVENT_KIND_DESYNC) {
            printf("desync at frame %" PRIu32 "\n", event.frame);
        } else if (event.kind == FRAMELOG_EVENT_KIND_FAILED) {
            printf("failed: %s\n", event.text);
        }
    }
}

static FramelogSession *open_replay(const char *path) {
    FILE *file = fopen(path, "rb");
    long file_bytes = file && fseek(file, 0, SEEK_END) == 0 ? ftell(file) : -1;
    uint8_t *bytes = file_bytes < 0 ? NULL : malloc((size_t)file_bytes + 1);
    if (!bytes) {
        perror(path);
        exit(EXIT_FAILURE);
    }
    rewind(file);
    size_t byte_count = fread(bytes, 1, (size_t)file_bytes, file);
    fclose(file);
    FramelogSession *session;
    check_status(framelog_session_open_replay(bytes, byte_count, &session));
    free(bytes);
    return session;
}

int main(int argument_count, char **arguments) {
    FramelogSession *session;
    if (argument_count == 3 && strcmp(arguments[1], "--replay") == 0) {
        session = open_replay(arguments[2]);
    } else if (argument_count == 2) {
        check_status(framelog_session_connect(arguments[1], NULL, NULL, 0, &session));
    } else {
        fprintf(stderr, "usage: %s TOKEN | --replay FILE\n", arguments[0]);
        return EXIT_FAILURE;
    }

    Game game = {0};
    check_status(framelog_session_get_info(session, &game.info));
    game.slots = calloc(game.info.slot_count, sizeof(GameState));
    if (!game.slots) {
        return EXIT_FAILURE;
    }

    FramelogAdvanceReport report = {0};
    FramelogStats stats;
    uint32_t rollback_count = 0;
    do {
        check_status(framelog_session_wait_for_tick(session));
        for (uint32_t seat = 0; seat < game.info.seat_count; seat++) {
            if (game.info.local_seats >> seat & 1) {
                uint8_t input[MAX_INPUT_BYTES] = {(uint8_t)(report.frame / (7 + seat) * 37)};
                check_status(framelog_session_add_local_input(session, seat, input, game.info.input_bytes));
            }
        }
        check_status(framelog_session_advance(session, &report));
        rollback_count += report.rollback_depth_frames > 0;
        perform_requests(session, &game);
        print_events(session);
        check_status(framelog_session_get_stats(session, &stats));
    } while (!stats.is_closed);

    printf("rollbacks %" PRIu32 "\n", rollback_count);
    printf("frames %" PRIu32 " hash %016" PRIx64 "\n", game.confirmed_frame_count, game.confirmed_hash);
    free(game.slots);
    framelog_session_destroy(session);
    return stats.state == FRAMELOG_STATE_ENDED ? EXIT_SUCCESS : EXIT_FAILURE;
}
