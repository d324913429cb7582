//! The folder from which a shelter serves the app and the programs. Only the files that its `SHA256SUMS` lists are served.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::SystemTime;

use axum::http::StatusCode;
use sha2::{Digest, Sha256};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt};
use tokio::sync::Mutex;

use crate::problem::{Outcome, Problem};

pub const CHECKSUMS: &str = "SHA256SUMS";

#[derive(Debug, PartialEq)]
pub struct Listed {
    pub name: String,
    /// In lower-case hexadecimal.
    pub sha256: String,
}

/// A file's length and time of change, which stand for its contents.
type Stamp = (u64, SystemTime);

pub struct Releases {
    folder: Option<PathBuf>,
    /// Each file's actual checksum, so that a crowd of phones has it hashed once.
    hashed: Mutex<HashMap<String, (Stamp, String)>>,
}

impl Releases {
    pub fn in_folder(folder: Option<PathBuf>) -> Self {
        Self { folder, hashed: Mutex::default() }
    }

    fn path(&self, name: &str) -> Outcome<PathBuf> {
        let folder = self.folder.as_ref().ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, say!("get.no_folder")))?;
        Ok(folder.join(name))
    }

    /// The folder is read each time, so a new release needs no restart.
    pub async fn list(&self) -> Outcome<Vec<Listed>> {
        let text = tokio::fs::read_to_string(self.path(CHECKSUMS)?).await.map_err(unreadable(CHECKSUMS))?;
        let lines = text.lines().enumerate().filter(|(_, line)| !line.trim().is_empty());
        lines.map(|(at, line)| parse(line).ok_or_else(|| unavailable(say!("get.bad_line", line = at + 1)))).collect()
    }

    /// Opens a file and gives its length, unless it does not have its checksum.
    pub async fn open(&self, listed: &Listed) -> Outcome<(File, u64)> {
        let path = self.path(&listed.name)?;
        let opened = async {
            let mut file = File::open(path).await?;
            let metadata = file.metadata().await?;
            let (stamp, mut hashed) = ((metadata.len(), metadata.modified()?), self.hashed.lock().await);
            if hashed.get(&listed.name).is_none_or(|(earlier, _)| *earlier != stamp) {
                hashed.insert(listed.name.clone(), (stamp, sha256(&mut file).await?));
            }
            Ok((hashed[&listed.name].1 == listed.sha256).then_some((file, metadata.len())))
        };
        let sound = opened.await.map_err(unreadable(&listed.name))?;
        sound.ok_or_else(|| unavailable(say!("get.damaged", file = listed.name)))
    }
}

/// Leaves the file at its start.
async fn sha256(file: &mut File) -> std::io::Result<String> {
    let (mut hasher, mut chunk) = (Sha256::new(), vec![0; 256 << 10]);
    while let length @ 1.. = file.read(&mut chunk).await? {
        hasher.update(&chunk[..length]);
    }
    file.rewind().await?;
    Ok(format!("{:x}", hasher.finalize()))
}

/// A line as `sha256sum` writes it. The name cannot lead out of the folder, and needs no escaping in a header or a link.
fn parse(line: &str) -> Option<Listed> {
    let (sha256, name) = line.split_once(' ')?;
    let name = name.strip_prefix([' ', '*'])?.trim_start_matches("./");
    let is_checksum = sha256.len() == 64 && sha256.bytes().all(|digit| digit.is_ascii_hexdigit());
    let is_plain = name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(|letter| letter.is_ascii_alphanumeric() || "._-+~".contains(letter));
    (is_checksum && is_plain).then(|| Listed { name: name.into(), sha256: sha256.to_lowercase() })
}

fn unavailable(advice: String) -> Problem {
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, advice)
}

fn unreadable(name: &str) -> impl FnOnce(std::io::Error) -> Problem {
    move |error| unavailable(say!("get.unreadable", file = name, why = error.kind()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listed_name_cannot_leave_the_folder() {
        let name_in = |rest: &str| parse(&format!("{} {rest}", "aB".repeat(32))).map(|listed| listed.name);
        for good in [" a_1.0+x.deb", "*a_1.0+x.deb", " ./a_1.0+x.deb"] {
            assert_eq!(name_in(good).as_deref(), Some("a_1.0+x.deb"));
        }
        for bad in [" ../token", " /etc/passwd", " a/b", " a\\b", " C:a", " ..", " ", " a\"b"] {
            assert_eq!(name_in(bad), None, "{bad}");
        }
        assert_eq!(parse("abc  a.apk"), None);
    }
}
