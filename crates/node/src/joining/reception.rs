//! The shelter's side of joining.

use std::collections::VecDeque;
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use floodline_fleet::{Certificate, Delegation, Signature, Volunteer, are_alike, is_good_name};
use floodline_record::DeviceId;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use utoipa::ToSchema;

use super::talk::Talk;
use super::{Application, Code, RETURNING, Verdict};
use crate::{Folder, FolderError, Handle};

const MAX_LIFETIME: Duration = Duration::from_secs(3600);
/// Old codes are remembered only so that their holders can be told what is wrong.
const MAX_CODES: usize = 1024;
/// Of the desk's rows. A key is this and a device number that has been given out.
const NUMBERS_GIVEN: &[u8] = b"\0volunteer/";

#[derive(Debug, thiserror::Error)]
pub enum InviteError {
    #[error("this device may not enrol others: the coordinator can allow a shelter to with `floodline delegate`")]
    NotDelegated,
    #[error("a code lasts from 1 second to 1 hour")]
    Lifetime,
    #[error(transparent)]
    Folder(#[from] FolderError),
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Invitation {
    /// For `floodline join`. It admits one device.
    pub code: String,
    /// The same, for a QR code.
    pub link: String,
    pub expires_in_s: u64,
}

struct Issued {
    code: Code,
    delegation: Delegation,
    /// By both clocks: the steady one stands still while a laptop sleeps, and the other can be set back.
    expires: (Instant, SystemTime),
    used: bool,
}

fn is_ahead((steady, wall): (Instant, SystemTime)) -> bool {
    Instant::now() < steady && SystemTime::now() < wall
}

impl Issued {
    fn verdict(&self) -> Verdict {
        match (self.used, is_ahead(self.expires)) {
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

    pub fn invite(&self, handle: &Handle, lifetime: Duration) -> Result<Invitation, InviteError> {
        let ours = |delegation: &Delegation| delegation.is_for(handle.claims(), &handle.fleet().root);
        let delegation = self.folder.delegation()?.filter(ours).ok_or(InviteError::NotDelegated)?;
        if lifetime.is_zero() || lifetime > MAX_LIFETIME {
            return Err(InviteError::Lifetime);
        }
        let (code, mut codes) = (Code::draw(), self.codes());
        codes.push_front(Issued {
            code,
            delegation,
            expires: (Instant::now() + lifetime, SystemTime::now() + lifetime),
            used: false,
        });
        codes.truncate(MAX_CODES);
        Ok(Invitation { code: code.to_string(), link: code.link(), expires_in_s: lifetime.as_secs() })
    }

    pub fn answers_knocks(&self) -> bool {
        !self.codes().is_empty()
    }

    pub async fn receive(&self, mut stream: TcpStream, handle: &Handle) -> io::Result<()> {
        let _greeting = stream.read_u8().await?;
        let mut talk = Talk::new(stream);
        let name: [u8; 32] = talk.hear(32).await?;
        let known =
            self.codes().iter().find(|issued| issued.code.name() == name).map(|issued| (issued.code, issued.verdict()));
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
        if let Err(verdict) = self.redeem(code) {
            return Ok(verdict);
        }
        let device = certificate.claims.device;
        let outcome = handle.with_replica(move |replica| replica.readmit(&certificate)).await;
        if outcome.map_err(io::Error::other)?.is_err() {
            return Ok(Verdict::Revoked);
        }
        tracing::info!(device = device.0, "a volunteer's handheld has been readmitted");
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
        let delegation = match self.redeem(code) {
            Ok(delegation) => delegation,
            Err(verdict) => return talk.say(&verdict).await,
        };
        let device = fresh_number(&delegation, handle).await?;
        tracing::info!(device = device.0, "a volunteer's handheld has joined");
        talk.say(&Verdict::Open).await?;
        talk.say(&(delegation.enrol(volunteer, device, &handle.enrolment.secret), handle.fleet())).await
    }

    /// Of two handhelds that race with one code, only one gets past this.
    fn redeem(&self, code: Code) -> Result<Delegation, Verdict> {
        let mut codes = self.codes();
        let issued = codes.iter_mut().find(|issued| issued.code == code).ok_or(Verdict::Unknown)?;
        match issued.verdict() {
            Verdict::Open => issued.used = true,
            verdict => return Err(verdict),
        }
        Ok(issued.delegation.clone())
    }

    fn codes(&self) -> MutexGuard<'_, VecDeque<Issued>> {
        self.codes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn fresh_number(delegation: &Delegation, handle: &Handle) -> io::Result<DeviceId> {
    let delegation = delegation.clone();
    let noted = handle.desk(move |rows| {
        loop {
            let device = delegation.number(u32::from_le_bytes(crate::random()));
            let key = [NUMBERS_GIVEN, &device.0.to_be_bytes()].concat();
            if rows.get(&key).is_none() {
                break rows.put(&key, &[]).map(|()| device);
            }
        }
    });
    noted.await.map_err(io::Error::other)?.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_ages_while_the_steady_clock_stands_still() {
        let steady = Instant::now() + MAX_LIFETIME;
        assert!(is_ahead((steady, SystemTime::now() + MAX_LIFETIME)));
        assert!(!is_ahead((steady, SystemTime::now() - MAX_LIFETIME)));
    }
}
