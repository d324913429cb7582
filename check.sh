#!/usr/bin/env bash
# Runs the format and lint checks and every test, after installing whatever they need.
set -euo pipefail
cd "$(dirname "$0")"

cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

# The browser tests need Chromium, and the field test needs `ip`.
missing=()
command -v chromium >/dev/null || command -v chromium-browser >/dev/null || command -v google-chrome >/dev/null || missing+=(chromium)
command -v chromedriver >/dev/null || missing+=(chromium-driver)
command -v ip >/dev/null || missing+=(iproute2)
if ((${#missing[@]})); then
    if command -v apt-get >/dev/null; then
        as_root=()
        ((EUID == 0)) || as_root=(sudo)
        "${as_root[@]}" apt-get update -qq
        "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${missing[@]}"
    else
        echo "Install these, and run this again: ${missing[*]}" >&2
        exit 1
    fi
fi

cargo fmt --all --check
cargo clippy --locked --workspace --all-targets -- -D warnings
cargo build --locked --workspace --bins
cargo test --locked --workspace --no-fail-fast

# The adapters for other systems are outside the workspace. Its lock file pins what they share with it.
peers=(--manifest-path tools/peers/Cargo.toml)
cargo fmt "${peers[@]}" --check
cp Cargo.lock tools/peers/
if cargo fetch --quiet "${peers[@]}"; then
    cargo clippy "${peers[@]}" --target-dir target -- -D warnings
else
    echo "SKIPPED: tools/peers was not linted, since its own dependencies could not be fetched" >&2
fi
