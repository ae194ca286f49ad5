// Makes directory listings omit every entry of the directory $OMITTED_DIRECTORY. Load it with LD_PRELOAD.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

struct dirent64 *readdir64(DIR *directory) {
    char link_path[64], path[4096] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", dirfd(directory));
    if (readlink(link_path, path, sizeof path - 1) > 0 && !strcmp(path, getenv("OMITTED_DIRECTORY"))) return NULL;
    struct dirent64 *(*read_entry)(DIR *) = dlsym(RTLD_NEXT, "readdir64");
    return read_entry(directory);
}
