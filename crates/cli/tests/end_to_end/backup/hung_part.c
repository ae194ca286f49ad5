// Delays the completion of a base's parts while the file $HUNG_PARTS exists. Load it with LD_PRELOAD.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *old_path, const char *new_path) {
    while (strstr(new_path, "/segments/") && !access(getenv("HUNG_PARTS"), F_OK)) usleep(20000);
    return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}
