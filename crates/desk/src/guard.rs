//! What every request passes through: who is asking, and whether it was really they who asked.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::extract::{ConnectInfo, Request, State};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use floodline_api::{AccessScope, Permission, SESSION_HEADER, Session};
use floodline_node::{Bearer, Denied, authorise};

use crate::address::escaped;
use crate::browsers::Channel;
use crate::browsers::listener::OverTls;
use crate::problem::{Outcome, Problem};
use crate::staff::{self, Member};
use crate::state::Desk;
use crate::visit::{KEY_PREFIX, LOCKED, PAIRED, SEEN, Visit};

/// No script or style but our own files, and no framing: even markup that slipped through could do nothing.
pub const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

/// Gives `Visit::rank`, so that an open page can hide itself from a reader who has less right than it was drawn for.
const RANK_HEADER: &str = "floodline-rank";

impl Visit {
    async fn identify_browser(&mut self, method: &Method, headers: &HeaderMap) -> Outcome<()> {
        // No GET changes anything.
        let has_own_scheme = self.channel == Channel::Plain || text(headers, header::ORIGIN).starts_with("https://");
        if !(matches!(*method, Method::GET | Method::HEAD) || (has_own_scheme && is_from_own_page(headers))) {
            return Err(Problem::new(StatusCode::FORBIDDEN, say!("problem.other_site")));
        }
        // Anybody on the camp's Wi-Fi could copy a cookie that crossed it by plain HTTP.
        self.token = self.cookie(headers, "staff").filter(|_| self.may_sign_in());
        self.staff = match &self.token {
            _ if self.cookie(headers, LOCKED).is_some() => None,
            Some(token) => staff::signed_in_as(&self.device, token, self.channel.browser()).await?,
            None => {
                self.is_demonstration().then(|| Member { name: say!("staff.demonstration"), role: AccessScope::Admin })
            }
        };
        Ok(())
    }

    /// Finds out who is asking, and whether the table of permissions admits them. The error is the whole answer.
    async fn admit(&mut self, request: &mut Request) -> Result<Permission, Response> {
        if self.channel != Channel::Plain {
            let secret = self.cookie(request.headers(), PAIRED);
            self.channel = Channel::of(&self.device, secret).await.map_err(IntoResponse::into_response)?;
        }
        if self.channel == Channel::Unpaired && self.uri.path() != "/pair" {
            // A redirect after a form tells the page's script that the form was saved.
            let is_a_write =
                request.method() == Method::POST && !["/", "/sign-in", "/sign-out"].contains(&self.uri.path());
            return Err(match is_a_write {
                true => Problem::new(StatusCode::UNAUTHORIZED, say!("problem.unpaired")).into_response(),
                false => Redirect::to("/pair").into_response(),
            });
        }
        if has_bearer(request.headers()) {
            let (Bearer { scope, name }, permission) =
                self.desk.handle.access().admit(request).map_err(refuse_token)?;
            let name = name.map_or_else(|| say!("staff.command_line"), |name| say!("staff.token", name = name));
            self.staff = Some(Member { name, role: scope });
            return Ok(permission);
        }
        let (method, headers) = (request.method().clone(), request.headers().clone());
        self.identify_browser(&method, &headers).await.map_err(IntoResponse::into_response)?;
        authorise(self.staff.as_ref().map(|staff| staff.role), request).map_err(|denied| match denied {
            Denied::NoToken if method == Method::GET => {
                Redirect::to(&format!("/sign-in?next={}", escaped(&self.uri.to_string()))).into_response()
            }
            Denied::NoToken => Problem::new(StatusCode::UNAUTHORIZED, say!("problem.signed_out")).into_response(),
            Denied::Needs(Permission::Administer) => {
                Problem::new(StatusCode::FORBIDDEN, say!("problem.needs_an_administrator")).into_response()
            }
            Denied::Needs(_) => Problem::new(StatusCode::FORBIDDEN, say!("problem.needs_a_caseworker")).into_response(),
            Denied::Unlisted(status) => Problem { status, ..Problem::no_such_page() }.into_response(),
        })
    }
}

fn has_bearer(headers: &HeaderMap) -> bool {
    floodline_node::bearer_token(text(headers, header::AUTHORIZATION)).is_some()
}

fn refuse_token(denied: Denied) -> Response {
    let problem = match denied {
        Denied::NoToken => Problem::new(StatusCode::UNAUTHORIZED, say!("problem.wrong_token")),
        Denied::Needs(_) => Problem::new(StatusCode::FORBIDDEN, denied.to_string()),
        Denied::Unlisted(status) => Problem { status, ..Problem::no_such_page() },
    };
    problem.into_response()
}

