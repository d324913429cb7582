//! Lets a host spread a shelter's searches over its cores.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use floodline_api::Search;
use floodline_disk::Disk;
use floodline_names::Searcher;

use super::{Index, first_round};

/// The host gives one to the replica in its `Options`, and keeps a clone. The default does nothing.
#[derive(Clone, Default)]
pub struct SearchAhead(Option<Arc<Mutex<Searcher>>>);

impl SearchAhead {
    /// A shelter that is given this keeps its names in memory.
    pub fn enabled() -> Self {
        Self(Some(Arc::default()))
    }

    fn searcher(&self) -> Option<MutexGuard<'_, Searcher>> {
        Some(self.0.as_ref()?.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn attach(&self, disk: &dyn Disk, index: &Index) {
        if self.0.is_some() && index.is_complete() {
            let searcher = index.names.searcher(disk);
            self.searcher().into_iter().for_each(|mut slot| *slot = searcher.clone());
        }
    }

    /// All of a search but reading its hits' records, unless the index is small. The host may run it, on any thread, just
    /// before it makes the request.
    pub fn work_for(&self, search: &Search) -> Option<impl FnOnce() + Send + use<>> {
        let (searcher, query) = (self.searcher()?.clone(), first_round(search));
        searcher.is_useful().then_some(move || searcher.prepare(&query))
    }
}
