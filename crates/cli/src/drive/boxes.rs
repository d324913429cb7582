//! What is on a drive: numbered boxes, each a few megabytes of freight under the fleet's key, and signed by the device
//! that filled it.
//!
//! No box is ever changed or removed, not even a damaged one. So filling can be interrupted, two devices can fill at
//! once, and none can harm another's backup. Beside each box is a list of its pieces, which tells whether other boxes
//! make up for it if it is damaged.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use floodline_api::DeviceId;
use floodline_fleet::{Authority, Certificate, Enrolment, PublicKey, Signature};
use floodline_node::stamped::{self, FileError};
use floodline_node::{BoxId, DeskBackup, Freight, Readers, random};
use serde::{Deserialize, Serialize};

use super::catalogue::{Catalogue, Entry, Kind, MAX_BOXES};
use super::folder::DriveFolder;
use super::lock::Lock;

/// Well above the largest box that is written.
const MAX_FILE_BYTES: u64 = 96 << 20;
/// The purpose of a filler's signature.
const FILLED: &str = "drive box";

pub type PieceId = [u8; 16];

pub fn id_of(bytes: &[u8]) -> PieceId {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

#[derive(Serialize, Deserialize)]
struct Encrypted {
    nonce: [u8; 24],
    #[serde(with = "serde_bytes")]
    contents: Vec<u8>,
}

impl Encrypted {
    fn new(cipher: &XChaCha20Poly1305, plain: &[u8]) -> Self {
        let nonce: [u8; 24] = random();
        Self { nonce, contents: cipher.encrypt(&nonce.into(), plain).expect("a box is far below the cipher's limit") }
    }

    fn open(&self, cipher: &XChaCha20Poly1305) -> Option<Vec<u8>> {
        cipher.decrypt(&self.nonce.into(), &self.contents[..]).ok()
    }
}

#[derive(Serialize, Deserialize)]
struct Sealed {
    /// Tells another fleet's box from one that has been tampered with.
    fleet: [u8; 32],
    encrypted: Encrypted,
}

/// A desk's backup as a box has it. Its private rows are apart, under a key that only its own device has.
type PackedDesk = (DeskBackup, Encrypted);

/// A box's plain text is its freight and then, unless it is from before boxes were signed, its desk and a signature
/// on both.
#[derive(Default)]
pub struct Contents {
    pub freight: Vec<Freight>,
    /// It has its private rows only if this device filled the box.
    pub desk: Option<DeskBackup>,
    /// The device that has signed it.
    pub filler: Option<Certificate>,
    /// This device could not have opened the box by itself.
    pub needs_fleet_key: bool,
}

pub enum Found {
    Sound(Box<Contents>),
    /// It is for other devices than this one. Its filler held these to be revoked.
    Locked(BTreeSet<DeviceId>),
    /// Or missing.
    Damaged,
}

/// A box is known by its place in `entries`, counting from one. On a drive that only fills have touched, that is its number.
pub struct Boxes {
    /// New boxes go in the first.
    folders: Vec<(DriveFolder, Catalogue)>,
    entries: Vec<Entry>,
    device: Enrolment,
    label: [u8; 32],
    cipher: XChaCha20Poly1305,
    own_cipher: XChaCha20Poly1305,
    /// For the boxes that are added.
    lock: Option<(Lock, [u8; 32])>,
    /// Opens the boxes of fillers that had not heard of this device, and if the flag is set, of those that refused it.
    pub fleet_key: Option<(Authority, bool)>,
}

impl Boxes {
    pub fn on(drive: &Path, device: Enrolment, create: bool) -> Result<Self> {
        if !drive.is_dir() {
            bail!("there is no folder {}: plug the drive in, and name the folder at which it appears", drive.display());
        }
        let empty = || anyhow!("there is nothing of Floodline's on that drive: fill it with `floodline drive fill`");
        let unusable = |error| anyhow!("cannot use the drive at {}: {error}", drive.display());
        let mut folders = Vec::new();
        for (position, folder) in DriveFolder::open_all(drive, create).map_err(unusable)?.into_iter().enumerate() {
            let catalogue = Catalogue::of(&folder, position).map_err(unusable)?;
            folders.push((folder, catalogue));
        }
        let entries = Vec::from_iter(folders.iter().flat_map(|(_, catalogue)| catalogue.entries.clone()));
        ensure!(create || !entries.is_empty(), empty());
        let cipher = |purpose, secret: &[u8]| XChaCha20Poly1305::new(&blake3::derive_key(purpose, secret).into());
        Ok(Self {
            label: blake3::derive_key("floodline 1 drive label", &device.fleet.password),
            cipher: cipher("floodline 1 drive key", &device.fleet.password),
            own_cipher: cipher("floodline 1 own backup key", &device.secret.link_secret()),
            folders,
            entries,
            device,
            lock: None,
            fleet_key: None,
        })
    }

    pub fn folder(&self) -> &DriveFolder {
        &self.folders[0].0
    }

    pub fn numbers(&self) -> Vec<u32> {
        (1..=self.entries.len() as u32).collect()
    }

    fn entry(&self, number: u32) -> &Entry {
        &self.entries[number as usize - 1]
    }

    /// If any device is revoked, the boxes that are added from now on can be opened only by the others.
    pub fn lock_out_revoked(&mut self, readers: Readers) {
        self.lock = (!readers.refused.is_empty()).then(|| Lock::new(&self.device, readers));
    }

    /// The error is an [`io::Error`] if the drive failed to read it.
    pub fn read(&self, number: u32) -> Result<Found> {
        let mut needs_fleet_key = false;
        let plain = match self.read_file(&[Kind::Box, Kind::Locked], number)? {
            Some((Kind::Locked, outer)) => {
                let Ok((lock, inner)) = postcard::from_bytes::<(Lock, Encrypted)>(&outer) else {
                    return Ok(Found::Damaged);
                };
                let Some(key) = lock.open(&self.device, self.fleet_key.as_ref()) else {
                    return Ok(Found::Locked(lock.refused));
                };
                needs_fleet_key = self.fleet_key.is_some() && lock.open(&self.device, None).is_none();
                inner.open(&XChaCha20Poly1305::new(&key.into()))
            }
            other => other.map(|(_, plain)| plain),
        };
        let contents = plain.and_then(|plain| self.unpack(&plain));
        Ok(contents.map_or(Found::Damaged, |it| Found::Sound(Box::new(Contents { needs_fleet_key, ..it }))))
    }

    /// The pieces of a box, but for those that are soon out of date. Nothing if its list is not sound.
    pub fn list(&self, number: u32) -> Option<Vec<PieceId>> {
        postcard::from_bytes(&self.read_file(&[Kind::List], number).ok()??.1).ok()
    }

    /// The id is of the box's list, or if it has none, of the box. Both have a random nonce.
    pub fn id(&self, number: u32) -> Option<BoxId> {
        let file = |kind: Kind| {
            let entry = self.entry(number);
            self.folders[entry.folder].0.read(entry.file(kind)?, MAX_FILE_BYTES).ok().flatten()
        };
        self.list(number).and_then(|_| file(Kind::List)).or_else(|| file(Kind::Box)).map(|bytes| id_of(&bytes))
    }

    /// Whether a box could have a backup of that device's desk, as far as its list tells.
    pub fn may_have_desk(&self, number: u32, device: &Certificate) -> bool {
        self.list(number).is_none_or(|list| list.contains(&desk_id(device)))
    }

    pub fn root(&self) -> &PublicKey {
        &self.device.fleet.root
    }

    /// How many boxes are gone without trace, of those that came before one that is sound.
    pub fn missing(&self, is_sound: impl Fn(u32) -> bool) -> u64 {
        let sound = Vec::from_iter(self.numbers().into_iter().filter(|&it| is_sound(it)).map(|it| self.entry(it)));
        let last = |folder| sound.iter().filter(|entry| entry.folder == folder).filter_map(|entry| entry.number).max();
        let folders = self.folders.iter().enumerate();
        folders.map(|(position, (_, catalogue))| catalogue.missing_before(last(position).unwrap_or(0)) as u64).sum()
    }

    /// The file may be of any of the `kinds`, which all have one name.
    fn read_file(&self, kinds: &[Kind], number: u32) -> Result<Option<(Kind, Vec<u8>)>> {
        let entry = self.entry(number);
        let (Some(name), (folder, _)) = (entry.file(kinds[0]), &self.folders[entry.folder]) else { return Ok(None) };
        let path = folder.path.join(name);
        let bytes = match folder.read(name, MAX_FILE_BYTES) {
            Ok(Some(bytes)) => bytes,
            Ok(None) => return Ok(None),
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                bail!("this user may not read {}: run the command as the one who filled it", path.display())
            }
            Err(error) => {
                let advice = "plug the drive in again and repeat the command, or use another drive";
                return Err(io::Error::other(format!("cannot read {}: {error}: {advice}", path.display())).into());
            }
        };
        let Some(kind) = Kind::of(&bytes).filter(|kind| kinds.contains(kind)) else { return Ok(None) };
        let sealed: Sealed = match stamped::decode(&bytes, &path, kind.label()) {
            Ok(sealed) => sealed,
            Err(error @ FileError::UnknownVersion { .. }) => return Err(error.into()),
            Err(_) => return Ok(None),
        };
        ensure!(
            sealed.fleet == self.label,
            "this drive was filled by another fleet, and was left alone: use another drive, or another folder on it. \
             That fleet wrote {}",
            path.display()
        );
        Ok(sealed.encrypted.open(&self.cipher).map(|plain| (kind, plain)))
    }

    fn unpack(&self, plain: &[u8]) -> Option<Contents> {
        let (freight, rest) = postcard::take_from_bytes(plain).ok()?;
        if rest.is_empty() {
            return Some(Contents { freight, ..Contents::default() });
        }
        let (desk, rest): (Option<PackedDesk>, _) = postcard::take_from_bytes(rest).ok()?;
        let (filler, signature): (Certificate, Signature) = postcard::from_bytes(rest).ok()?;
        let is_genuine = filler.is_issued_by(&self.device.fleet.root)
            && filler.claims.signing_key.verifies(FILLED, &plain[..plain.len() - rest.len()], &signature);
        let desk = desk.map(|(mut desk, private)| {
            let private = private.open(&self.own_cipher).and_then(|rows| postcard::from_bytes(&rows).ok());
            desk.private = private.unwrap_or_default();
            desk
        });
        is_genuine.then_some(Contents { freight, desk, filler: Some(filler), needs_fleet_key: false })
    }

    /// Adds a box under the lowest number that is free.
    pub fn add(&mut self, freight: &[Freight], desk: Option<DeskBackup>) -> Result<()> {
        let mut pieces: Vec<_> = freight.iter().filter(|it| it.is_durable()).map(|it| id_of(it.bytes())).collect();
        pieces.extend(desk.is_some().then(|| desk_id(&self.device.certificate)));
        let desk = desk.map(|mut desk| {
            let private = Encrypted::new(&self.own_cipher, &encode(&std::mem::take(&mut desk.private)));
            (desk, private)
        });
        let mut plain = encode(&(freight, desk));
        plain.extend(encode(&(&self.device.certificate, self.device.secret.sign(FILLED, &plain))));

        let contents = match &self.lock {
            Some((lock, key)) => {
                self.seal(Kind::Locked, &encode(&(lock, Encrypted::new(&XChaCha20Poly1305::new(key.into()), &plain))))
            }
            None => self.seal(Kind::Box, &plain),
        };

        let advice = "What was copied so far is good: make room or plug the drive in again, and repeat the command";
        let failed = |error| anyhow!("cannot write to {}: {error}. {advice}", self.folder().path.display());
        let mut free = (self.next_number()?..=MAX_BOXES).filter(|number| !self.folders[0].1.numbers.contains(number));
        let names = |number| [Kind::Box.name(number), Kind::List.name(number)];
        let files = [&contents[..], &self.seal(Kind::List, &encode(&pieces))];
        let position = self.folder().add(free.clone().map(names), files).map_err(failed)?;
        let number = free.nth(position).expect("it is the position of a name");
        let [contents, list] = names(number).map(Some);
        self.folders[0].1.numbers.insert(number);
        self.entries.push(Entry { folder: 0, number: Some(number), contents, list });
        Ok(())
    }

    /// The number after the last sound box. A lower one that is free belonged to a box that has gone missing.
    fn next_number(&self) -> Result<u32> {
        for place in self.numbers().into_iter().rev() {
            if (self.list(place).is_some() || self.read_file(&[Kind::Box, Kind::Locked], place)?.is_some())
                && let Some(number) = self.entry(place).number
            {
                return Ok(number + 1);
            }
        }
        Ok(1)
    }

    fn seal(&self, kind: Kind, plain: &[u8]) -> Vec<u8> {
        stamped::encode(kind.label(), &Sealed { fleet: self.label, encrypted: Encrypted::new(&self.cipher, plain) })
    }
}