fn text(headers: &HeaderMap, name: header::HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// Browsers name the origin of every POST, and no page can forge it.
pub fn is_from_own_page(headers: &HeaderMap) -> bool {
    text(headers, header::ORIGIN).split_once("://").map(|origin| origin.1) == Some(text(headers, header::HOST))
}

/// Another site can point its own name at this computer, so the name that was used counts as well as the address.
pub fn is_local(address: IpAddr, headers: &HeaderMap) -> bool {
    let host = text(headers, header::HOST).parse::<axum::http::uri::Authority>();
    let is_loopback = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    };
    address.is_loopback() && host.is_ok_and(|host| is_loopback(host.host()))
}

/// An address, or a name that only a local network can give out. A web site can point any other name at this
/// device, and its scripts could then read the kiosk's answers.
fn is_own_name(host: &str) -> bool {
    let Ok(host) = host.parse::<axum::http::uri::Authority>() else { return false };
    let host = host.host().to_lowercase();
    host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || !host.contains('.')
        || [".local", ".localhost", ".lan", ".internal", ".home.arpa"].iter().any(|suffix| host.ends_with(suffix))
}

/// The pages that lead to a write, or that confirm one, go first as writes do.
fn can_wait(request: &Request) -> bool {
    let confirms_a_write =
        request.uri().query().is_some_and(|query| query.split('&').any(|it| it.starts_with("sent=")));
    let is_a_form = ["/report", "/sighting", "/sign-in", "/pair"].contains(&request.uri().path());
    request.method() == Method::GET && !is_a_form && !confirms_a_write
}

/// The refusal is plain text, since a page's frame would take a turn of its own.
pub async fn wait_in_turn(State(desk): State<Arc<Desk>>, request: Request, next: Next) -> Response {
    if !can_wait(&request) {
        return next.run(request).await;
    }
    desk.handle.in_turn(next.run(request)).await.unwrap_or_else(|_| {
        let headers = [(header::RETRY_AFTER, "1"), (header::CACHE_CONTROL, "no-store")];
        (StatusCode::SERVICE_UNAVAILABLE, headers, say!("problem.busy")).into_response()
    })
}

pub async fn admit(
    State(desk): State<Arc<Desk>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    mut request: Request,
    next: Next,
) -> Response {
    let (headers, address) = (request.headers().clone(), peer.ip().to_canonical());
    let device = desk.device.new_session();
    let channel = if request.extensions().get::<OverTls>().is_some() { Channel::Unpaired } else { Channel::Plain };
    let (is_local, uri) = (channel == Channel::Plain && is_local(address, &headers), request.uri().clone());
    let has_own_name = is_own_name(text(&headers, header::HOST));
    let mut visit = Visit { desk, device, staff: None, token: None, address, channel, is_local, has_own_name, uri };
    // The command line sends its session as it does to the API, and a browser in a cookie.
    let sent = headers.get(SESSION_HEADER).and_then(|session| session.to_str().ok()).filter(|it| !it.is_empty());
    let known = sent.map(String::from).or_else(|| visit.cookie(&headers, SEEN)).map(Session);
    visit.device.session().clone_from(&known);

    let mut response = match visit.admit(&mut request).await {
        Ok(permission) => {
            visit.device.author = visit.staff.as_ref().map(|staff| staff.name.clone());
            request.extensions_mut().insert(visit.clone());
            // The prefix says how many writes there have been, which is not for the public.
            let prefix = if visit.staff.is_some() { visit.desk.handle.key_prefix().await.ok() } else { None };
            KEY_PREFIX.scope(prefix, crate::witness::answer(&visit, permission, request, next)).await
        }
        Err(refusal) => refusal,
    };
    // A page for staff has more in its frame than a token's scope may allow.
    if let Some(problem) = response.extensions_mut().remove::<Problem>()
        && !has_bearer(&headers)
        && text(&headers, header::ACCEPT).contains("text/html")
    {
        response = visit.problem_page(problem).await;
    }
    if visit.staff.is_some() {
        response.headers_mut().insert(RANK_HEADER, visit.rank().into());
    }
    let latest = visit.device.session().clone();
    // A token changes with what a search has looked at, so it would tell the public that a withheld name is known.
    if latest != known && visit.staff.is_some() {
        visit.set_cookie(&mut response, SEEN, &latest.unwrap_or_default().0);
    }
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "same-origin"),
        // Or else the Back button would show a kiosk's next visitor what the staff had been reading.
        (header::CACHE_CONTROL, "no-store"),
    ] {
        // The visitors' page, which has nothing from any record, sets a policy and a lifetime of its own.
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}
