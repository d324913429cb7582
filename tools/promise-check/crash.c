// A preloaded library that kills its process just before its Nth change to any file, where N is CRASH_AT.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static void count_change(void) {
    static atomic_long changes;
    if (++changes >= atol(getenv("CRASH_AT"))) raise(SIGKILL);
}

#define COUNTED(result, name, parameters, arguments)                       \
    result name parameters {                                               \
        count_change();                                                    \
        return ((result(*) parameters)dlsym(RTLD_NEXT, #name)) arguments;  \
    }

COUNTED(ssize_t, pwrite64, (int file, const void *bytes, size_t count, off64_t offset), (file, bytes, count, offset))
COUNTED(int, ftruncate64, (int file, off64_t length), (file, length))
COUNTED(int, fdatasync, (int file), (file))
COUNTED(int, fsync, (int file), (file))
COUNTED(int, rename, (const char *from, const char *to), (from, to))
COUNTED(int, unlink, (const char *path), (path))

ssize_t write(int file, const void *bytes, size_t count) {
    struct stat about;
    if (file > STDERR_FILENO && fstat(file, &about) == 0 && S_ISREG(about.st_mode)) count_change();
    return ((__typeof__(write) *)dlsym(RTLD_NEXT, "write"))(file, bytes, count);
}