/// Stands for any backup of that device's desk.
pub fn desk_id(device: &Certificate) -> PieceId {
    id_of(&encode(device))
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("freight always encodes")
}

#[cfg(test)]
mod tests {
    use floodline_fleet::{Applicant, Authority, Role};

    use super::*;

    fn shelter() -> Enrolment {
        let applicant = Applicant { name: "north".into(), role: Role::Shelter, camp: None, seed: [2; 32] };
        Authority::found("valley", floodline_node::wall_clock(), [1; 32]).enrol([applicant]).remove(0)
    }

    fn piece(byte: u8) -> Freight {
        postcard::from_bytes(&[1, byte]).unwrap()
    }

    fn pieces_on(drive: &Path) -> Vec<u8> {
        let boxes = Boxes::on(drive, shelter(), false).unwrap();
        let freight = boxes.numbers().into_iter().flat_map(|number| match boxes.read(number).unwrap() {
            Found::Sound(contents) => contents.freight,
            _ => panic!("box {number} is not sound"),
        });
        freight.map(|piece| piece.bytes()[0]).collect()
    }

    #[test]
    fn golden_boxes_keep_their_layout_and_still_open() {
        floodline_golden::assert_layout::<(Vec<Freight>, Option<PackedDesk>, Certificate, Signature)>("drive-box");
        floodline_golden::assert_layout::<(Sealed, Lock)>("drive-box-wrappers");
        let names = [1, 2].map(|number| [Kind::Box.name(number), Kind::List.name(number)]).concat();
        let fill = || {
            let drive = tempfile::tempdir().unwrap();
            let mut boxes = Boxes::on(drive.path(), shelter(), true).unwrap();
            boxes.add(&[piece(7)], None).unwrap();
            boxes.lock_out_revoked(Readers { keys: Vec::new(), refused: [DeviceId(9)].into() });
            boxes.add(&[piece(8)], None).unwrap();
            names.iter().map(|name| std::fs::read(boxes.folder().path.join(name)).unwrap()).collect()
        };
        for files in floodline_golden::recorded("drive-files", fill) {
            let drive = tempfile::tempdir().unwrap();
            let folder = Boxes::on(drive.path(), shelter(), true).unwrap().folder().path.clone();
            names.iter().zip(files).for_each(|(name, bytes)| std::fs::write(folder.join(name), bytes).unwrap());
            // A later release may put files of its own beside them.
            std::fs::write(folder.join("000002.later"), "floodline later box 1\n").unwrap();
            assert_eq!(pieces_on(drive.path()), [7, 8]);
            assert_eq!(Boxes::on(drive.path(), shelter(), false).unwrap().list(2), Some(vec![id_of(&[8])]));
        }
    }

