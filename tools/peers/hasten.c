// Preloaded into dtnd, which forwards what it has stored only when its janitor's timer rings. This adds the
// seconds in the file $HASTEN to its steady clock, so that the timer rings the moment a contact begins.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile int64_t *ahead;

__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    ahead = mmap(NULL, sizeof *ahead, PROT_READ, MAP_SHARED, open(getenv("HASTEN"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = real(clock, time);
    if (!failed && clock == CLOCK_MONOTONIC) time->tv_sec += *ahead;
    return failed;
}
