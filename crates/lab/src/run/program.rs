//! Finding the `floodline` program.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

use crate::LabError;

/// The one that was built beside this program. Under `cargo run` or `cargo test`, which build only what
/// they run, it is first brought up to date.
pub fn find_program() -> Result<PathBuf, LabError> {
    static FOUND: OnceLock<Result<PathBuf, String>> = OnceLock::new();
    FOUND.get_or_init(find).clone().map_err(LabError::Setup)
}

fn find() -> Result<PathBuf, String> {
    let own = env::current_exe().map_err(|error| format!("cannot tell where this program is: {error}"))?;
    // Tests are a folder deeper than programs.
    let folder = own.ancestors().skip(1).find(|folder| !folder.ends_with("deps")).unwrap_or(Path::new("."));
    if let (Some(cargo), Some(profile)) = (env::var_os("CARGO"), folder.file_name()) {
        let mut build = Command::new(cargo);
        build.args(["build", "--quiet", "--bin", "floodline", "--profile"]);
        build.arg(if profile == "debug" { "dev".as_ref() } else { profile });
        // With a test among its targets, Cargo chooses the features that the tests were built with, and compiles nothing twice.
        let test =
            own.file_stem().and_then(|stem| stem.to_str()?.rsplit_once('-')).filter(|_| own.parent() != Some(folder));
        build.args(test.iter().flat_map(|(name, _)| ["--test", name]));
        build.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
        // Build scripts watch these, and would take the ones set for this program as a reason to run again.
        let is_about_us = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_about_us)) {
            build.env_remove(name);
        }
        if !build.status().is_ok_and(|status| status.success()) {
            return Err("cannot build the floodline program: try `cargo build --release`".into());
        }
    }
    let program = folder.join("floodline");
    if !program.is_file() {
        return Err(format!("there is no {}: run `cargo build --release`, or give --floodline", program.display()));
    }
    Ok(program)
}

/// What the program says of its release, its wire version and its store format.
pub(super) fn version_of(program: &Path) -> Result<String, LabError> {
    let output = Command::new(program).arg("--version").output().map_err(LabError::in_file(program))?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}
