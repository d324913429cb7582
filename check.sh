#!/usr/bin/env bash
# Runs the format and lint checks and every test, after installing whatever they need.
set -euo pipefail
cd "$(dirname "$0")"

cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

as_root=()
((EUID == 0)) || as_root=(sudo)

# The browser tests need Chromium, the field test needs `ip`, `strace` imitates a FAT drive, the check of promises makes
# ext4 file systems, and the scripts are linted in a Python environment.
missing=()
command -v chromium >/dev/null || command -v chromium-browser >/dev/null || command -v google-chrome >/dev/null || missing+=(chromium)
command -v chromedriver >/dev/null || missing+=(chromium-driver)
command -v ip >/dev/null || missing+=(iproute2)
command -v strace >/dev/null || missing+=(strace)
PATH=$PATH:/usr/sbin:/sbin command -v nft >/dev/null || missing+=(nftables)
PATH=$PATH:/usr/sbin:/sbin command -v mkfs.ext4 >/dev/null || missing+=(e2fsprogs)
python3 -c "import ensurepip" 2>/dev/null || missing+=(python3-venv)
if ((${#missing[@]})); then
    if command -v apt-get >/dev/null; then
        "${as_root[@]}" apt-get update -qq
        "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing[@]}"
    else
        echo "Install these, and run this again: ${missing[*]}" >&2
        exit 1
    fi
fi

logs=target/check
rm -rf "$logs"
mkdir -p "$logs"

# stage NAME COMMAND...: runs the command into its own log, and prints how long it took.
stage() {
    local name=$1 began=$SECONDS verdict=passed
    shift
    "$@" >"$logs/$name.log" 2>&1 || { verdict=FAILED; touch "$logs/$name.failed"; }
    printf '%-22s %s in %d s\n' "$name" "$verdict" $((SECONDS - began))
    [ "$verdict" = passed ]
}

# Clippy has a target folder of its own, so that it need not wait for the build's lock.
lint_rust() {
    cargo fmt --all --check || return
    cargo clippy --locked --workspace --all-targets --target-dir target/lint -- -D warnings || return

    # The adapters for other systems are outside the workspace. Its lock file pins what they share with it.
    local peers=(--manifest-path tools/peers/Cargo.toml)
    cargo fmt "${peers[@]}" --check && cp Cargo.lock tools/peers/ || return
    if cargo fetch --quiet "${peers[@]}"; then
        cargo clippy "${peers[@]}" --target-dir target/lint -- -D warnings
    else
        echo "SKIPPED: tools/peers was not linted, since its own dependencies could not be fetched"
    fi
}

lint_scripts() {
    local tools=target/python/bin scripts=(scripts/{protocol-counts,replica-methods,thin-link-trial} tools/{alert-load,benchmark,crowd-failover,flash-wear,hub-failover,linkage-sets,shelter-load,splink-baseline,write-cost}.py tools/promise-check/*.py)
    [ -x $tools/mypy ] || { python3 -m venv target/python && $tools/pip install --quiet ruff==0.17.9 mypy==2.5.0; } || return
    $tools/ruff check --no-cache --line-length 120 "${scripts[@]}" &&
        $tools/mypy --strict --scripts-are-modules --cache-dir target/python/cache "${scripts[@]}" &&
        scripts/check-alert-rules &&
        scripts/replica-methods &&
        scripts/protocol-counts &&
        scripts/planted-bugs --check
}

build() {
    cargo build --locked --workspace --all-targets
}

# It needs root for its loop devices. A run that fails leaves its record, for `tools/promise-check judge`.
check_promises() {
    local folder
    folder=$(mktemp -d)
    echo "The record is in $folder."
    cp target/debug/floodline "$folder" &&
        "${as_root[@]}" python3 -B tools/promise-check short "$folder/floodline" "$folder" 1 &&
        "${as_root[@]}" rm -r "$folder"
}

# Cargo runs test programs one after another, and each ends with a few long tests that leave most cores idle.
# So they run side by side here, with the longest first.
run_tests() {
    local at_once=$(($(getconf _NPROCESSORS_ONLN) / 4 + 1)) others
    others=$(basename -s .rs crates/*/tests/*.rs $(dirname crates/*/tests/*/main.rs) | sort -u | grep -vxE 'lab|desk')
    for target in --test=lab --lib --test=desk $(printf -- '--test=%s ' $others) --bins --doc; do
        while (($(jobs -rp | wc -l) >= at_once)); do wait -n || true; done
        stage "test-${target##*[=-]}" cargo test --locked --workspace --no-fail-fast "$target" &
    done
    wait
}

cargo fetch --locked
stage lint-rust lint_rust &
stage lint-scripts lint_scripts &
if stage build build; then
    stage promises check_promises &
    (run_tests)
fi
wait

shopt -s nullglob
for log in "$logs"/*.log; do
    [ -e "${log%.log}.failed" ] || grep -E '^(test result|Every check held|SKIPPED)' "$log" || true
done
failed=("$logs"/*.failed)
for marker in "${failed[@]}"; do
    printf '\n===== %s\n' "${marker%.failed}.log"
    grep -v ' \.\.\. ok$' "${marker%.failed}.log"
done
echo "${#failed[@]} stages failed, in $SECONDS s. Their logs are in $logs."
((${#failed[@]} == 0))
