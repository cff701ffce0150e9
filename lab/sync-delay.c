// A preloaded library with which each sync takes 1 ms, so that tests on tmpfs still pay for the product's own syncs.

#include <sys/syscall.h>
#include <unistd.h>

enum { SYNC_DELAY_US = 1000 };

static int sync_with_delay(long syscall_number, int descriptor) {
    usleep(SYNC_DELAY_US);
    return (int)syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return sync_with_delay(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_with_delay(SYS_fdatasync, descriptor); }
