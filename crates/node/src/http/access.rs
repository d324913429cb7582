//! Which permission each route needs, and the check of a request's token against it.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodline_api::AccessScope;
use floodline_api::Permission::{self, *};

use super::reply::Problem;
use crate::{Folder, FolderError, Tokens};

/// It has the desk's routes too. Any route that is not here needs `Administer`, so a new one is closed until it is listed.
const ROUTES: &[(&str, &str, Permission)] = &[
    ("GET", "/metrics", Monitor),
    ("GET", "/v1/status", Monitor),
    ("GET", "/v1/overview", Monitor),
    ("POST", "/public/search", SearchAsThePublic),
    ("GET", "/exchange/{subject}", Export),
    ("GET", "/exchange/exported", Export),
    ("GET", "/v1/records", Read),
    ("GET", "/v1/records/{id}", Read),
    ("POST", "/v1/changes", Read),
    ("POST", "/v1/search", Read),
    ("POST", "/v1/links", Read),
    ("POST", "/v1/records/{id}/fetch", Read),
    ("GET", "/v1/marks", Read),
    ("POST", "/cautions", Read),
    ("GET", "/v1/updates/{id}/stage", Read),
    ("GET", "/v1/stranded", Read),
    ("GET", "/v1/held-back", Read),
    ("GET", "/v1/key", Write),
    ("POST", "/v1/records", Write),
    ("PATCH", "/v1/records/{id}", Write),
    ("POST", "/v1/records/{id}/release", Write),
];

pub(super) fn permission_for(method: &str, route: &str) -> Permission {
    let method = if method == "HEAD" { "GET" } else { method };
    ROUTES.iter().find(|row| (row.0, row.1) == (method, route)).map_or(Administer, |row| row.2)
}

/// The token in the value of an `Authorization` header.
///
/// ```
/// assert_eq!(floodline_node::bearer_token("bearer  abc"), Some("abc"));
/// assert_eq!(floodline_node::bearer_token("Basic abc"), None);
/// ```
pub fn bearer_token(authorization: &str) -> Option<&str> {
    let (scheme, token) = authorization.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim_start())
}

/// Why a request's token does not admit it.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Denied {
    #[error(
        "send `Authorization: Bearer TOKEN`, with a token from `floodline token create`, or the one in the file `token` \
         in the device's data folder"
    )]
    NoToken,
    #[error("that token's scope does not allow this: use one with the scope `{}`", .0.scopes().next().expect("`admin` has them all"))]
    Needs(Permission),
}

/// A device's tokens. It needs no key, so a locked device has it too.
#[derive(Clone)]
pub struct Access {
    /// The one in the file `token`.
    own: Arc<str>,
    scoped: Tokens,
}

impl Access {
    pub(crate) fn open(folder: &Folder) -> Result<Self, FolderError> {
        Ok(Self { own: folder.ensure_token()?.into(), scoped: Tokens::of(folder) })
    }

    /// The time taken says nothing of how near the candidate was.
    pub(crate) fn is_own(&self, candidate: &str) -> bool {
        blake3::hash(candidate.as_bytes()) == blake3::hash(self.own.as_bytes())
    }

    fn scope_of(&self, token: &str) -> Option<AccessScope> {
        if self.is_own(token) { Some(AccessScope::Admin) } else { self.scoped.check(token) }
    }

    /// Checks that a request has a token whose scope allows the route that it has matched.
    pub fn admit(&self, request: &Request) -> Result<(), Denied> {
        let header = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let scope = header.and_then(bearer_token).and_then(|token| self.scope_of(token)).ok_or(Denied::NoToken)?;
        let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
        let needed = permission_for(request.method().as_str(), route);
        if scope.allows(needed) { Ok(()) } else { Err(Denied::Needs(needed)) }
    }
}

/// Middleware for routes that only a token opens.
pub async fn require_token(State(access): State<Access>, request: Request, next: Next) -> Response {
    match access.admit(&request) {
        Ok(()) => next.run(request).await,
        Err(denied @ Denied::Needs(_)) => Problem::new(StatusCode::FORBIDDEN, "forbidden", denied).into_response(),
        Err(denied @ Denied::NoToken) => {
            let problem = Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", denied);
            ([(header::WWW_AUTHENTICATE, "Bearer")], problem).into_response()
        }
    }
}
