//! How both codecs describe an update's target as a number, and a change's action as a template.

use crate::template::{self, Filling, NUMBER};
use crate::{About, Action, Change, Json, Kind, Malformed, RecordId, Target};

const KINDS: [Kind; 4] = [Kind::Person, Kind::Sighting, Kind::Roster, Kind::Supply];
/// A target's number is this for an edit, and otherwise `3 * kind + (0, or 1 + about.seen)`.
pub(crate) const EDIT: u64 = 12;

// A change's template is its field's, then one of these, then its value's.
const SET: char = '\u{3}';
const SET_LONG: char = '\u{4}';
const UNSET: char = '\u{5}';
const ADD: char = '\u{6}';
/// Ends the template of a change whose `absorbed` is not zero.
pub(crate) const ABSORBS: char = '\u{7}';

/// A target's number, and the record that it names.
pub(crate) fn cut_target(target: Target) -> (u64, Option<RecordId>) {
    match target {
        Target::Edit(record) => (EDIT, Some(record)),
        Target::Create { kind, about } => {
            (3 * kind as u64 + about.map_or(0, |about| 1 + u64::from(about.seen)), about.map(|about| about.record))
        }
    }
}

/// The inverse of [`cut_target`]. It calls `record` only if the target names one.
pub(crate) fn join_target(
    number: u64,
    record: impl FnOnce() -> Result<RecordId, Malformed>,
) -> Result<Target, Malformed> {
    Ok(match (number, number % 3) {
        (EDIT, _) => Target::Edit(record()?),
        (_, about) => Target::Create {
            kind: *KINDS.get(number as usize / 3).ok_or(Malformed)?,
            about: if about == 0 { None } else { Some(About { record: record()?, seen: about == 2 }) },
        },
    })
}

/// Appends the template of a change's action to `text`, and what was cut out of it to `fillings`.
pub(crate) fn cut_action<'a>(change: &'a Change, text: &mut String, fillings: &mut Vec<Filling<'a>>) {
    match &change.action {
        Action::Set(json) => {
            text.push(SET);
            template::cut(&json.0, text, fillings);
        }
        Action::SetLong(None) => text.push(SET_LONG),
        Action::SetLong(Some(name)) => {
            text.extend([SET_LONG, '=']);
            template::cut(&name.0, text, fillings);
        }
        Action::Unset => text.push(UNSET),
        Action::Add(amount) => {
            text.extend([ADD, if *amount < 0 { '-' } else { '+' }, NUMBER]);
            fillings.push(Filling::Number(amount.unsigned_abs()));
        }
    }
    text.extend((change.absorbed != 0).then_some(ABSORBS));
}

/// Splits a change's text or template into the field's part and the action's.
pub(crate) fn split_at_action(text: &str) -> Result<(&str, &str), Malformed> {
    Ok(text.split_at(text.find([SET, SET_LONG, UNSET, ADD]).ok_or(Malformed)?))
}

/// Reads an action from its template, once the holes have been filled.
pub(crate) fn parse_action(text: &str) -> Result<Action, Malformed> {
    let mut characters = text.trim_end_matches(ABSORBS).chars();
    let (mark, value) = (characters.next().ok_or(Malformed)?, characters.as_str());
    Ok(match mark {
        SET => Action::Set(Json(value.into())),
        SET_LONG => Action::SetLong(value.strip_prefix('=').map(|name| Json(name.into()))),
        UNSET => Action::Unset,
        _ => Action::Add(value.parse().map_err(|_| Malformed)?),
    })
}
