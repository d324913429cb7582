//! Pages are made on threads of their own, so that a slow one delays neither the links nor the API.

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use tokio::runtime;
use tokio::task::JoinSet;

/// The routes that `make` gives. They run on those threads, and so does every task that they or `make` spawn.
pub fn on_own_threads(threads: &runtime::Handle, make: impl FnOnce() -> Router) -> Router {
    let _context = threads.enter();
    make().layer(from_fn_with_state(threads.clone(), hand_over))
}

/// Dropping the set ends the work when the visitor has gone.
async fn hand_over(State(threads): State<runtime::Handle>, request: Request, next: Next) -> Response {
    let mut work = JoinSet::new();
    work.spawn_on(next.run(request), &threads);
    match work.join_next().await {
        Some(Ok(response)) => response,
        Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        _ => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}
