//! The check of a request's token, or of its staff's role, against the permission that its route needs.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{ConnectInfo, MatchedPath, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodline_api::{AccessScope, Permission};

use super::permissions::{has_any_method, permission_for};
use super::reply::Problem;
use crate::access_log::RecentActs;
use crate::{Act, Folder, FolderError, Handle, Tokens};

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

/// Why a request is not admitted.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum Denied {
    #[error(
        "send `Authorization: Bearer TOKEN`, with a token from `floodline token create`, or the one in the file `token` \
         in the device's data folder"
    )]
    NoToken,
    #[error("that token's scope does not allow this: use one with the scope `{}`", .0.scopes().next().expect("`admin` has them all"))]
    Needs(Permission),
    /// The table of permissions lacks the route. The status is 405 if the path has another method, and otherwise 404.
    #[error("no such route: see /openapi.json")]
    Unlisted(StatusCode),
}

/// Checks that a scope allows the route that a request has matched, and returns the permission that it needs.
/// The public have no scope.
pub fn authorise(scope: Option<AccessScope>, request: &Request) -> Result<Permission, Denied> {
    let path = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    match (permission_for(request.method().as_str(), path), scope) {
        (None, _) if has_any_method(path) => Err(Denied::Unlisted(StatusCode::METHOD_NOT_ALLOWED)),
        (None, _) => Err(Denied::Unlisted(StatusCode::NOT_FOUND)),
        (Some(Permission::Browse), None) => Ok(Permission::Browse),
        (Some(_), None) => Err(Denied::NoToken),
        (Some(needed), Some(scope)) if scope.allows(needed) => Ok(needed),
        (Some(needed), Some(_)) => Err(Denied::Needs(needed)),
    }
}

/// Whoever has sent a valid token.
#[derive(Clone, Debug)]
pub struct Bearer {
    pub scope: AccessScope,
    /// The token in the data folder has none.
    pub name: Option<String>,
}

/// A device's tokens. It needs no key, so a locked device has it too.
#[derive(Clone)]
pub struct Access {
    /// The one in the file `token`.
    own: Arc<str>,
    scoped: Tokens,
    pub(crate) recent_acts: Arc<RecentActs>,
}

impl Access {
    pub(crate) fn open(folder: &Folder) -> Result<Self, FolderError> {
        Ok(Self { own: folder.ensure_token()?.into(), scoped: Tokens::of(folder), recent_acts: Arc::default() })
    }

    /// The time taken says nothing of how near the candidate was.
    pub(crate) fn is_own(&self, candidate: &str) -> bool {
        blake3::hash(candidate.as_bytes()) == blake3::hash(self.own.as_bytes())
    }

    fn bearer_of(&self, token: &str) -> Option<Bearer> {
        match self.is_own(token) {
            true => Some(Bearer { scope: AccessScope::Admin, name: None }),
            false => self.scoped.check(token).map(|(scope, name)| Bearer { scope, name: Some(name.into()) }),
        }
    }

    /// Checks that a request has a token whose scope allows the route that it has matched.
    pub fn admit(&self, request: &Request) -> Result<(Bearer, Permission), Denied> {
        let header = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let bearer = header.and_then(bearer_token).and_then(|token| self.bearer_of(token)).ok_or(Denied::NoToken)?;
        match authorise(Some(bearer.scope), request) {
            // A token that is for one job learns nothing of which other routes exist.
            Err(Denied::Unlisted(_)) if bearer.scope != AccessScope::Admin => {
                Err(Denied::Needs(Permission::Administer))
            }
            outcome => outcome.map(|permission| (bearer, permission)),
        }
    }
}

/// Middleware for routes that only a token opens.
pub async fn require_token(State(access): State<Access>, mut request: Request, next: Next) -> Response {
    match access.admit(&request) {
        Ok(admitted) => {
            request.extensions_mut().insert(admitted);
            next.run(request).await
        }
        Err(denied @ Denied::Unlisted(status)) => Problem::new(status, "no_such_route", denied).into_response(),
        Err(denied @ Denied::Needs(_)) => Problem::new(StatusCode::FORBIDDEN, "forbidden", denied).into_response(),
        Err(denied @ Denied::NoToken) => {
            let problem = Problem::new(StatusCode::UNAUTHORIZED, "unauthorized", denied);
            ([(header::WWW_AUTHENTICATE, "Bearer")], problem).into_response()
        }
    }
}

/// Middleware for inside `require_token`. The API screens nobody, so it logs each named token's use of any route that
/// can show a record. Whoever has the folder's own token can read the folder without the API.
pub(super) async fn log_use(State(handle): State<Handle>, request: Request, next: Next) -> Response {
    let known = request.extensions();
    if let Some((Bearer { name: Some(name), .. }, permission)) = known.get::<(Bearer, Permission)>()
        && *permission != Permission::Monitor
        && let Some((ConnectInfo(peer), path)) = known.get::<ConnectInfo<SocketAddr>>().zip(known.get::<MatchedPath>())
    {
        let by = handle.actor(&format!("Token {name}"), peer.ip().to_canonical());
        let route = format!("{} {}", request.method(), path.as_str());
        match handle.log_acts(&by, vec![(Act::UsedApi, route)]).await {
            // A revoked device shows no record, and must still take the ruling that reinstates it.
            Ok(()) | Err(crate::Unavailable::Revoked) => {}
            Err(cause) => return Problem::from(cause).into_response(),
        }
    }
    next.run(request).await
}
