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

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[test]
    fn the_sockets_thread_goes_on_while_a_page_holds_its_own() {
        let pages = runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let (barrier, sockets) = (Arc::new(Barrier::new(2)), runtime::Builder::new_current_thread().build().unwrap());
        let held = barrier.clone();
        let page = move || async move { _ = held.wait() };
        let router = on_own_threads(pages.handle(), || Router::new().route("/", axum::routing::get(page)));
        sockets.block_on(async {
            let answer = tokio::spawn(TowerToHyperService::new(router).call(Request::<axum::body::Body>::default()));
            tokio::task::yield_now().await;
            barrier.wait();
            assert_eq!(answer.await.unwrap().unwrap().status(), StatusCode::OK);
        });
    }
}
