//! Ending an operation: the coordinator's ruling that it is over, and destroying a device's key.

use std::fs;
use std::path::Path;

use floodline_api::UpdateId;
use floodline_fleet::{Authority, PublicKey, Signature};
use floodline_replica::{Archived, Now, Options, Replica};
use floodline_store::OpenError;
use serde::{Deserialize, Serialize};

use crate::key_files::{FLEET, KEY, SPARE_KEY};
use crate::stamped::{self, FileError};
use crate::{DeskBackup, DeskRows, Folder, FolderError};

const KIND: &str = "end of operation";

/// What a shelter has when it begins an archive.
#[derive(Serialize, Deserialize)]
pub struct Extent {
    pub fleet: String,
    pub root: PublicKey,
    pub shelter: String,
    pub through: Vec<UpdateId>,
}

/// The fleet's word that the operation is over, and that its coordinator has an archive of these updates.
#[derive(Serialize, Deserialize)]
pub struct Ending {
    archived: Archived,
    signature: Signature,
}

fn signed_bytes(archived: &Archived) -> Vec<u8> {
    stamped::encode(KIND, archived)
}

impl Ending {
    pub fn sign(authority: &Authority, archived: Archived) -> Self {
        Self { signature: authority.sign(KIND, &signed_bytes(&archived)), archived }
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        stamped::read(path, KIND)
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        stamped::write(path, KIND, self)
    }

    fn archived(&self, root: &PublicKey) -> Option<&Archived> {
        root.verifies(KIND, &signed_bytes(&self.archived), &self.signature).then_some(&self.archived)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum KeyKept {
    #[error("that ruling was not made with this fleet's key")]
    OtherFleet,
    #[error("visitors' reports are waiting in its tray, and no other device has them: accept or discard each")]
    Drafts,
    #[error(
        "other devices still count on its copies: run `floodline lost` for it at another shelter, and let it run until \
         its status says so"
    )]
    CountedOn,
    #[error(
        "it holds writes that are not known to be on three other shelters or vehicles, one of them a shelter (in {0} of \
         its copies): let it run until vehicles have passed, and try again"
    )]
    NotHeldElsewhere(u64),
    #[error(
        "it holds writes or texts that the archive lacks (in {0} of its copies): bring them to the archive's shelter, \
         write the archive again, and repeat `floodline fleet end`"
    )]
    NotArchived(u64),
    #[error(transparent)]
    Folder(#[from] FolderError),
}

impl Folder {
    /// Destroys the key and the store of a device that is not running, unless that could lose anything.
    pub fn destroy_key(&self, ending: Option<&Ending>) -> Result<(), KeyKept> {
        let (enrolment, failed) = (self.enrolment()?, |error| FolderError::from(OpenError::Disk(error)));
        let archived = ending.map(|it| it.archived(&enrolment.fleet.root).ok_or(KeyKept::OtherFleet)).transpose()?;
        let options = Options { is_read_only: true, ..Options::default() };
        let now = Now { wall: crate::wall_clock(), ..Now::default() };
        // Its store keeps the device from starting until the key is gone.
        let mut replica =
            Replica::open(enrolment, Box::new(self.store()?), options, crate::random(), now).map_err(failed)?;
        let has_drafts = DeskBackup::has_drafts_in(&DeskRows(replica.disk()));
        let leaving = replica.leaving();
        let objection = match archived {
            _ if has_drafts => Some(KeyKept::Drafts),
            Some(archived) => Some(leaving.copies_not_in(archived)).filter(|&n| n > 0).map(KeyKept::NotArchived),
            None if leaving.is_counted_on() => Some(KeyKept::CountedOn),
            None => Some(leaving.copies_not_held_elsewhere()).filter(|&n| n > 0).map(KeyKept::NotHeldElsewhere),
        };
        // A row that could not be read has been taken for absent, and only a commit tells of that.
        replica.disk().commit().map_err(failed)?;
        objection.map_or(Ok(()), Err)?;
        self.shred_keys().map_err(FolderError::from)?;
        drop(replica);
        Ok(self.remove_store().map_err(FolderError::from)?)
    }

    /// With whatever repairs and full drives have left beside it.
    fn remove_store(&self) -> Result<(), OpenError> {
        floodline_store::erase(self.path())?;
        for file in fs::read_dir(self.path())? {
            let (name, path) = file.map(|file| (file.file_name(), file.path()))?;
            if ["store.", "store-"].iter().any(|start| name.to_string_lossy().starts_with(start)) && path.is_file() {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// The command can be repeated until the last copy of the key is gone, since a folder opens with either.
    fn shred_keys(&self) -> Result<(), FileError> {
        let paths = [SPARE_KEY, KEY, FLEET].map(|name| self.path().join(name));
        for path in paths.iter().map(|path| path.with_extension("draft")).chain(paths.clone()) {
            match stamped::erasing_the_old(&path, || fs::remove_file(&path)).map_err(FileError::at(&path)) {
                Err(error) if !error.is_missing() => return Err(error),
                _ => {}
            }
        }
        floodline_platform::sync_folder(self.path()).map_err(FileError::at(self.path()))
    }
}
