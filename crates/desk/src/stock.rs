//! What a supply record says about its stock.

use floodline_api::RecordView;
use floodline_names::fold;

pub const QUANTITY: &str = "quantity";

/// The lowest of a supply's counts, which differ only in a dispute.
pub fn in_stock(supply: &RecordView) -> Option<i64> {
    supply.values(QUANTITY).filter_map(|count| count.value.as_i64()).min()
}

/// An item's name without differences of case, accents, spacing or an English plural.
pub fn item_key(item: &str) -> String {
    fold(item).split(' ').map(|word| word.trim_end_matches('s').trim_end_matches('e')).collect::<Vec<_>>().join(" ")
}
