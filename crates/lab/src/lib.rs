//! The lab plays a [`Scenario`] on a fleet of devices, and measures what happens.
//!
//! One engine, the [`Valley`], decides who is in range, carries every byte, plays what people do and
//! strikes with faults. Its devices come from a [`Host`]: the [`Simulator`], or real [`Processes`].

pub mod ageing;
pub mod demo;
pub mod device;
pub mod drill;
mod engine;
mod error;
pub mod field;
mod founding;
pub mod hostile;
pub mod intake;
mod lateness;
pub mod observer;
pub mod outcome;
mod pooling;
#[cfg(target_os = "linux")]
pub mod real_time;
mod recall;
mod report;
mod run;
pub mod scenario;
mod settings;
mod sim;
mod story;
mod time;
mod witness;

pub use device::Host;
pub use engine::{Share, Valley};
pub use error::LabError;
pub use founding::Founding;
pub use lateness::Lateness;
pub use outcome::Outcome;
pub use recall::Recall;
pub use report::Report;
pub use run::{Processes, find_program};
pub use scenario::Scenario;
pub use settings::{Progress, Settings};
pub use sim::{DigestingSimulator, Simulator};
pub use story::{Ending, Story};
pub use time::Time;
pub use witness::Witness;
