//! The shelter's side of joining.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use floodline_fleet::{Certificate, Delegation, Signature, Volunteer, are_alike, is_good_name};
use floodline_record::DeviceId;
use floodline_replica::Replica;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use utoipa::ToSchema;

use super::talk::Talk;
use super::{Application, Code, RETURNING, Verdict};
use crate::{DeskRows, Folder, FolderError, Handle};

const MAX_LIFETIME: Duration = Duration::from_secs(3600);
/// Old codes are remembered only so that their holders can be told what is wrong.
const MAX_CODES: usize = 1024;
/// Of the desk's rows. A key is this and a device number that has been given out. The value is that device's
/// certificate, so that staff can find and revoke a volunteer who has never linked to this shelter.
const NUMBERS_GIVEN: &[u8] = b"\0volunteer/";

#[derive(Debug, thiserror::Error)]
pub enum InviteError {
    #[error("this device may not enrol others: the coordinator can allow a shelter to with `floodline delegate`")]
    NotDelegated,
    #[error("a code lasts from 1 second to 1 hour")]
    Lifetime,
    #[error("a code admits from 1 to {} devices", Invitation::MAX_DEVICES)]
    Devices,
    #[error(transparent)]
    Folder(#[from] FolderError),
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Invitation {
    /// For `floodline join`.
    pub code: String,
    /// The same, for a QR code.
    pub link: String,
    pub expires_in_s: u64,
    /// How many devices it admits. Each gets a key and a number of its own.
    pub devices: u32,
}

impl Invitation {
    /// About as many as one hub can link to.
    pub const MAX_DEVICES: u32 = 1000;
}

/// An invitation that has neither expired nor been ended.
pub struct OpenInvitation {
    pub invitation: Invitation,
    pub places_left: u32,
    pub joined: Vec<(DeviceId, String)>,
}

struct Issued {
    code: Code,
    delegation: Delegation,
    /// By both clocks: the steady one stands still while a laptop sleeps, and the other can be set back.
    expires: (Instant, SystemTime),
    devices: u32,
    places_left: u32,
    joined: Vec<(DeviceId, String)>,
}

fn is_ahead((steady, wall): (Instant, SystemTime)) -> bool {
    Instant::now() < steady && SystemTime::now() < wall
}

impl Issued {
    fn invitation(&self, lasts: Duration) -> Invitation {
        let Self { code, devices, .. } = *self;
        Invitation { code: code.to_string(), link: code.link(), expires_in_s: lasts.as_secs(), devices }
    }

    fn has_admitted(&self, device: DeviceId) -> bool {
        self.joined.iter().any(|(joined, _)| *joined == device)
    }

    /// What a handheld is told before it has said who it is. It may be one that has a place, and is repeating its request.
    fn greeting(&self) -> Verdict {
        if is_ahead(self.expires) { Verdict::Open } else { self.verdict() }
    }

    fn verdict(&self) -> Verdict {
        match (self.places_left == 0, is_ahead(self.expires)) {
            (true, _) => Verdict::Used,
            (_, false) => Verdict::Expired,
            _ => Verdict::Open,
        }
    }
}

/// Codes are kept in memory alone, so no restart or restored disk can make a used one good again.
pub struct Reception {
    folder: Folder,
    codes: Mutex<VecDeque<Issued>>,
}

impl Reception {
    pub fn new(folder: Folder) -> Self {
        Self { folder, codes: Mutex::default() }
    }

    pub fn delegation(&self, handle: &Handle) -> Result<Delegation, InviteError> {
        let ours = |delegation: &Delegation| delegation.is_for(handle.claims(), &handle.fleet().root);
        self.folder.delegation()?.filter(ours).ok_or(InviteError::NotDelegated)
    }

    pub fn invite(&self, handle: &Handle, lifetime: Duration, devices: u32) -> Result<Invitation, InviteError> {
        let delegation = self.delegation(handle)?;
        if lifetime.is_zero() || lifetime > MAX_LIFETIME {
            return Err(InviteError::Lifetime);
        }
        if !(1..=Invitation::MAX_DEVICES).contains(&devices) {
            return Err(InviteError::Devices);
        }
        let mut codes = self.codes();
        codes.push_front(Issued {
            code: Code::draw(),
            delegation,
            expires: (Instant::now() + lifetime, SystemTime::now() + lifetime),
            devices,
            places_left: devices,
            joined: Vec::new(),
        });
        codes.truncate(MAX_CODES);
        Ok(codes[0].invitation(lifetime))
    }

    /// The newest comes first.
    pub fn open_invitations(&self) -> Vec<OpenInvitation> {
        let describe = |issued: &Issued| {
            let (steady, wall) = issued.expires;
            let lasts = (steady - Instant::now()).min(wall.duration_since(SystemTime::now()).unwrap_or_default());
            OpenInvitation {
                invitation: issued.invitation(lasts),
                places_left: issued.places_left,
                joined: issued.joined.clone(),
            }
        };
        self.codes().iter().filter(|issued| is_ahead(issued.expires)).map(describe).collect()
    }

    /// Makes a code expire now. Returns whether this shelter knows it.
    pub fn end(&self, code: Code) -> bool {
        let mut codes = self.codes();
        let Some(issued) = codes.iter_mut().find(|issued| issued.code == code) else { return false };
        issued.expires.0 = Instant::now();
        true
    }

    pub fn answers_knocks(&self) -> bool {
        !self.codes().is_empty()
    }

    pub async fn receive(&self, mut stream: TcpStream, handle: &Handle) -> io::Result<()> {
        let _greeting = stream.read_u8().await?;
        let mut talk = Talk::new(stream);
        let name: [u8; 32] = talk.hear(32).await?;
        let known = self
            .codes()
            .iter()
            .find(|issued| issued.code.name() == name)
            .map(|issued| (issued.code, issued.greeting()));
        talk.say(&known.map_or(Verdict::Unknown, |(_, verdict)| verdict)).await?;
        let Some((code, Verdict::Open)) = known else { return Ok(()) };

        talk.secure(code, false).await?;
        match talk.hear(2048).await? {
            Application::New(volunteer) => self.enrol(volunteer, code, &mut talk, handle).await,
            Application::Returning(certificate, proof) => {
                let verdict = self.readmit(*certificate, &proof, code, handle).await?;
                talk.say(&verdict).await
            }
        }
    }

    async fn readmit(
        &self,
        certificate: Certificate,
        proof: &Signature,
        code: Code,
        handle: &Handle,
    ) -> io::Result<Verdict> {
        let is_its_own = certificate.claims.signing_key.verifies(RETURNING, &code.name(), proof);
        if !is_its_own || !certificate.is_issued_by(&handle.fleet().root) {
            return Ok(Verdict::Foreign);
        }
        let (device, name) = (certificate.claims.device, certificate.claims.name.clone());
        let has_a_place = self.codes().iter().any(|issued| issued.code == code && issued.has_admitted(device));
        if !has_a_place && let Err(verdict) = self.redeem(code) {
            return Ok(verdict);
        }
        match handle.with_replica(move |replica| replica.readmit(&certificate)).await {
            Ok(Ok(_)) => {}
            Ok(Err(_)) => return Ok(Verdict::Revoked),
            Err(_) if has_a_place => return Ok(Verdict::NotSaved),
            Err(_) => return Ok(self.give_back(code)),
        }
        tracing::info!(device = device.0, "a volunteer's handheld has been readmitted");
        self.note_joined(code, device, name);
        Ok(Verdict::Open)
    }

    async fn enrol(&self, volunteer: Volunteer, code: Code, talk: &mut Talk, handle: &Handle) -> io::Result<()> {
        if !is_good_name(&volunteer.name) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let known = handle.with_replica(|replica| replica.devices()).await.map_err(io::Error::other)?;
        if known.iter().any(|device| device.sponsor.is_none() && are_alike(&device.name, &volunteer.name)) {
            return talk.say(&Verdict::NameTaken).await;
        }
        let members = known.into_iter().map(|member| member.device).collect();
        let delegation = match self.redeem(code) {
            Ok(delegation) => delegation,
            Err(verdict) => return talk.say(&verdict).await,
        };
        let Ok(certificate) = certify(volunteer, delegation, members, handle).await else {
            return talk.say(&self.give_back(code)).await;
        };
        let device = certificate.claims.device;
        self.note_joined(code, device, certificate.claims.name.clone());
        tracing::info!(device = device.0, "a volunteer's handheld has joined");
        talk.say(&Verdict::Open).await?;
        talk.say(&(certificate, handle.fleet())).await
    }

    fn note_joined(&self, code: Code, device: DeviceId, name: String) {
        if let Some(issued) = self.codes().iter_mut().find(|issued| issued.code == code && !issued.has_admitted(device))
        {
            issued.joined.push((device, name));
        }
    }

    /// Of two handhelds that race for a code's last place, only one gets past this.
    fn redeem(&self, code: Code) -> Result<Delegation, Verdict> {
        let mut codes = self.codes();
        let issued = codes.iter_mut().find(|issued| issued.code == code).ok_or(Verdict::Unknown)?;
        match issued.verdict() {
            Verdict::Open => issued.places_left -= 1,
            verdict => return Err(verdict),
        }
        Ok(issued.delegation.clone())
    }

    /// Frees the place that `redeem` took for an admission that could not be stored.
    fn give_back(&self, code: Code) -> Verdict {
        if let Some(issued) = self.codes().iter_mut().find(|issued| issued.code == code) {
            issued.places_left += 1;
        }
        Verdict::NotSaved
    }

    fn codes(&self) -> MutexGuard<'_, VecDeque<Issued>> {
        self.codes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The volunteers that have joined at this shelter. Rows of earlier releases have only a number, and are left out.
pub fn enrolled_here(rows: &DeskRows) -> Vec<Certificate> {
    let mut certificates = Vec::new();
    rows.scan(NUMBERS_GIVEN, |_, value| {
        certificates.extend(postcard::from_bytes::<Certificate>(value));
        true
    });
    certificates
}

/// Gives a volunteer a number that is not in use, and returns once that is on disk.
async fn certify(
    volunteer: Volunteer,
    delegation: Delegation,
    members: BTreeSet<DeviceId>,
    handle: &Handle,
) -> io::Result<Certificate> {
    let shelter = handle.enrolment.clone();
    let noted = handle.with_replica(move |replica| {
        let device = unused_number(replica, &members, || delegation.number(u32::from_le_bytes(crate::random())));
        let certificate = delegation.enrol(volunteer, device, &shelter.secret);
        let value = postcard::to_stdvec(&certificate).expect("a certificate always encodes");
        DeskRows::on(replica.disk()).put(&key_of(device), &value).map(|()| certificate)
    });
    noted.await.map_err(io::Error::other)?.map_err(io::Error::other)
}

fn key_of(device: DeviceId) -> Vec<u8> {
    [NUMBERS_GIVEN, &device.0.to_be_bytes()].concat()
}

/// The desk's rows lack the numbers that a lost store gave out, and the membership lacks phones that have yet to link.
fn unused_number(replica: &mut Replica, members: &BTreeSet<DeviceId>, mut draw: impl FnMut() -> DeviceId) -> DeviceId {
    loop {
        let device = draw();
        if !members.contains(&device) && DeskRows::on(replica.disk()).get(&key_of(device)).is_none() {
            return device;
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_disk::MemoryDisk;
    use floodline_fleet::{Applicant, Authority, Role};
    use floodline_record::Timestamp;

    use super::*;

    #[test]
    fn a_number_is_not_given_again_though_the_desk_has_no_row_for_it() {
        let applicant =
            |n| Applicant { name: format!("desk-{n}"), role: Role::Shelter, camp: Some("north".into()), seed: [n; 32] };
        let mut enrolments = Authority::found("valley", Timestamp(0), [9; 32]).enrol((0..2).map(applicant));
        let [member, given, free] = [enrolments[1].certificate.claims.device, DeviceId(700), DeviceId(800)];
        let disk = Box::new(MemoryDisk::new(1 << 30));
        let mut replica =
            Replica::open(enrolments.remove(0), disk, Default::default(), [0; 32], Default::default()).unwrap();
        DeskRows::on(replica.disk()).put(&key_of(given), &[]).unwrap();
        let mut draws = [member, given, free].into_iter();
        let members = replica.devices().iter().map(|member| member.device).collect();
        assert_eq!(unused_number(&mut replica, &members, || draws.next().unwrap()), free);
    }

    #[test]
    fn a_code_ages_while_the_steady_clock_stands_still() {
        let steady = Instant::now() + MAX_LIFETIME;
        assert!(is_ahead((steady, SystemTime::now() + MAX_LIFETIME)));
        assert!(!is_ahead((steady, SystemTime::now() - MAX_LIFETIME)));
    }
}
