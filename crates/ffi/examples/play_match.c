// Plays one match of a trivial game, in which each seat walks along a line and jumps, or plays its replay.
//
//   cargo build --release -p framelog-ffi
//   cc crates/ffi/examples/play_match.c -Icrates/ffi/include -Ltarget/release -lframelog_ffi -o play_match
//   LD_LIBRARY_PATH=target/release ./play_match TOKEN [FRAMES_PER_S [ROLLBACK_BUDGET_FRAMES]]
//   LD_LIBRARY_PATH=target/release ./play_match --replay FILE

#define _POSIX_C_SOURCE 199309L

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "framelog.h"

enum { MAX_SEAT_COUNT = 16, MAX_INPUT_BYTES = 128, MAX_DELAY_FRAMES = 8 };
// An input's first byte holds the jump press, and the walking speed in its other bits.
enum { JUMP_BIT = 1, JUMP_INTERVAL_FRAMES = 15, MAX_JUMP_COUNT = 10 };

typedef struct {
    int64_t positions[MAX_SEAT_COUNT];
    uint32_t jump_count;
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
            uint8_t input = request->inputs[seat * game->info.input_bytes];
            game->state.positions[seat] += (int8_t)(input & ~JUMP_BIT);
            game->state.jump_count += input & JUMP_BIT;
        }
        game->state.hash = (game->state.hash ^ (uint64_t)game->state.positions[seat]) * UINT64_C(0x100000001b3);
    }
    game->state.hash += game->state.jump_count;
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

static uint32_t parse_number(const char *name, const char *text, unsigned long minimum, unsigned long maximum) {
    char *end;
    unsigned long value = strtoul(text, &end, 10);
    if (end == text || *end || value < minimum || value > maximum) {
        fprintf(stderr, "error: %s must be between %lu and %lu, but is %s\n", name, minimum, maximum, text);
        exit(EXIT_FAILURE);
    }
    return (uint32_t)value;
}

// Stands in for rendering. At a `frames_per_s` of 0 the game runs at the session's ticks.
static void wait_for_frame(FramelogSession *session, uint32_t frames_per_s) {
    if (frames_per_s) {
        nanosleep(&(struct timespec){.tv_nsec = 1000000000L / (long)frames_per_s}, NULL);
    } else {
        check_status(framelog_session_wait_for_tick(session));
    }
}

int main(int argument_count, char **arguments) {
    FramelogSession *session;
    uint32_t frames_per_s = 0;
    if (argument_count == 3 && strcmp(arguments[1], "--replay") == 0) {
        session = open_replay(arguments[2]);
    } else if (argument_count >= 2 && argument_count <= 4) {
        frames_per_s = argument_count > 2 ? parse_number("FRAMES_PER_S", arguments[2], 2, 1000) : 0;
        check_status(framelog_session_connect(arguments[1], NULL, NULL, 0, &session));
    } else {
        fprintf(stderr, "usage: %s TOKEN [FRAMES_PER_S [ROLLBACK_BUDGET_FRAMES]] | --replay FILE\n", arguments[0]);
        return EXIT_FAILURE;
    }

    Game game = {0};
    check_status(framelog_session_get_info(session, &game.info));
    game.slots = calloc(game.info.slot_count, sizeof(GameState));
    if (!game.slots) {
        return EXIT_FAILURE;
    }

    if (game.info.local_seats) {
        uint8_t press_mask[MAX_INPUT_BYTES] = {JUMP_BIT};
        check_status(framelog_session_set_press_mask(session, press_mask, game.info.input_bytes));
    }
    if (argument_count == 4) {
        uint32_t budget_frames = parse_number("ROLLBACK_BUDGET_FRAMES", arguments[3], 0, 240);
        check_status(framelog_session_set_automatic_input_delay(session, budget_frames, MAX_DELAY_FRAMES));
    }

    FramelogAdvanceReport report = {0};
    FramelogStats stats;
    uint32_t rollback_count = 0;
    uint32_t jump_count = 0;
    do {
        wait_for_frame(session, frames_per_s);
        // A real game sets the bit on the one rendered frame in which the button went down.
        uint32_t is_jump_pressed = jump_count < MAX_JUMP_COUNT && jump_count < report.frame / JUMP_INTERVAL_FRAMES;
        jump_count += is_jump_pressed;
        for (uint32_t seat = 0; seat < game.info.seat_count; seat++) {
            if (game.info.local_seats >> seat & 1) {
                uint8_t input[MAX_INPUT_BYTES] = {(uint8_t)(report.frame / (7 + seat) * 37 << 1 | is_jump_pressed)};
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
    printf("jumps %" PRIu32 "\n", game.state.jump_count);
    if (game.info.local_seats) {
        uint32_t delay_frames;
        check_status(framelog_session_get_input_delay(session, &delay_frames));
        printf("input delay %" PRIu32 "\n", delay_frames);
    }
    printf("frames %" PRIu32 " hash %016" PRIx64 "\n", game.confirmed_frame_count, game.confirmed_hash);
    free(game.slots);
    framelog_session_destroy(session);
    return stats.state == FRAMELOG_STATE_ENDED ? EXIT_SUCCESS : EXIT_FAILURE;
}
