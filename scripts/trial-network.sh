# shellcheck shell=bash
# Sourced by the trials that need several hosts. It restarts the script in private network, mount and process
# namespaces, so no packet leaves them and no process outlives the script. That needs root.
#
# Hosts are network namespaces. Each has an interface, wlan0, on one bridge.

if [ "${FLOODLINE_TRIAL_FOLDER:-}" = "" ]; then
    FLOODLINE_TRIAL_FOLDER=$(mktemp -d)
    export FLOODLINE_TRIAL_FOLDER
    trap 'rm -rf "$FLOODLINE_TRIAL_FOLDER"' EXIT
    unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
    exit
fi

# Changes to an empty folder, which is also the home, and makes the bridge.
begin_trial() {
    cd "$FLOODLINE_TRIAL_FOLDER" || exit
    export HOME=$PWD
    mkdir -p /run/netns
    mount -t tmpfs none /run/netns
    ip link set lo up
    echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6
    ip link add camp up type bridge mcast_snooping 0
    host_count=0
}

add_host() {
    host_count=$((host_count + 1))
    ip netns add "$1"
    ip link add "$1" up master camp type veth peer wlan0 netns "$1"
    ip -n "$1" address add "10.0.0.$host_count/24" broadcast + dev wlan0
    # A real network card filters out other hosts' router solicitations, and a veth does not.
    ip netns exec "$1" sh -c 'echo 0 >/proc/sys/net/ipv6/conf/wlan0/router_solicitations'
    ip -n "$1" link set lo up
    ip -n "$1" link set wlan0 up
}

fail() {
    echo "FAILED: $*" >&2
    tail -n 20 ./*.log >&2 || true
    exit 1
}

# Repeats a command until it succeeds, for up to two minutes.
eventually() {
    local deadline=$((SECONDS + 120))
    until "$@" >last-try.log 2>&1; do
        ((SECONDS < deadline)) || fail "$@"
        sleep "${POLL_SECONDS:-0.5}"
    done
}

# usage: prints PATTERN COMMAND...
prints() {
    local output
    output=$("${@:2}" 2>&1) || true
    grep -E -- "$1" <<<"$output" || { echo "$output" >&2 && false; }
}
