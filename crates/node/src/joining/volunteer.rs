//! The handheld's side of joining.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use floodline_fleet::{Certificate, Enrolment, Fleet, SecretKey, Volunteer, is_good_name};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

use super::talk::Talk;
use super::{Application, Code, GREETING, RETURNING, Verdict};
use crate::Config;
use crate::field::Knocker;

const KNOCKS: u32 = 8;
const BETWEEN_KNOCKS: Duration = Duration::from_millis(400);
const CONNECT_WITHIN: Duration = Duration::from_secs(3);
const TALK_WITHIN: Duration = Duration::from_secs(60);
/// Room for the certificates of 100,000 devices.
const MAX_PAPERS_BYTES: usize = 20 << 20;

#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error("a device's name is 1 to 64 bytes of plain text")]
    BadName,
    #[error(
        "no shelter here is giving out codes: check that this device is on the shelter's network, \
         or name the shelter's address with --at"
    )]
    NoShelter,
    #[error("no shelter here knows that code: check how it is typed, or ask for a new one")]
    Unknown,
    #[error("that code has expired: ask the shelter for a new one")]
    Expired,
    #[error(
        "that code has already been used: ask the shelter for a new one, and tell them if it was not you who used it"
    )]
    Used,
    #[error("one of the fleet's own devices has that name: join with another, and the same code")]
    NameTaken,
    #[error("this device itself has been revoked: only the coordinator can undo that, with `floodline reinstate`")]
    Revoked,
    #[error("this folder already belongs to a device of another fleet: name an empty folder")]
    Foreign,
    #[error("the shelter's disk is full or has failed: tell its staff, and then use the same code again")]
    NotSaved,
    #[error("the shelter could not be talked to ({0}): move closer, and try again")]
    Network(#[from] io::Error),
}

impl Verdict {
    fn go_on(self) -> Result<(), JoinError> {
        match self {
            Self::Open => Ok(()),
            Self::Unknown => Err(JoinError::Unknown),
            Self::Expired => Err(JoinError::Expired),
            Self::Used => Err(JoinError::Used),
            Self::NameTaken => Err(JoinError::NameTaken),
            Self::Revoked => Err(JoinError::Revoked),
            Self::Foreign => Err(JoinError::Foreign),
            Self::NotSaved => Err(JoinError::NotSaved),
        }
    }
}

/// Finds the shelter that gave out `code`, among `config`'s peers or else on its networks, and enrols there.
/// It needs a tokio runtime.
pub async fn join(code: Code, name: &str, config: &Config) -> Result<Enrolment, JoinError> {
    if !is_good_name(name) {
        return Err(JoinError::BadName);
    }
    find_shelter(code, Applicant::New(name), config).await
}

/// As `join`, for a volunteer's handheld whose shelter has been revoked. It keeps its number and its store.
pub async fn rejoin(code: Code, enrolment: &Enrolment, config: &Config) -> Result<(), JoinError> {
    find_shelter(code, Applicant::Returning(enrolment), config).await.map(drop)
}

#[derive(Clone, Copy)]
enum Applicant<'a> {
    New(&'a str),
    Returning(&'a Enrolment),
}

async fn find_shelter(code: Code, applicant: Applicant<'_>, config: &Config) -> Result<Enrolment, JoinError> {
    let mut search = Search { code, applicant, tried: BTreeSet::new(), failure: JoinError::NoShelter };
    for peer in &config.peers {
        match lookup_host(peer).await {
            Ok(addresses) => {
                if let Some(outcome) = search.try_each(addresses).await {
                    return outcome;
                }
            }
            Err(error) => search.failure = io::Error::new(error.kind(), format!("{peer}: {error}")).into(),
        }
    }
    if config.discovery {
        let knocker = Knocker::new(config)?;
        for _ in 0..KNOCKS {
            if let Some(outcome) = search.try_each(knocker.knock(BETWEEN_KNOCKS).await).await {
                return outcome;
            }
        }
    }
    Err(search.failure)
}

struct Search<'a> {
    code: Code,
    applicant: Applicant<'a>,
    tried: BTreeSet<SocketAddr>,
    failure: JoinError,
}

impl Search<'_> {
    /// Ends the search at the first shelter that knows the code.
    async fn try_each(
        &mut self,
        shelters: impl IntoIterator<Item = SocketAddr>,
    ) -> Option<Result<Enrolment, JoinError>> {
        for shelter in shelters.into_iter().filter(|shelter| self.tried.insert(*shelter)) {
            match timeout(TALK_WITHIN, apply(shelter, self.code, self.applicant)).await {
                Ok(Err(failure @ (JoinError::Unknown | JoinError::Network(_)))) => self.failure = failure,
                Ok(outcome) => return Some(outcome),
                Err(elapsed) => self.failure = io::Error::from(elapsed).into(),
            }
        }
        None
    }
}

async fn apply(shelter: SocketAddr, code: Code, applicant: Applicant<'_>) -> Result<Enrolment, JoinError> {
    let mut stream = timeout(CONNECT_WITHIN, TcpStream::connect(shelter)).await.map_err(io::Error::from)??;
    stream.set_nodelay(true)?;
    stream.write_u8(GREETING).await?;
    let mut talk = Talk::new(stream);
    talk.say(&code.name()).await?;
    talk.hear::<Verdict>(8).await?.go_on()?;

    talk.secure(code, true).await?;
    let name = match applicant {
        Applicant::New(name) => name,
        Applicant::Returning(enrolment) => {
            let proof = enrolment.secret.sign(RETURNING, &code.name());
            talk.say(&Application::Returning(Box::new(enrolment.certificate.clone()), proof)).await?;
            return talk.hear::<Verdict>(8).await?.go_on().map(|()| enrolment.clone());
        }
    };
    let secret = SecretKey::from(crate::random());
    let volunteer = Volunteer { name: name.into(), signing_key: secret.signing_key(), link_key: secret.link_key() };
    talk.say(&Application::New(volunteer)).await?;
    talk.hear::<Verdict>(8).await?.go_on()?;
    let (certificate, fleet): (Certificate, Fleet) = talk.hear(MAX_PAPERS_BYTES).await?;
    if !certificate.is_issued_by(&fleet.root) || certificate.claims.signing_key != secret.signing_key() {
        return Err(io::Error::other("it sent a certificate that is not good").into());
    }
    Ok(Enrolment { fleet: Arc::new(fleet), certificate, secret })
}
