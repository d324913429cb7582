//! What a roster's cell under "status" or "left" says of its guest.
//!
//! A cell is read only if all of it is understood, since any further word can change its meaning, as in "Deceased spouse"
//! or "Left to fetch water". An import keeps the cell as a note, which the desk reads.

use floodline_api::{EntryId, RecordView, Stamp, ValueView};
use floodline_sheets::{comparable, is_part_of_a_date};

use crate::entry::CHECKED_OUT;
use crate::fields::{distinct, text};

/// The marks in which an import keeps those two cells, each after its heading and a colon.
pub const PRESENCE_NOTES: [&str; 2] = ["notes/status", "notes/left"];

/// Lists of phrases, with bars between them.
const HERE: &str = "here|still here|present|in|checked in|active|staying|sheltered|registered|arrived|transferred in|moved in|\
    new|ok|safe|well|alive|resident|evacuee|displaced|idp|refugee|presente|activo|présent";
const GONE: &str = "checked out|returned home|returned to home|discharged to home|left for home|departed for home|\
    went home|discharged home|transferred out|moved out|moved away|moved on|\
    left|departed|discharged|transferred|moved";
const DEAD: &str = "deceased|dead|died|fallecido|fallecida";
/// What may follow one of `GONE` or `DEAD`, besides a date and a time.
const CIRCUMSTANCES: &str = "with family|with relatives|to family|to relatives|to hospital ward|to hospital|for hospital|\
    in hospital|to another shelter|to another camp|shelter|camp|recovered|early|today|yesterday|\
    last night|this morning|taken to morgue|taken to mortuary|on|at|am|pm";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Here,
    /// Here, too.
    Injured,
    Gone,
    Dead,
}

/// A cell's words, each followed by a space. A question mark counts as a letter, so "dead?" is not a known word.
fn words(cell: &str) -> String {
    let cell = comparable(cell);
    let words = cell.split(|letter: char| !letter.is_alphanumeric() && letter != '?');
    words.filter(|word| !matches!(*word, "" | "the")).flat_map(|word| [word, " "]).collect()
}

/// The words after the first of these phrases that they begin with.
fn after<'a>(phrases: &str, words: &'a str) -> Option<&'a str> {
    phrases.split('|').find_map(|phrase| words.strip_prefix(phrase)?.strip_prefix(' '))
}

fn are_circumstances(mut words: &str) -> bool {
    while let Some((word, rest)) = words.split_once(' ') {
        let Some(rest) = after(CIRCUMSTANCES, words).or(is_part_of_a_date(word).then_some(rest)) else { return false };
        if matches!(word, "on" | "at") && !rest.split(' ').next().is_some_and(is_part_of_a_date) {
            return false;
        }
        words = rest;
    }
    true
}

impl Presence {
    /// Nothing if the cell is blank or unclear.
    pub fn read(cell: &str) -> Option<Self> {
        let words = words(cell);
        let says = |phrases| after(phrases, &words).is_some_and(are_circumstances);
        match words.trim_end() {
            "injured" => Some(Self::Injured),
            whole if HERE.split('|').any(|phrase| phrase == whole) => Some(Self::Here),
            _ if says(DEAD) => Some(Self::Dead),
            _ => says(GONE).then_some(Self::Gone),
        }
    }

    pub fn has_left(self) -> bool {
        matches!(self, Self::Gone | Self::Dead)
    }

    /// A short cell that says it.
    pub fn in_short(self) -> &'static str {
        match self {
            Self::Here => "here",
            Self::Injured => "injured",
            Self::Gone => "checked out",
            Self::Dead => "dead",
        }
    }
}

/// Whether a cell tells of anybody's death.
pub fn mentions_a_death(cell: &str) -> bool {
    words(cell).split([' ', '?']).any(|word| DEAD.split('|').any(|dead| dead == word))
}

/// Whether a cell might say that its guest has left or died.
pub fn may_say_gone(cell: &str) -> bool {
    let is_suggestive = || after(GONE, &words(cell)).is_some() || mentions_a_death(cell);
    Presence::read(cell).map_or_else(is_suggestive, Presence::has_left)
}

/// The cell in one of `PRESENCE_NOTES`.
pub fn noted_cell(note: &str) -> &str {
    note.split_once(": ").map_or(note, |(_, cell)| cell)
}

/// The status that one of `PRESENCE_NOTES` gives its guest, if that is "dead" or "injured".
fn noted_status(view: &RecordView, guest: &EntryId, note: &ValueView) -> Option<&'static str> {
    let (field, words) = (guest.guest_field()?, words(noted_cell(&text(&note.value))));
    let has_left = view.departed.contains_key(&field);
    let may_have_left = has_left || view.fields.get(&field).into_iter().flatten().any(|value| value.removed);
    // An import leaves an unclear cell out, so one that is stored was taken for a death by an earlier release.
    let dead = after(DEAD, &words).filter(|_| may_have_left).map(|_| "dead");
    // Staff may have added to the note, which must not put the guest on the kiosk.
    dead.or(after("injured", &words).filter(|_| !has_left).map(|_| "injured"))
}

/// The statuses of a guest whom a sheet has called dead or injured: one for each concurrent account. Otherwise it is empty.
pub fn noted_statuses(view: &RecordView, guest: &EntryId) -> Vec<String> {
    let has_left = guest.guest_field().is_some_and(|field| view.departed.contains_key(&field));
    let usual = if has_left { CHECKED_OUT } else { "sheltered" };
    let statuses = |note| match noted_status(view, guest, note) {
        // The check-out that came with the death is in dispute.
        Some("dead") if !has_left => vec![usual, "dead"],
        status => vec![status.unwrap_or(usual)],
    };
    let accounts = |note| distinct(view.values(&guest.mark(note)).flat_map(statuses).map(String::from));
    PRESENCE_NOTES.into_iter().map(accounts).find(|all| all.iter().any(|it| it != usual)).unwrap_or_default()
}

/// The last write that has called a guest dead or injured.
pub fn bad_news(view: &RecordView, guest: &EntryId) -> Option<Stamp> {
    let last_in = |field: String| {
        let notes = view.values(&field).filter(|note| noted_status(view, guest, note).is_some());
        notes.filter_map(|note| view.stamp(&field, note)).max_by_key(|it| it.at)
    };
    PRESENCE_NOTES.into_iter().filter_map(|note| last_in(guest.mark(note))).max_by_key(|it| it.at)
}

#[cfg(test)]
mod tests {
    use super::Presence::{self, *};

    #[test]
    fn a_cell_is_read_only_if_all_of_it_is_understood() {
        for (meaning, cells) in [
            (Some(Here), "Checked-in|Transferred in"),
            (
                Some(Gone),
                "Left the shelter|Checked out Jan 5th, 2:10pm|Discharged - recovered|Left with family on 5/1/27",
            ),
            (Some(Dead), "DECEASED.|Died in hospital|Deceased at 03:10, taken to the morgue|Dead (5 January)"),
            (None, "Died in the flood: her husband|Died of cholera (mother)|Left at the shelter"),
            (None, "Deceased spouse|Deceased (husband)|Dead?|Left to fetch water|Left at 14:00, back at 17:00"),
            (
                None,
                "Transferred today from South|Discharged yesterday from hospital|Left home|Left at market|Moved to bed 4",
            ),
            (Some(Gone), "Discharged to home|Left for home on 5/1/27"),
            (None, "Moved to home|Transferred to the home"),
        ] {
            cells.split('|').for_each(|cell| assert_eq!(Presence::read(cell), meaning, "{cell}"));
        }
    }
}
