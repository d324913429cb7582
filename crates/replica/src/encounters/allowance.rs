//! A token bucket that keeps reports, without their free signatures, under 1% of the bytes that cross contacts.

/// A device may send one byte of reports for this many that it has received. That is 0.8%, to leave room for framing.
const RECEIVED_PER_BYTE: u64 = 125;
/// A contact that brings under 5 KB earns this much all the same, so that the overview still fills where little is written.
const LEAST_BYTES_A_CONTACT: u64 = 40;
/// Enough for a first contact.
const FIRST_BYTES: i64 = 512;
/// A busy week's savings must not crowd one short pass.
const MOST_BYTES: i64 = 4096;
/// A signature is eight times the size of most reports. A few are free after any contact that brought news, or one for this
/// many bytes of it. Beyond those a contact has only one, which is paid for like a report.
const SIGNATURES_AFTER_NEWS: u64 = 8;
const RECEIVED_PER_SIGNATURE: u64 = 2 << 10;
/// For the first contacts after a start.
const FIRST_SIGNATURES: u64 = 32;
const SIGNATURE_BYTES: usize = 64;

pub(super) struct Allowance {
    /// It is negative after a list of wants that was longer than what was left.
    bytes: i64,
    received: u64,
    /// The free signatures that are left of the first ones, and of those that the last contact earned.
    signatures: [u64; 2],
    /// This contact has yet to carry a signature that was paid for.
    may_pay: bool,
    news: u64,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { bytes: FIRST_BYTES, received: 0, signatures: [FIRST_SIGNATURES, 0], may_pay: true, news: 0 }
    }
}

impl Allowance {
    /// A contact begins. `received` is all that has come over contacts since this start.
    pub fn top_up(&mut self, received: u64) {
        let earned = (received.saturating_sub(self.received) / RECEIVED_PER_BYTE).max(LEAST_BYTES_A_CONTACT);
        *self = Self { bytes: self.bytes.saturating_add_unsigned(earned).min(MOST_BYTES), received, ..*self };
    }

    /// A contact begins. `news` is the bytes of summaries, bodies and receipts that have come since this start.
    pub fn top_up_signatures(&mut self, news: u64) {
        let latest = news.saturating_sub(std::mem::replace(&mut self.news, news));
        self.signatures[1] = if latest == 0 { 0 } else { SIGNATURES_AFTER_NEWS.max(latest / RECEIVED_PER_SIGNATURE) };
        self.may_pay = true;
    }

    /// A device that spent all it had on lists of versions would never send a report, so it saves up for both.
    pub fn can_open_with(&self, list_bytes: usize) -> bool {
        self.bytes >= (3 * list_bytes as i64).min(MOST_BYTES)
    }

    pub fn left(&self) -> usize {
        self.bytes.max(0) as usize
    }

    /// Pays for a signed report of that size, if it can.
    pub fn affords_signed(&mut self, bytes: usize) -> bool {
        let (left, free) = (self.left(), self.signatures.iter_mut().find(|free| **free > 0));
        let price = if free.is_some() { bytes - SIGNATURE_BYTES } else { bytes };
        let is_affordable = price <= left && (free.is_some() || self.may_pay);
        if is_affordable {
            match free {
                Some(free) => *free -= 1,
                None => self.may_pay = false,
            }
            self.spend(price);
        }
        is_affordable
    }

    /// Whether it has no free signature left, as when the last contact brought nothing new.
    pub fn is_sparing(&self) -> bool {
        self.signatures == [0, 0]
    }

    pub fn note_peers_signature(&mut self) {
        self.may_pay = false;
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
