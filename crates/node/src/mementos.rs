//! Keeps a replica's mementos outside its data folder, so that an older copy of the folder can be told from the latest.
//!
//! They belong to one device at one path on one computer. A folder that has been moved finds none, and is trusted as before.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use floodline_fleet::Claims;
use floodline_replica::{Action, Memento};

use crate::stamped;

const KIND: &str = "memento";

pub struct Mementos {
    /// The start of each file's path.
    stem: PathBuf,
}

impl Mementos {
    /// `outside` is a folder that no backup of the `data` folder includes.
    pub fn new(outside: &Path, data: &Path, me: &Claims) -> Self {
        let data = data.canonicalize().unwrap_or_else(|_| data.to_owned());
        let mut owner = blake3::Hasher::new();
        owner.update(&stamped::encode(KIND, &me.signing_key)).update(data.as_os_str().as_encoded_bytes());
        Self { stem: outside.join(format!("device-{:.16}", owner.finalize().to_hex())) }
    }

    fn path(&self, memento: Memento) -> PathBuf {
        let mut path = self.stem.clone().into_os_string();
        path.push(format!("-{}", memento.name()));
        path.into()
    }

    /// A device runs without those that cannot be read, as it would on another computer.
    pub fn read(&self) -> BTreeMap<Memento, Vec<u8>> {
        let read = |memento| match stamped::read(&self.path(memento), KIND) {
            Ok(bytes) => Some((memento, bytes)),
            Err(error) if error.is_missing() => None,
            Err(error) => {
                tracing::warn!(%error, "cannot check that this data folder is not an older copy");
                None
            }
        };
        Memento::ALL.into_iter().filter_map(read).collect()
    }

    /// Saves the latest of each memento among these actions.
    pub fn save(&self, actions: &[Action]) {
        let latest = BTreeMap::from_iter(actions.iter().filter_map(|action| match action {
            Action::Remember(memento, bytes) => Some((*memento, bytes)),
            _ => None,
        }));
        for (memento, bytes) in latest {
            let path = self.path(memento);
            let folder = floodline_platform::parent_folder(&path);
            let made = std::fs::create_dir_all(folder).map_err(stamped::FileError::at(folder));
            if let Err(error) = made.and_then(|()| stamped::write(&path, KIND, bytes)) {
                tracing::warn!(%error, "an older copy of this data folder would go unnoticed: set XDG_STATE_HOME");
            }
        }
    }
}
