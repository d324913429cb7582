//! What can stop a run.

use std::path::{Path, PathBuf};

use crate::Time;

#[derive(Debug, thiserror::Error)]
pub enum LabError {
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    #[error("the scenario is not valid: {0}")]
    Scenario(String),
    /// Not a fault that the scenario asked for: a panic, or a process that ended by itself.
    #[error("device {device} broke down at {at}: {problem}")]
    Breakdown { device: String, at: Time, problem: String },
    #[error("{0}")]
    Setup(String),
    #[error(
        "cannot make a network namespace ({0}): this needs /dev/net/tun, the `ip` command, and either root or \
         `unshare -Urn` in front of the command"
    )]
    NoNamespaces(String),
    #[error("interrupted")]
    Interrupted,
}

impl LabError {
    /// For `map_err`.
    pub fn setup(problem: impl ToString) -> Self {
        Self::Setup(problem.to_string())
    }

    /// For `map_err`.
    pub fn in_file<E: ToString>(path: &Path) -> impl Fn(E) -> Self + '_ {
        |problem| Self::File { path: path.into(), problem: problem.to_string() }
    }
}
