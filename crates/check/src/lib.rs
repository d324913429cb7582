//! Records what clients sent and got back, and what was on each disk, and judges that against the promises.
//!
//! It is written from the promises and the client API. It uses none of a device's merging or bookkeeping,
//! and takes no device's word for what it holds. It borrows only the decoder of disk rows.

pub mod history;
mod judging;
mod parts;
mod recording;
mod verdict;

pub use history::{Device, Fate, History, HistoryError};
pub use judging::{MAX_STEP, judge};
pub use recording::Recorder;
pub use recording::reduce;
pub use verdict::{Clause, Tally, Verdict};
