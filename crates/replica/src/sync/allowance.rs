//! What a metered link may still spend on texts that nobody is waiting for.
//!
//! One offer can agree on megabytes, so a load is charged when it is offered or wanted, and not as its bytes cross.

/// The default has no limit.
#[derive(Default)]
pub(crate) struct Allowance {
    left: Option<u64>,
    /// The size of the smallest load that did not fit, in either direction.
    least_refused: Option<u64>,
}

impl Allowance {
    /// Sets what is left after the loads that have been agreed. Returns whether one that was refused would now fit.
    pub fn set(&mut self, left: u64) -> bool {
        self.left = Some(left);
        self.least_refused.take_if(|bytes| *bytes <= left).is_some()
    }

    /// Whether a load of that size fits. One that does not counts as refused.
    pub fn admits(&mut self, bytes: u32) -> bool {
        let bytes = u64::from(bytes);
        let fits = self.left.is_none_or(|left| bytes <= left);
        if !fits {
            self.least_refused = Some(self.least_refused.map_or(bytes, |least| least.min(bytes)));
        }
        fits
    }

    /// Charges a load of that size, if it fits.
    pub fn take(&mut self, bytes: u32) -> bool {
        let fits = self.admits(bytes);
        if let Some(left) = self.left.as_mut().filter(|_| fits) {
            *left -= u64::from(bytes);
        }
        fits
    }
}
