//! The bodies that a store has gained or lost since its one reader last looked.

use floodline_record::UpdateId;

/// A reader that is further behind than this looks for every body again.
const MAX_LISTED: usize = 1 << 12;

#[derive(Default)]
pub struct ChangedBodies(Option<Vec<UpdateId>>);

impl ChangedBodies {
    pub fn note(&mut self, id: UpdateId) {
        self.0.take_if(|listed| listed.len() == MAX_LISTED);
        if let Some(listed) = self.0.as_mut().filter(|listed| listed.last() != Some(&id)) {
            listed.push(id);
        }
    }

    /// Nothing if any body may have come or gone, as at the first call.
    pub fn take(&mut self) -> Option<Vec<UpdateId>> {
        self.0.replace(Vec::new())
    }
}
