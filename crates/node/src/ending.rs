//! Ending an operation: the coordinator's ruling that it is over, and destroying a device's key.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::path::Path;

use floodline_api::{DeviceId, UpdateId};
use floodline_fleet::{Authority, PublicKey, Signature};
use floodline_record::trailing::Trailing;
use floodline_replica::{Archived, ArchivedRulings, Dispensable, Items, Now, Objection, Options, Replica};
use floodline_store::OpenError;
use serde::{Deserialize, Serialize};

use crate::key_files::{FLEET, KEY, KeyFile, SPARE_KEY};
use crate::stamped::{self, FileError};
use crate::{DeskBackup, DeskRows, Folder, FolderError};

/// The last copy of the key gets this name before it is overwritten, and goes after all else. So the file shows that a
/// destruction was permitted, and has not finished.
const DESTROYED: &str = "destroyed.key";
/// The desk's record of when each person last changed in the PFIF feed.
pub const PFIF_DATES: &str = "pfif-dates";
/// The changes to that record since it was last written whole.
pub const PFIF_RECENT: &str = "pfif-recent";
const RULINGS: &str = "rulings at the end of an operation";
const KIND: &str = "end of operation";

/// What a shelter has when it begins an archive.
#[derive(Serialize, Deserialize)]
pub struct Extent {
    pub fleet: String,
    pub root: PublicKey,
    pub shelter: String,
    pub through: Vec<UpdateId>,
    pub revocations: BTreeSet<DeviceId>,
}

/// The fleet's word that the operation is over, and that its coordinator has an archive of these updates.
#[derive(Serialize, Deserialize)]
pub struct Ending {
    archived: Archived,
    signature: Signature,
    /// Release 0.3.0 neither writes nor reads these.
    rulings: Trailing<(ArchivedRulings, Signature)>,
}

fn signed_bytes(archived: &Archived) -> Vec<u8> {
    stamped::encode(KIND, archived)
}

fn signed_rulings(archived: &Archived) -> Vec<u8> {
    stamped::encode(RULINGS, &(archived, &archived.rulings))
}

impl Ending {
    pub fn sign(authority: &Authority, archived: Archived) -> Self {
        let rulings = Trailing(Some((archived.rulings.clone(), authority.sign(RULINGS, &signed_rulings(&archived)))));
        Self { signature: authority.sign(KIND, &signed_bytes(&archived)), archived, rulings }
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        stamped::read(path, KIND)
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        stamped::write(path, KIND, self)
    }

    fn archived(&self, root: &PublicKey) -> Option<Archived> {
        let rulings = self.rulings.0.as_ref().map(|(rulings, _)| rulings.clone()).unwrap_or_default();
        let archived = Archived { rulings, ..self.archived.clone() };
        let is_genuine = root.verifies(KIND, &signed_bytes(&archived), &self.signature)
            && self
                .rulings
                .0
                .iter()
                .all(|(_, signature)| root.verifies(RULINGS, &signed_rulings(&archived), signature));
        is_genuine.then_some(archived)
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
        "it holds what is not known to be on three other shelters or vehicles, one of them a shelter: start it, let it run \
         until vehicles have passed, and try again. If it cannot catch up, `floodline status` says what to do{0}"
    )]
    NotHeldElsewhere(Items),
    #[error(
        "it holds writes, texts or rulings that the archive lacks: bring them to the archive's shelter, write the archive \
         again, and repeat `floodline fleet end`. If it cannot catch up there, `floodline status` says what to do{0}"
    )]
    NotArchived(Items),
    #[error(
        "{0} is a store under another name, and may have the only copies of some writes: start the device with it as \
         store.db, or delete it if you are sure that it has not"
    )]
    OtherStore(String),
    #[error(transparent)]
    Folder(#[from] FolderError),
}

impl From<Objection> for KeyKept {
    fn from(objection: Objection) -> Self {
        match objection {
            Objection::CountedOn => Self::CountedOn,
            Objection::NotHeldElsewhere(items) => Self::NotHeldElsewhere(items),
            Objection::NotArchived(items) => Self::NotArchived(items),
        }
    }
}

fn unless_missing(done: io::Result<()>, path: &Path) -> Result<(), FileError> {
    done.map_err(FileError::at(path)).or_else(|error| if error.is_missing() { Ok(()) } else { Err(error) })
}

