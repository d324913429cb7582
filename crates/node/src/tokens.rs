//! The tokens that have a scope. Each has a file in the data folder's `tokens`, which holds only its hash.
//!
//! A file is read at each use, so a token works, or stops working, with no restart and no word to the running device.
//! A revocation also leaves a file outside the data folder, so that an older copy of the folder does not undo it.

use std::fs;
use std::path::PathBuf;

use floodline_api::AccessScope;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::stamped::{self, FileError};

const KIND: &str = "token";
const REVOCATION: &str = "token revocation";
/// It keeps a name such as `con` from being a device's on Windows.
const FILE_PREFIX: &str = "for-";
const MAX_NAME_BYTES: usize = 40;

#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    #[error("a token's name has 1 to {MAX_NAME_BYTES} of a-z, 0-9 and -")]
    BadName,
    #[error("there is already a token called {0}: revoke it first, or pick another name")]
    Taken(String),
    #[error("there is no token called {0}: see `floodline token list`")]
    Unknown(String),
    #[error(transparent)]
    File(#[from] FileError),
}

#[derive(Serialize, Deserialize)]
struct Stored {
    /// By name, so that the order of the scopes is no part of the format.
    scope: String,
    hash: [u8; 32],
}

#[derive(Clone, Debug)]
pub struct Tokens {
    folder: PathBuf,
    outside: PathBuf,
}

/// A token is `fl_SCOPE_NAME_SECRET`.
fn parts(token: &str) -> Option<(AccessScope, &str)> {
    let (scope, rest) = token.strip_prefix("fl_")?.split_once('_')?;
    Some((scope.parse().ok()?, rest.split_once('_')?.0))
}

fn is_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
}

impl Tokens {
    pub fn of(folder: &Folder) -> Self {
        Self { folder: folder.path().join("tokens"), outside: floodline_platform::state_folder() }
    }

    /// The scope that a token has if it is valid at all.
    pub fn stated_scope(token: &str) -> Option<AccessScope> {
        parts(token).map(|(scope, _)| scope)
    }

    fn path(&self, name: &str) -> Result<PathBuf, TokenError> {
        if is_name(name) { Ok(self.folder.join(format!("{FILE_PREFIX}{name}"))) } else { Err(TokenError::BadName) }
    }

    /// Returns the token, which cannot be had again.
    pub fn create(&self, name: &str, scope: AccessScope) -> Result<String, TokenError> {
        let path = self.path(name)?;
        if path.try_exists().map_err(FileError::at(&path))? {
            return Err(TokenError::Taken(name.into()));
        }
        self.make_folder().map_err(FileError::at(&self.folder))?;
        let token = format!("fl_{scope}_{name}_{:032x}", u128::from_le_bytes(crate::random()));
        stamped::write(
            &path,
            KIND,
            &Stored { scope: scope.name().into(), hash: blake3::hash(token.as_bytes()).into() },
        )?;
        Ok(token)
    }

    fn make_folder(&self) -> std::io::Result<()> {
        floodline_platform::create_private_folder(&self.folder)?;
        // Root may be making a token for a device that runs as another user.
        if let Ok(folder) = fs::File::open(&self.folder) {
            floodline_platform::give_to_owner_of(&folder, floodline_platform::parent_folder(&self.folder));
        }
        floodline_platform::sync_parent_folder(&self.folder)
    }

    pub fn revoke(&self, name: &str) -> Result<(), TokenError> {
        let path = self.path(name)?;
        if let Some(stored) = self.read(name)
            && let Err(error) = stamped::write(&self.revocation_of(&stored), REVOCATION, &())
        {
            tracing::warn!(%error, "an older copy of this data folder would bring the token back: set XDG_STATE_HOME");
        }
        let removed = fs::remove_file(&path).and_then(|()| floodline_platform::sync_parent_folder(&path));
        match removed.map_err(FileError::at(&path)) {
            Err(error) if error.is_missing() => Err(TokenError::Unknown(name.into())),
            removed => Ok(removed?),
        }
    }

    /// Each token's name and scope, by name. One that was revoked, or whose file cannot be read, has no scope, and admits nobody.
    pub fn list(&self) -> Result<Vec<(String, Option<AccessScope>)>, TokenError> {
        let files = match fs::read_dir(&self.folder).map_err(FileError::at(&self.folder)) {
            Err(error) if error.is_missing() => return Ok(Vec::new()),
            files => files?,
        };
        let mut tokens = Vec::new();
        for file in files {
            let file = file.map_err(FileError::at(&self.folder))?.file_name();
            if let Some(name) = file.to_str().and_then(|it| it.strip_prefix(FILE_PREFIX)).filter(|it| is_name(it)) {
                tokens.push((name.to_owned(), self.read(name).and_then(|stored| stored.scope.parse().ok())));
            }
        }
        tokens.sort_by(|one, other| one.0.cmp(&other.0));
        Ok(tokens)
    }

    fn revocation_of(&self, token: &Stored) -> PathBuf {
        self.outside.join(format!("revoked-token-{:.32}", blake3::hash(&token.hash).to_hex()))
    }

    fn read(&self, name: &str) -> Option<Stored> {
        stamped::read(&self.path(name).ok()?, KIND).ok().filter(|stored| !self.revocation_of(stored).exists())
    }

    /// The hash covers the scope that the token states. The time taken says nothing of how near a guess was.
    pub(crate) fn check<'a>(&self, token: &'a str) -> Option<(AccessScope, &'a str)> {
        let (scope, name) = parts(token)?;
        (blake3::hash(token.as_bytes()) == self.read(name)?.hash).then_some((scope, name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_older_copy_of_the_folder_does_not_bring_back_a_revoked_token() {
        let home = tempfile::tempdir().unwrap();
        let tokens = Tokens { folder: home.path().join("tokens"), outside: home.path().into() };
        let [revoked, kept] = ["revoked", "kept"].map(|name| tokens.create(name, AccessScope::Read).unwrap());
        let file = tokens.path("revoked").unwrap();
        let backup = fs::read(&file).unwrap();
        tokens.revoke("revoked").unwrap();
        fs::write(&file, backup).unwrap();
        assert_eq!([&revoked, &kept].map(|token| tokens.check(token).is_some()), [false, true]);

        tokens.revoke("revoked").unwrap();
        let renewed = tokens.create("revoked", AccessScope::Read).unwrap();
        assert!(tokens.check(&renewed).is_some());
    }
}
