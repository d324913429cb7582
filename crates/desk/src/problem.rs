//! What went wrong, in words that say what to do next.

use axum::extract::rejection::PathRejection;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use floodline_api::{BadId, Doubt, Refusal};
use floodline_disk::DiskError;
use floodline_node::Unavailable;

pub type Outcome<T> = Result<T, Problem>;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{advice}")]
pub struct Problem {
    pub status: StatusCode,
    pub advice: String,
}

impl Problem {
    pub fn new(status: StatusCode, advice: String) -> Self {
        Self { status, advice }
    }

    /// Something that the person typed or chose, and can put right.
    pub fn invalid(advice: String) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, advice)
    }

    pub fn no_such_page() -> Self {
        Self::new(StatusCode::NOT_FOUND, say!("problem.bad_link"))
    }

    /// Nobody may be shown to the public, on paper or in a file.
    pub fn may_lack_marks(doubt: Doubt) -> Self {
        let advice = say!("problem.may_lack_marks", why = crate::words::doubt(doubt));
        Self::new(StatusCode::SERVICE_UNAVAILABLE, advice)
    }

    /// The camp's hub did not answer, so this device could give only part of what was asked for.
    pub fn no_answer() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, say!("problem.no_answer"))
    }

    pub fn is_erased(&self) -> bool {
        self.status == StatusCode::GONE
    }

    pub fn not_here() -> Self {
        Self::new(StatusCode::NOT_FOUND, say!("problem.not_here"))
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Full => Self::new(StatusCode::INSUFFICIENT_STORAGE, say!("problem.full")),
            Refusal::CatchingUp => Self::new(StatusCode::SERVICE_UNAVAILABLE, say!("problem.catching_up")),
            Refusal::Busy => Self::new(StatusCode::SERVICE_UNAVAILABLE, say!("problem.busy")),
            Refusal::KeyExpired => Self::invalid(say!("problem.form_expired")),
            Refusal::Erased => Self::new(StatusCode::GONE, say!("problem.refused", reason = Refusal::Erased)),
            Refusal::TooLarge(_) => Self::invalid(say!("problem.too_large")),
            other => Self::invalid(say!("problem.refused", reason = other)),
        }
    }
}

impl From<BadId> for Problem {
    fn from(_: BadId) -> Self {
        Self::invalid(say!("problem.bad_link"))
    }
}

impl From<PathRejection> for Problem {
    fn from(_: PathRejection) -> Self {
        Self::no_such_page()
    }
}

impl From<Unavailable> for Problem {
    fn from(cause: Unavailable) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, say!("problem.unavailable", reason = cause))
    }
}

impl From<DiskError> for Problem {
    fn from(_: DiskError) -> Self {
        Self::new(StatusCode::INSUFFICIENT_STORAGE, say!("problem.desk_full"))
    }
}

/// Plain text, which `guard` makes into a page if a browser asked.
impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.status, axum::Extension(self.clone()), self.advice).into_response()
    }
}
