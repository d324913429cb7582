//! The bodies that a store has gained since its one reader last looked.

use floodline_record::UpdateId;

/// A reader that is further behind than this looks for every body again.
const MAX_LISTED: usize = 1 << 12;

#[derive(Default)]
pub struct Arrivals(Option<Vec<UpdateId>>);

impl Arrivals {
    pub fn note(&mut self, id: UpdateId) {
        self.0.take_if(|listed| listed.len() == MAX_LISTED);
        self.0.iter_mut().for_each(|listed| listed.push(id));
    }

    /// Nothing if any body may have come, as at the first call.
    pub fn take(&mut self) -> Option<Vec<UpdateId>> {
        self.0.replace(Vec::new())
    }
}
