//! The logistic function and its inverse in integers, so that every processor gets the same probabilities.
//!
//! A chance is a probability in units of 2^-16. Log odds are natural logarithms in units of 1/256.

/// Log odds are clamped to this, which is a probability of about 1 in 8,000.
const MAX_LOG_ODDS: usize = 2303;
/// e^(-1/256), in units of 2^-32.
const DECAY: u64 = 4_278_222_805;

static CHANCES: [u16; MAX_LOG_ODDS + 1] = {
    let (mut table, mut power, mut at) = ([0; MAX_LOG_ODDS + 1], 1 << 32, 0);
    while at <= MAX_LOG_ODDS {
        table[at] = ((1 << 48) / ((1 << 32) + power)) as u16;
        power = (power * DECAY) >> 32;
        at += 1;
    }
    table
};

/// By the top 12 bits of the chance.
static LOG_ODDS: [i16; 4096] = {
    let (mut table, mut odds, mut at) = ([0; 4096], 0, 2048);
    while at < 4096 {
        while odds < MAX_LOG_ODDS && (CHANCES[odds] as usize) < 16 * at + 8 {
            odds += 1;
        }
        table[at] = odds as i16;
        table[4095 - at] = -(odds as i16);
        at += 1;
    }
    table
};

#[inline]
pub(super) fn chance(log_odds: i32) -> u16 {
    let likelier = CHANCES[(log_odds.unsigned_abs() as usize).min(MAX_LOG_ODDS)];
    std::hint::select_unpredictable(log_odds < 0, likelier.wrapping_neg(), likelier)
}

#[inline]
pub(super) fn log_odds(chance: u16) -> i32 {
    LOG_ODDS[usize::from(chance >> 4)].into()
}

/// How far a prediction fell short of the bit, in units of 2^-16.
#[inline]
pub(super) fn error(chance: u16, bit: bool) -> i32 {
    (i32::from(bit) << 16) - i32::from(chance)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tables_follow_the_real_functions() {
        for odds in -1000..=1000 {
            let exact = 65536.0 / (1.0 + (-f64::from(odds) / 256.0).exp());
            assert!((f64::from(chance(odds)) - exact).abs() < 1.5, "{odds}");
            assert!((log_odds(chance(odds)) - odds).abs() <= 3, "{odds}");
        }
    }
}
