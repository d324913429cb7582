//! The site on which relatives outside search. `floodline web` serves it, in a process that has no data folder.
//!
//! It holds no record and screens nothing: it passes a typed name to a shelter, and shows what that tells the public.

mod callers;
mod page;

use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::FormRejection;
use axum::extract::{ConnectInfo, DefaultBodyLimit, Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, Uri, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Form, Router};
use ipnet::IpNet;
use tokio::sync::Semaphore;

use self::page::Shown;
use super::form::Typed;
use crate::outside::{MAX_NAME_CHARS, PublicAnswer, PublicQuery};
use crate::ration::Ration;

/// How many callers are counted apart in one minute. Any more share one ration.
const MAX_CALLERS: usize = 1 << 18;
/// How many searches may be at the shelter at once, and how long another waits for its turn and its answer.
const MAX_ASKED: usize = 64;
const PATIENCE: Duration = Duration::from_secs(8);

/// It blocks, and gives nothing if the shelter does not answer.
pub type AskTheShelter = Box<dyn Fn(&PublicQuery) -> Option<PublicAnswer> + Send + Sync>;

/// A site's name, read in the same way from its setting and from each request. A port is dropped, since a proxy may change it.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteName(String);

impl SiteName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for SiteName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let authority = text.parse::<Authority>().ok().filter(|_| !text.contains('@'));
        let name = authority.map(|it| it.host().trim_end_matches('.').to_ascii_lowercase()).filter(|it| !it.is_empty());
        name.map(Self).ok_or("give only the name, in ASCII, such as find.example.org")
    }
}

pub struct WebSite {
    /// With one, a request for any other name is refused.
    pub host: Option<SiteName>,
    pub proxies: Vec<IpNet>,
    /// Otherwise only the proxies are served, since names would cross the internet in clear.
    pub has_tls: bool,
    pub searches_per_minute: u32,
    pub ask: AskTheShelter,
}

struct Serving {
    site: WebSite,
    ration: Ration,
    turns: Arc<Semaphore>,
}

impl WebSite {
    pub fn router(self) -> Router {
        let ration = Ration::per_minute(self.searches_per_minute).for_up_to(MAX_CALLERS);
        let serving = Arc::new(Serving { site: self, ration, turns: Arc::new(Semaphore::new(MAX_ASKED)) });
        Router::new()
            .route("/", get(blank).post(search))
            .layer(DefaultBodyLimit::max(4 << 10))
            .layer(from_fn_with_state(serving.clone(), admit))
            .with_state(serving)
    }
}

async fn admit(
    State(serving): State<Arc<Serving>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    let WebSite { host, proxies, has_tls, .. } = &serving.site;
    let asked = request.headers().get(header::HOST).and_then(|host| host.to_str().ok()?.parse::<SiteName>().ok());
    let mut response = if !has_tls && !callers::is_proxy(peer.ip(), proxies) {
        (StatusCode::FORBIDDEN, "This site is served only through its proxy.").into_response()
    } else if host.is_some() && asked != *host {
        (StatusCode::MISDIRECTED_REQUEST, "This site has another name.").into_response()
    } else {
        next.run(request).await
    };
    let headers = [
        ("content-security-policy", page::POLICY.as_str()),
        ("x-content-type-options", "nosniff"),
        ("referrer-policy", "no-referrer"),
        // A mark of "do not disclose" must hold from the next search on.
        ("cache-control", "no-store"),
    ];
    for (name, value) in headers.into_iter().chain(has_tls.then_some(("strict-transport-security", "max-age=31536000")))
    {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

fn show(uri: &Uri, headers: &HeaderMap, name: &str, shown: Shown) -> Response {
    let query: Typed = Query::try_from_uri(uri).map(|query| query.0).unwrap_or_default();
    let accepted = headers.get(header::ACCEPT_LANGUAGE).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let status = match shown {
        Shown::Nothing | Shown::Answer(_) => StatusCode::OK,
        Shown::NotAName => StatusCode::BAD_REQUEST,
        Shown::TooMany => StatusCode::TOO_MANY_REQUESTS,
        Shown::Closed => StatusCode::SERVICE_UNAVAILABLE,
    };
    let retry = matches!(shown, Shown::TooMany | Shown::Closed).then_some([(header::RETRY_AFTER, "60")]);
    (status, retry, page::render(page::language(query.get("language"), accepted), name, &shown)).into_response()
}

/// A name in the address is ignored, so no link, log or search engine can hold a search.
async fn blank(uri: Uri, headers: HeaderMap) -> Response {
    show(&uri, &headers, "", Shown::Nothing)
}

async fn search(
    State(serving): State<Arc<Serving>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    uri: Uri,
    headers: HeaderMap,
    form: Result<Form<Typed>, FormRejection>,
) -> Response {
    let typed = form.map(|form| form.0).unwrap_or_default();
    let name = typed.get("name");
    let shown = if !(1..=MAX_NAME_CHARS).contains(&name.chars().count()) {
        Shown::NotAName
    } else if serving.ration.take(callers::caller(peer.ip(), &headers, &serving.site.proxies)).is_err() {
        Shown::TooMany
    } else {
        let answer = tokio::time::timeout(PATIENCE, ask(serving, PublicQuery { name: name.into() })).await;
        answer.ok().flatten().map_or(Shown::Closed, Shown::Answer)
    };
    show(&uri, &headers, name, shown)
}

async fn ask(serving: Arc<Serving>, query: PublicQuery) -> Option<PublicAnswer> {
    let turn = serving.turns.clone().acquire_owned().await.ok()?;
    // The thread keeps the turn, even if the caller has stopped waiting.
    tokio::task::spawn_blocking(move || ((serving.site.ask)(&query), turn).0).await.ok()?
}