/// Overwrites a file with zeros, and deletes it.
fn shred(path: &Path) -> Result<(), FileError> {
    unless_missing(stamped::overwrite(path).and_then(|()| fs::remove_file(path)), path)
}

fn files_in(folder: &Path) -> Result<Vec<String>, FileError> {
    let files =
        fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(FileError::at(folder))?;
    Ok(files.iter().filter(|it| it.path().is_file()).map(|it| it.file_name().to_string_lossy().into()).collect())
}

/// A database beside the one that the device opens. Nobody could read it once the key has gone.
fn other_store(folder: &Path) -> Result<Option<String>, FileError> {
    let is_a_database = |name: &String| {
        let mut start = [0; floodline_store::MAGIC.len()];
        let read = fs::File::open(folder.join(name)).and_then(|mut file| file.read_exact(&mut start));
        read.is_ok() && start == floodline_store::MAGIC
    };
    Ok(files_in(folder)?.into_iter().filter(|name| name != "store.db").find(is_a_database))
}

impl Folder {
    /// Destroys the key and the store of a device that is not running, unless that could lose anything. A refusal changes
    /// nothing in the folder.
    pub fn destroy_key(&self, ending: Option<&Ending>) -> Result<(), KeyKept> {
        let (enrolment, failed) = (self.enrolment()?, |error| FolderError::from(OpenError::Disk(error)));
        let archived = ending.map(|it| it.archived(&enrolment.fleet.root).ok_or(KeyKept::OtherFleet)).transpose()?;
        // Its store keeps the device from starting until the key is gone.
        let mut store = self.store_to_verify()?;
        crate::unsaved::restore_notices(self.path(), &mut store)
            .map_err(|it| FolderError::from(OpenError::from(it)))?;
        if let Some(name) = other_store(self.path()).map_err(FolderError::from)? {
            return Err(KeyKept::OtherStore(name));
        }
        let options = Options { is_read_only: true, ..Options::default() };
        let now = Now { wall: crate::wall_clock(), ..Now::default() };
        let mut replica = Replica::open(enrolment, Box::new(store), options, crate::random(), now).map_err(failed)?;
        let has_drafts = DeskBackup::has_drafts_in(&DeskRows(replica.disk()));
        let permitted = replica.leaving().permit(archived.as_ref());
        // A row that could not be read has been taken for absent, and only a commit tells of that.
        replica.disk().commit().map_err(failed)?;
        if has_drafts {
            return Err(KeyKept::Drafts);
        }
        self.give_up_key(permitted?).map_err(FolderError::from)?;
        drop(replica);
        Self::finish_destroying(self.path())?;
        Ok(())
    }

    /// Until its last step the folder has a sound key, and is as good as before.
    fn give_up_key(&self, _: Dispensable) -> Result<(), FileError> {
        let folder = self.path();
        let [last, first] = if KeyFile::read(folder, KEY).is_ok() { [KEY, SPARE_KEY] } else { [SPARE_KEY, KEY] };
        shred(&folder.join(first))?;
        let sync = || floodline_platform::sync_folder(folder);
        let renamed = sync().and_then(|()| fs::rename(folder.join(last), folder.join(DESTROYED)));
        renamed.and_then(|()| sync()).map_err(FileError::at(folder))
    }

    /// Removes what is left in a folder whose key has been given up. Returns false, and does nothing, for any other.
    pub fn finish_destroying(folder: &Path) -> Result<bool, FolderError> {
        let destroyed = folder.join(DESTROYED);
        if !destroyed.exists() || Self::has_key(folder)? {
            return Ok(false);
        }
        stamped::overwrite(&destroyed).map_err(FileError::at(&destroyed))?;
        for name in [KEY, SPARE_KEY, FLEET, PFIF_DATES, PFIF_RECENT] {
            shred(&folder.join(name).with_extension("draft"))?;
            shred(&folder.join(name))?;
        }
        floodline_store::erase(folder)?;
        // Repairs and full drives leave files beside the store.
        for name in files_in(folder)?.iter().filter(|name| name.starts_with("store.") || name.starts_with("store-")) {
            unless_missing(fs::remove_file(folder.join(name)), &folder.join(name))?;
        }
        let sync = || floodline_platform::sync_folder(folder);
        sync().and_then(|()| fs::remove_file(&destroyed)).and_then(|()| sync()).map_err(FileError::at(folder))?;
        Ok(true)
    }
}
