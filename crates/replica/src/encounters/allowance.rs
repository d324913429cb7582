//! A token bucket that keeps reports under 1% of the bytes that cross contacts.

/// A device may send one byte of reports for this many that it has received. That is 0.8%, to leave room for framing.
const RECEIVED_PER_BYTE: u64 = 125;
/// A contact that brings under 5 KB earns this much all the same, so that the overview still fills where little is written.
const LEAST_BYTES_A_CONTACT: u64 = 40;
/// Enough for a first contact.
const FIRST_BYTES: i64 = 512;
/// A busy week's savings must not crowd one short pass.
const MOST_BYTES: i64 = 4096;

pub(super) struct Allowance {
    /// It is negative after a list of wants that was longer than what was left.
    bytes: i64,
    received: u64,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { bytes: FIRST_BYTES, received: 0 }
    }
}

impl Allowance {
    /// A contact begins. `received` is all that has come over contacts since this start.
    pub fn top_up(&mut self, received: u64) {
        let earned = (received.saturating_sub(self.received) / RECEIVED_PER_BYTE).max(LEAST_BYTES_A_CONTACT);
        *self = Self { bytes: self.bytes.saturating_add_unsigned(earned).min(MOST_BYTES), received };
    }

    /// A device that spent all it had on lists of versions would never send a report, so it saves up for both.
    pub fn can_open_with(&self, list_bytes: usize) -> bool {
        self.bytes >= (3 * list_bytes as i64).min(MOST_BYTES)
    }

    pub fn left(&self) -> usize {
        self.bytes.max(0) as usize
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as i64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_with_too_much_to_say_sends_under_one_percent_and_most_of_that_is_reports() {
        let (mut allowance, mut lists, mut reports) = (Allowance::default(), 0, 0);
        for pass in 1..=100 {
            allowance.top_up(pass * 50_000);
            if allowance.can_open_with(700) {
                (lists, reports) = (lists + 700, reports + allowance.left() - 700);
                allowance.spend(allowance.left());
            }
        }
        assert!((35_000..50_000).contains(&(lists + reports)) && reports >= 2 * lists, "{lists} + {reports}");
    }
}