    #[test]
    fn two_fills_at_once_keep_each_others_boxes() {
        let drive = tempfile::tempdir().unwrap();
        let mut fills = [(); 2].map(|()| Boxes::on(drive.path(), shelter(), true).unwrap());
        for byte in 0..4 {
            fills[usize::from(byte % 2)].add(&[piece(byte)], None).unwrap();
        }
        assert_eq!(pieces_on(drive.path()), [0, 1, 2, 3]);
    }

    #[test]
    fn a_fill_that_stopped_after_claiming_a_number_leaves_no_damage() {
        let drive = tempfile::tempdir().unwrap();
        let folder = Boxes::on(drive.path(), shelter(), true).unwrap().folder().path.clone();
        std::fs::write(folder.join("000001-list"), "").unwrap();
        let mut boxes = Boxes::on(drive.path(), shelter(), true).unwrap();
        boxes.add(&[piece(7)], None).unwrap();
        assert_eq!((pieces_on(drive.path()), boxes.missing(|_| true)), (vec![7], 0));
    }

    #[test]
    fn a_fill_stays_with_its_drive_and_notices_that_it_has_gone() {
        let disk = tempfile::tempdir().unwrap();
        let (mount_point, elsewhere) = (disk.path().join("usb"), disk.path().join("elsewhere"));
        std::fs::create_dir(&mount_point).unwrap();
        let mut boxes = Boxes::on(&mount_point, shelter(), true).unwrap();
        boxes.folder().check_in_place().unwrap();

        std::fs::rename(&mount_point, &elsewhere).unwrap();
        std::fs::create_dir(&mount_point).unwrap();
        boxes.add(&[piece(7)], None).unwrap();
        assert!(boxes.folder().check_in_place().is_err());
        assert_eq!(std::fs::read_dir(&mount_point).unwrap().count(), 0);
        assert_eq!(pieces_on(&elsewhere), [7]);
    }
}
