//! Puts into the access log what an answer gives away, before that answer leaves.
//!
//! No page has to ask for this. A download is known by its header. An entry is known by [`shows`], which is called for
//! whichever entry a page names or opens, and is logged if `privacy` finds that it is protected.

use std::cell::RefCell;
use std::collections::BTreeMap;

use axum::extract::Request;
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodline_api::Permission;
use floodline_node::Act;

use crate::entry::EntryId;
use crate::people::Graph;
use crate::privacy::{Caution, cautions};
use crate::problem::Problem;
use crate::visit::Visit;

/// What is known of an entry that an answer shows.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unchecked,
    Checked(Option<Caution>),
}

tokio::task_local! {
    static SHOWN: RefCell<BTreeMap<EntryId, Standing>>;
}

/// Notes that the answer to this task's request shows something of an entry.
pub fn shows(entry: &EntryId) {
    let _ = SHOWN.try_with(|shown| _ = shown.borrow_mut().entry(entry.clone()).or_insert(Standing::Unchecked));
}

/// The same for an entry that has just been checked, so that it need not be again.
pub fn shows_checked(entry: &EntryId, caution: Option<Caution>) {
    let _ = SHOWN.try_with(|shown| shown.borrow_mut().insert(entry.clone(), Standing::Checked(caution)));
}

/// Answers a request that has been admitted with this permission. What cannot be logged is not sent.
pub async fn answer(visit: &Visit, permission: Permission, request: Request, next: Next) -> Response {
    if visit.staff.is_none() {
        return next.run(request).await;
    }
    let answering = SHOWN.scope(RefCell::default(), async {
        let response = next.run(request).await;
        // A volunteer's pages have had protected people taken out.
        if response.status().is_redirection() || !visit.may(Permission::Read) {
            return (response, BTreeMap::new());
        }
        let unchecked = SHOWN.with(|shown| {
            Vec::from_iter(shown.borrow().iter().filter(|it| *it.1 == Standing::Unchecked).map(|it| it.0.clone()))
        });
        // An entry that stays unchecked is logged as such.
        let _ = cautions(&visit.device, &mut Graph::new(visit.device.now()), unchecked).await;
        (response, SHOWN.with(RefCell::take))
    });
    let (response, shown) = answering.await;
    let (path, mut acts) = (visit.uri.path(), Vec::new());
    if response.status().is_success() {
        if response.headers().contains_key(header::CONTENT_DISPOSITION) && permission != Permission::Browse {
            acts.push((Act::Exported, path.into()));
        } else if path.ends_with("/print") {
            acts.push((Act::Printed, path.into()));
        }
    }
    for (entry, standing) in shown {
        let act = match standing {
            Standing::Checked(None) => continue,
            Standing::Checked(Some(Caution::Marked | Caution::Alike)) => Act::SawProtected,
            Standing::Checked(Some(Caution::CannotTell)) | Standing::Unchecked => Act::SawUnscreened,
        };
        acts.push((act, entry.to_string()));
    }
    match visit.desk.handle.log_acts(&visit.actor(), acts).await {
        Ok(()) => response,
        Err(cause) => Problem::from(cause).into_response(),
    }
}
