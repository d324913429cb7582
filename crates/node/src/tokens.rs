//! The tokens that have a scope. Each has a file in the data folder's `tokens`, which holds only its hash.
//!
//! A file is read at each use, so a token works, or stops working, with no restart and no word to the running device.

use std::fs;
use std::path::PathBuf;

use floodline_api::AccessScope;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::stamped::{self, FileError};

const KIND: &str = "token";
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
pub struct Tokens(PathBuf);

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
        Self(folder.path().join("tokens"))
    }

    /// The scope that a token has if it is valid at all.
    pub fn stated_scope(token: &str) -> Option<AccessScope> {
        parts(token).map(|(scope, _)| scope)
    }

    fn path(&self, name: &str) -> Result<PathBuf, TokenError> {
        if is_name(name) { Ok(self.0.join(format!("{FILE_PREFIX}{name}"))) } else { Err(TokenError::BadName) }
    }

    /// Returns the token, which cannot be had again.
    pub fn create(&self, name: &str, scope: AccessScope) -> Result<String, TokenError> {
        let path = self.path(name)?;
        if path.try_exists().map_err(FileError::at(&path))? {
            return Err(TokenError::Taken(name.into()));
        }
        self.make_folder().map_err(FileError::at(&self.0))?;
        let token = format!("fl_{scope}_{name}_{:032x}", u128::from_le_bytes(crate::random()));
        stamped::write(
            &path,
            KIND,
            &Stored { scope: scope.name().into(), hash: blake3::hash(token.as_bytes()).into() },
        )?;
        Ok(token)
    }

    fn make_folder(&self) -> std::io::Result<()> {
        floodline_platform::create_private_folder(&self.0)?;
        // Root may be making a token for a device that runs as another user.
        if let Ok(folder) = fs::File::open(&self.0) {
            floodline_platform::give_to_owner_of(&folder, floodline_platform::parent_folder(&self.0));
        }
        floodline_platform::sync_parent_folder(&self.0)
    }

    pub fn revoke(&self, name: &str) -> Result<(), TokenError> {
        let path = self.path(name)?;
        let removed = fs::remove_file(&path).and_then(|()| floodline_platform::sync_parent_folder(&path));
        match removed.map_err(FileError::at(&path)) {
            Err(error) if error.is_missing() => Err(TokenError::Unknown(name.into())),
            removed => Ok(removed?),
        }
    }

    /// Each token's name and scope, by name. One whose file cannot be read has no scope, and admits nobody.
    pub fn list(&self) -> Result<Vec<(String, Option<AccessScope>)>, TokenError> {
        let files = match fs::read_dir(&self.0).map_err(FileError::at(&self.0)) {
            Err(error) if error.is_missing() => return Ok(Vec::new()),
            files => files?,
        };
        let mut tokens = Vec::new();
        for file in files {
            let file = file.map_err(FileError::at(&self.0))?.file_name();
            if let Some(name) = file.to_str().and_then(|it| it.strip_prefix(FILE_PREFIX)).filter(|it| is_name(it)) {
                tokens.push((name.to_owned(), self.read(name).and_then(|stored| stored.scope.parse().ok())));
            }
        }
        tokens.sort_by(|one, other| one.0.cmp(&other.0));
        Ok(tokens)
    }

    fn read(&self, name: &str) -> Option<Stored> {
        stamped::read(&self.path(name).ok()?, KIND).ok()
    }

    /// The hash covers the scope that the token states. The time taken says nothing of how near a guess was.
    pub(crate) fn check<'a>(&self, token: &'a str) -> Option<(AccessScope, &'a str)> {
        let (scope, name) = parts(token)?;
        (blake3::hash(token.as_bytes()) == self.read(name)?.hash).then_some((scope, name))
    }
}
