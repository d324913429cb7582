/* Runs a command that may open no netlink socket. Android 11 and later deny apps netlink's list of interfaces. */
#include <err.h>
#include <errno.h>
#include <seccomp.h>
#include <sys/socket.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (argc < 2) errx(2, "usage: without-netlink COMMAND...");
    scmp_filter_ctx filter = seccomp_init(SCMP_ACT_ALLOW);
    if (seccomp_rule_add(filter, SCMP_ACT_ERRNO(EACCES), SCMP_SYS(socket), 1, SCMP_A0(SCMP_CMP_EQ, AF_NETLINK)) ||
        seccomp_load(filter))
        errx(1, "cannot load the filter");
    execvp(argv[1], &argv[1]);
    err(1, "%s", argv[1]);
}
