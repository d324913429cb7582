//! How answers and errors look in HTTP.

use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use floodline_api::{Refusal, SESSION_HEADER, Session, Stage};
use floodline_disk::DiskError;
use serde::Serialize;
use utoipa::ToSchema;

use crate::Unavailable;

pub type Outcome = Result<Response, Problem>;

/// A reply's own fields, and the session to send with the next request.
#[derive(Serialize, ToSchema)]
pub struct Answer<T> {
    #[serde(flatten)]
    reply: T,
    session: Session,
}

#[derive(Serialize, ToSchema)]
pub struct StageNow {
    pub stage: Stage,
}

#[derive(Serialize, ToSchema)]
pub struct Done {}

#[derive(Serialize, ToSchema)]
pub struct Problem {
    #[serde(skip)]
    status: StatusCode,
    /// For programs: `invalid`, `too_large`, `full`, `catching_up`, `not_written_here`, `not_custodied`,
    /// `not_a_shelter`, `not_delegated`, `busy`, `key_reused`, `key_expired`, `erased`, `unauthorized`, `forbidden`,
    /// `no_such_route`, `locked`, `disk_full` or `unavailable`. After the last two a write may or may not have been
    /// made, and should be sent again with the same key.
    error: &'static str,
    /// For people: what went wrong, and what to do.
    message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    session: Option<Session>,
}

impl Problem {
    pub fn new(status: StatusCode, error: &'static str, message: impl ToString) -> Self {
        Self { status, error, message: message.to_string(), session: None }
    }

    pub fn refused(refusal: &Refusal, session: Session) -> Self {
        let status = match refusal {
            Refusal::Invalid(_) => StatusCode::BAD_REQUEST,
            Refusal::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            Refusal::Full => StatusCode::INSUFFICIENT_STORAGE,
            Refusal::CatchingUp => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::NotWrittenHere => StatusCode::NOT_FOUND,
            Refusal::NotCustodied | Refusal::KeyReused | Refusal::KeyExpired => StatusCode::CONFLICT,
            Refusal::NotAShelter => StatusCode::FORBIDDEN,
            Refusal::Erased => StatusCode::CONFLICT,
            Refusal::Busy => StatusCode::TOO_MANY_REQUESTS,
        };
        Self { session: Some(session), ..Self::new(status, refusal.code(), refusal) }
    }
}

fn with_session(status: StatusCode, session: Option<&Session>, body: impl Serialize) -> Response {
    // A token that was refused comes back as it was sent, which may be no fit value for a header.
    let header = session.and_then(|session| HeaderValue::try_from(&session.0).ok());
    (status, header.map(|header| [(SESSION_HEADER, header)]), Json(body)).into_response()
}

pub fn answer(reply: impl Serialize, session: Session) -> Response {
    let answer = Answer { reply, session };
    with_session(StatusCode::OK, Some(&answer.session), &answer)
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        with_session(self.status, self.session.as_ref(), &self)
    }
}

impl From<Unavailable> for Problem {
    fn from(cause: Unavailable) -> Self {
        match cause {
            Unavailable::Disk(DiskError::Full) => Self::new(StatusCode::INSUFFICIENT_STORAGE, "disk_full", cause),
            Unavailable::Revoked => Self::new(StatusCode::LOCKED, "locked", cause),
            _ => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", cause),
        }
    }
}

impl From<JsonRejection> for Problem {
    fn from(rejection: JsonRejection) -> Self {
        match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => {
                let most = floodline_record::MAX_WRITE_BYTES / 1024;
                let advice =
                    format!("the request is too large: one write holds at most {most} KB, so split it into edits");
                Self::new(rejection.status(), "too_large", advice)
            }
            _ => Self::new(StatusCode::BAD_REQUEST, "invalid", rejection.body_text()),
        }
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid", rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid", rejection.body_text())
    }
}
