//! The HTTP/JSON API.

mod access;
mod connections;
mod description;
mod freight;
mod keys;
mod locked;
mod metrics;
mod page_threads;
mod permissions;
mod photos;
mod reply;
mod request;
mod roll;
mod routes;

use std::net::{IpAddr, SocketAddr};

use axum::extract::{DefaultBodyLimit, Request};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use tokio::net::TcpListener;

pub use self::access::{Access, Bearer, Denied, authorise, bearer_token, require_token};
pub use self::connections::serve_connections;
pub use self::description::openapi;
pub use self::locked::wait_for_key;
pub use self::page_threads::on_own_threads;
pub use self::permissions::permission_for;
use self::reply::Problem;
use crate::{Config, Handle, StartError};

/// Room for the largest write even if every character of it is escaped.
const MAX_BODY_BYTES: usize = 8 * floodline_record::MAX_WRITE_BYTES;
/// The most connections from all other computers together.
const MAX_REMOTE: usize = 256;

fn bind(config: &Config) -> Result<(SocketAddr, std::net::TcpListener), StartError> {
    let bind = || {
        let listener = std::net::TcpListener::bind(config.api)?;
        listener.set_nonblocking(true)?;
        Ok((listener.local_addr()?, listener))
    };
    bind().map_err(StartError::listening(config.api, "api"))
}

fn guarded<S: Clone + Send + Sync + 'static>(api: Router<S>, config: &Config, access: Access) -> Router<S> {
    match config.require_token {
        true => api.route_layer(from_fn_with_state(access, require_token)),
        false => api.route_layer(axum::middleware::from_fn(refuse_browsers)),
    }
}

/// `listener` is the one at which the device has waited for its key, if it had to.
pub fn serve(
    config: &Config,
    listener: Option<std::net::TcpListener>,
    handle: Handle,
    [pages, locked_pages]: [Router; 2],
) -> Result<SocketAddr, StartError> {
    let listener = listener.map_or_else(|| bind(config).map(|(_, listener)| listener), Ok)?;
    let adopted = listener.local_addr().and_then(|address| Ok((address, TcpListener::from_std(listener)?)));
    let (address, listener) = adopted.map_err(StartError::listening(config.api, "api"))?;

    let api = Router::new().nest("/v1", routes::v1()).route("/metrics", get(metrics::metrics));
    let api = api.route_layer(from_fn_with_state(handle.clone(), access::log_use));
    let api = guarded(api, config, handle.access.clone());
    let api = api.route("/openapi.json", get(async || Json(openapi()))).layer(DefaultBodyLimit::max(MAX_BODY_BYTES));
    let gate = locked::Gate { keyring: handle.keyring.clone(), pages: locked_pages };
    let router = api.with_state(handle.clone()).merge(pages).layer(from_fn_with_state(gate, locked::unless_revoked));
    handle.spawn_vital(accept(listener, router));
    Ok(address)
}

async fn accept(listener: TcpListener, router: Router) {
    serve_connections(listener, router, MAX_REMOTE, |stream| async { Ok(stream) }).await;
}

/// With no token to stop it, any web page that is open on this computer could call the API.
async fn refuse_browsers(request: Request, next: Next) -> Response {
    let agent = request.headers().get(header::USER_AGENT);
    // A page can change its user agent, and can point its own name at this computer, but cannot change that name.
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok()?.parse::<Authority>().ok());
    let is_an_address = |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    if request.headers().contains_key(header::ORIGIN)
        || host.is_some_and(|host| !is_an_address(host.host()))
        || agent.is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/"))
    {
        let advice =
            "a browser, or a client that uses a host name, needs a token: set `require_token = true` in floodline.toml";
        return Problem::new(StatusCode::FORBIDDEN, "unauthorized", advice).into_response();
    }
    next.run(request).await
}
