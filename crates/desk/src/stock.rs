//! What a supply record says about its stock.

use floodline_api::{RecordView, UpdateId};
use floodline_names::fold;
use floodline_sheets::comparable;
use serde_json::{Value, json};

use crate::fields::{is_disputed, writers_of};

pub const QUANTITY: &str = "quantity";
/// A recount at the desk gives this field a new value, and an amount at the desk writes again the value that it finds. So
/// the field has two values if an amount and a recount were made without knowing of each other. Every release takes a
/// field under `history/` for bookkeeping, and not for a correction that sets one copy of a stock apart from its twins.
pub const RECOUNT: &str = "history/recount";

/// The value of `RECOUNT` for a new count. `form` tells it from other recounts.
pub fn recount_note(count: &Value, form: &str) -> Value {
    json!([count, form])
}

/// The value of `RECOUNT` to write with an amount, and the updates that it replaces. It settles no dispute.
pub fn amount_note(supply: &RecordView) -> (Value, Vec<UpdateId>) {
    let note = supply.values(RECOUNT).next().map_or(json!([]), |note| note.value.clone());
    (note.clone(), writers_of(supply, RECOUNT, &note))
}

/// Whether an amount has been applied to a recount though the goods may have moved before they were counted.
pub fn may_count_an_amount_twice(supply: &RecordView) -> bool {
    let counts = || supply.values(QUANTITY).filter(|count| count.counted.is_some());
    supply.values(RECOUNT).any(|note| {
        counts().filter(|count| note.value[0].as_i64() == count.counted).any(|count| {
            // Another client's amount leaves no note, and then only the clocks can show that it is the earlier.
            is_disputed(supply, RECOUNT) || (note.by == count.by && supply.age.at <= count.at)
        })
    })
}

/// The lowest of a supply's counts, which differ only in a dispute. A client may have written one as text.
pub fn in_stock(supply: &RecordView) -> Option<i64> {
    supply
        .values(QUANTITY)
        .filter_map(|count| count.value.as_i64().or_else(|| count.value.as_str()?.trim().parse().ok()))
        .min()
}

/// An item's name without differences of case, accents, spacing or an English plural. Different items can share
/// one, so it is only a reason to ask whether two are the same.
pub fn item_key(item: &str) -> String {
    fold(item).split(' ').map(|word| word.trim_end_matches('s').trim_end_matches('e')).collect::<Vec<_>>().join(" ")
}

/// What names must share to be added up. Only case, spacing and the "s" of a plural may differ, since any other letter,
/// accent or sign can make another item, as in O+ and O-.
pub fn total_key(name: &str) -> String {
    let is_a_noun = |stem: &&str| stem.len() > 1 && !stem.ends_with('s') && stem.ends_with(char::is_alphabetic);
    let takes_es = |stem: &&str| ["x", "ch", "sh"].iter().any(|end| stem.ends_with(end));
    let name = comparable(name);
    // A hyphen inside a word is spacing, and one at either end is a sign.
    let words = name.split(' ').flat_map(|word| word.split(move |it| it == '-' && word.trim_matches('-') == word));
    let stems = words.map(|word| {
        word.strip_suffix("es")
            .filter(takes_es)
            .or(word.strip_suffix('e').filter(takes_es))
            .or(word.strip_suffix('s').filter(is_a_noun))
            .unwrap_or(word)
    });
    stems.collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn different_items_never_share_a_total() {
        for [a, b] in [
            ["Blood O+", "Blood O-"],
            ["Cans", "Canes"],
            ["Tape", "Taps"],
            ["Dầu", "Đậu"],
            ["糖", "汤"],
            ["Glass", "Glasses"],
            ["Gloves XS", "Gloves X"],
            ["Saline 0.9%", "Saline 0 9"],
        ] {
            assert_ne!(total_key(a), total_key(b));
        }
        for [a, b] in [
            ["Wool  Blankets", "wool blanket"],
            ["box", "boxes"],
            ["axe", "axes"],
            ["kg", "kgs"],
            ["T-shirt", "T shirts"],
        ] {
            assert_eq!(total_key(a), total_key(b));
        }
    }
}
