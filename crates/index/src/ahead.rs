//! Lets a host spread a shelter's searches over its cores.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_api::Search;
use floodline_names::Shortlister;

use super::{Index, first_round};

/// The host gives one to the replica in its `Options`, and keeps a clone.
#[derive(Clone, Default)]
pub struct SearchAhead(Arc<Mutex<Shortlister>>);

impl SearchAhead {
    fn shortlister(&self) -> MutexGuard<'_, Shortlister> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn attach(&self, index: &Index) {
        if index.is_complete() {
            *self.shortlister() = index.names.shortlister();
        }
    }

    /// Most of the work of a search, unless the index is small. If the host runs it, on any thread, just before it makes
    /// the request, the replica has only to read the results.
    pub fn work_for(&self, search: &Search) -> Option<impl FnOnce() + Send + use<>> {
        let (shortlister, name, asked) = (self.shortlister().clone(), search.name.clone(), first_round(search));
        shortlister.is_useful().then_some(move || shortlister.prepare(&name, asked))
    }
}
