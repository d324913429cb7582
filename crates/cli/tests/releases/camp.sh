# shellcheck shell=bash
# What `make` and `make-casework` share: a scratch folder, and commands for the devices in it.
set -euo pipefail
program=$(realpath "$1") out=$(realpath -m "$2") sheets=$(dirname "$(realpath "$0")")
work=$(mktemp -d)
declare -A pids
trap 'kill "${pids[@]}" 2>/dev/null || true; rm -rf "$work"' EXIT
cd "$work"
exec </dev/null

at() { "$program" --data "devices/$1" "${@:2}"; }
write() { at "$@" --json | grep -o '"record":"[^"]*' | cut -d'"' -f4; }
await() { for _ in $(seq 300); do at "$1" read "$2" --json 2>/dev/null | grep -q "$3" && return; sleep 0.2; done; return 1; }
stop() { kill "-$2" "${pids[$1]}"; wait "${pids[$1]}" || true; unset "pids[$1]"; }
start() {
    printf "api = '127.0.0.1:0'\nlinks = '127.0.0.1:0'\ninterfaces = ['lo']\n%s\n" "$2" >"devices/$1/floodline.toml"
    "$program" --data "devices/$1" serve 2>>"$1.log" &
    pids[$1]=$!
    until at "$1" status >/dev/null 2>&1; do sleep 0.2; done
}
in_range="discovery_port = $((20000 + RANDOM % 10000))" apart="discovery = false"
