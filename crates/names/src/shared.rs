//! Searching on other threads than that of the index's owner, who alone has the disk.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard, Weak};

use crate::Mention;
use crate::pages::saved_form;
use crate::ranking::{Query, Ranking};
use crate::shortlist::InvertedIndex;

/// Posting waits for every search in progress, so a searcher posts only once this many mentions are waiting.
const MAX_UNPOSTED: usize = 32;
/// A ranking that was made ahead serves until this many mentions have been added, which the owner then looks through.
const MAX_LATER_MENTIONS: u32 = 512;
/// Enough for the searches that can be waiting for the owner. Each takes some tens of kilobytes.
const MAX_PREPARED: usize = 64;
/// A search of fewer mentions costs the owner about a millisecond.
const FEWEST_WORTH_A_THREAD: usize = 4096;
const UNPOISONED: &str = "no thread panics while it changes the name index";

pub(crate) struct Shared {
    inverted: RwLock<InvertedIndex>,
    /// Those that were added while other threads were searching, so that adding never waits for them.
    unposted: Mutex<Vec<Mention>>,
    /// The latest first.
    prepared: Mutex<VecDeque<Arc<Ranking>>>,
}

impl Shared {
    pub fn new(inverted: InvertedIndex) -> Arc<Self> {
        Arc::new(Self { inverted: RwLock::new(inverted), unposted: Mutex::default(), prepared: Mutex::default() })
    }

    pub fn add(&self, mention: &Mention) {
        match self.try_write() {
            Some(mut inverted) => inverted.post(saved_form(mention)),
            None => self.unposted().push(mention.clone()),
        }
    }

    /// It may lack the latest mentions.
    pub fn read(&self) -> RwLockReadGuard<'_, InvertedIndex> {
        self.inverted.read().expect(UNPOISONED)
    }

    /// It has all but at most `spared` of the mentions, and waits for other threads' searches only if it must post some.
    pub fn read_all_but(&self, spared: usize) -> RwLockReadGuard<'_, InvertedIndex> {
        let is_behind = self.unposted().len() > spared;
        if is_behind {
            drop(self.write());
        }
        self.read()
    }

    /// It has every mention.
    pub fn write(&self) -> RwLockWriteGuard<'_, InvertedIndex> {
        self.caught_up(self.inverted.write().expect(UNPOISONED))
    }

    /// As `write`, but nothing if another thread is searching.
    pub fn try_write(&self) -> Option<RwLockWriteGuard<'_, InvertedIndex>> {
        self.inverted.try_write().ok().map(|inverted| self.caught_up(inverted))
    }

    fn caught_up<'a>(&self, mut inverted: RwLockWriteGuard<'a, InvertedIndex>) -> RwLockWriteGuard<'a, InvertedIndex> {
        let unposted = std::mem::take(&mut *self.unposted());
        unposted.iter().for_each(|mention| inverted.post(saved_form(mention)));
        inverted
    }

    fn unposted(&self) -> MutexGuard<'_, Vec<Mention>> {
        self.unposted.lock().expect(UNPOISONED)
    }

    fn all_prepared(&self) -> MutexGuard<'_, VecDeque<Arc<Ranking>>> {
        self.prepared.lock().expect(UNPOISONED)
    }

    /// A ranking that was drawn from all but the last few of these mentions.
    pub fn prepared(&self, query: &Query, mentions: Range<u32>) -> Option<Arc<Ranking>> {
        let latest = self.all_prepared().iter().find(|it| it.serves(query)).cloned();
        latest.filter(|it| it.among.start == mentions.start && mentions.end - it.among.end <= MAX_LATER_MENTIONS)
    }
}

/// Lets any thread make a search that the index's owner is about to be asked for.
#[derive(Clone, Default)]
pub struct Searcher(pub(crate) Weak<Shared>);

impl Searcher {
    /// Whether the index is large enough for this to be worth another thread's time.
    pub fn is_useful(&self) -> bool {
        let is_large = |shared: Arc<Shared>| {
            shared.inverted.try_read().map_or(true, |it| it.among().len() >= FEWEST_WORTH_A_THREAD)
        };
        self.0.upgrade().is_some_and(is_large)
    }

    /// The query is that of `NameIndex::search_some`.
    pub fn prepare(&self, query: &Query) {
        let Some(shared) = self.0.upgrade() else { return };
        let inverted = shared.read_all_but(MAX_UNPOSTED);
        let Some(resident) = &inverted.resident else { return };
        if shared.prepared(query, inverted.among()).is_none_or(|it| it.among != inverted.among()) {
            let ranking = Ranking::new(&inverted, &|number, visit| resident.visit(number, visit), query);
            let mut prepared = shared.all_prepared();
            prepared.truncate(MAX_PREPARED - 1);
            prepared.push_front(Arc::new(ranking));
        }
    }
}
