//! Puts into the access log what an answer gives away, before that answer leaves.
//!
//! No page has to ask for this. A download is known by its header, and a protected person by the warning that every page
//! gets for them from `privacy::cautions`.

use std::cell::RefCell;
use std::collections::BTreeMap;

use axum::extract::{MatchedPath, Request};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodline_api::Permission;
use floodline_node::Act;
use percent_encoding::percent_decode_str;

use crate::entry::EntryId;
use crate::people::Graph;
use crate::privacy::{Caution, cautions};
use crate::problem::Problem;
use crate::visit::Visit;

tokio::task_local! {
    static SHOWN: RefCell<BTreeMap<EntryId, Caution>>;
}

/// Notes that the answer to this task's request shows these entries.
pub fn shown(cautions: BTreeMap<EntryId, Caution>) -> BTreeMap<EntryId, Caution> {
    let _ = SHOWN.try_with(|shown| shown.borrow_mut().extend(cautions.clone()));
    cautions
}

/// The entry whose history, photo or form is asked for. Those pages have no warning.
fn entry_of_a_subpage(request: &Request) -> Option<EntryId> {
    let route = request.extensions().get::<MatchedPath>()?.as_str();
    let is_one = request.method() == Method::GET && route.starts_with("/records/{entry}/");
    percent_decode_str(request.uri().path().split('/').nth(2).filter(|_| is_one)?).decode_utf8_lossy().parse().ok()
}

/// Answers a request that has been admitted with this permission. What cannot be logged is not sent.
pub async fn answer(visit: &Visit, permission: Permission, request: Request, next: Next) -> Response {
    if visit.staff.is_none() {
        return next.run(request).await;
    }
    let entry = entry_of_a_subpage(&request);
    let answering = SHOWN.scope(RefCell::default(), async {
        let response = next.run(request).await;
        if let Some(entry) = entry.filter(|_| response.status().is_success())
            && cautions(&visit.device, &mut Graph::new(visit.device.now()), vec![entry.clone()]).await.is_err()
        {
            shown([(entry, Caution::CannotTell)].into());
        }
        (response, SHOWN.with(RefCell::take))
    });
    let (response, shown) = answering.await;
    if !response.status().is_success() {
        return response;
    }
    let (path, mut acts) = (visit.uri.path(), Vec::new());
    if response.headers().contains_key(header::CONTENT_DISPOSITION) && permission != Permission::Browse {
        acts.push((Act::Exported, path.into()));
    } else if path.ends_with("/print") {
        acts.push((Act::Printed, path.into()));
    }
    // A volunteer's pages have had these people taken out.
    for (entry, caution) in shown.into_iter().filter(|_| visit.may(Permission::Read)) {
        acts.push((
            if caution == Caution::CannotTell { Act::SawUnscreened } else { Act::SawProtected },
            entry.to_string(),
        ));
    }
    match visit.desk.handle.log_acts(&visit.actor(), acts).await {
        Ok(()) => response,
        Err(cause) => Problem::from(cause).into_response(),
    }
}
