// Makes every read of the file at $UNREADABLE_PATH fail with EIO. Load it with LD_PRELOAD.
// If $HANG_MARKER_PATH is set, such a read creates that directory and never returns.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_unreadable(int descriptor) {
    char link_path[64], path[4096] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof path - 1) > 0 && !strcmp(path, getenv("UNREADABLE_PATH"));
}

static ssize_t fail_read(void) {
    const char *marker_path = getenv("HANG_MARKER_PATH");
    if (marker_path) {
        mkdir(marker_path, 0700);
        for (;;) pause();
    }
    errno = EIO;
    return -1;
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    if (!is_unreadable(descriptor)) return syscall(SYS_read, descriptor, buffer, length);
    return fail_read();
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    if (!is_unreadable(descriptor)) return syscall(SYS_pread64, descriptor, buffer, length, offset);
    return fail_read();
}
