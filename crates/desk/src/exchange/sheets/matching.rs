//! Which guest or supply each row is about.
//!
//! A row and an entry can be related in several ways, from sure to doubtful. Every row is offered the surest relation
//! before any row is offered the next, and no entry has two rows, so the order of the rows matters only between equals.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{GUEST, Kind};
use floodline_names::{Agreement, compare, fold};
use floodline_sheets::comparable;

use super::cells::Cell::{self, *};
use super::cells::has_become_a_date;
use super::rows::Row;
use super::stored::{Mark, Stored};
use super::twins::Twins;
use super::{Context, Namesakes};
use crate::entry::SINCE;
use crate::ids::fingerprint;
use crate::seen::Seen;

/// Of the rows in one file that have the same name and age, this many are known again by their field's name alone.
const NAMESAKES_KNOWN_BY_FIELD: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Relation {
    /// This row of this file has been imported for it.
    SameRow,
    SameIdAndName,
    /// The same name, and the same details.
    Alike,
    /// The same name, and no detail that differs, though one side lacks some.
    Compatible,
    /// The same id and age, and a name that could be another spelling.
    Respelt,
    /// The same name and age, in another bed. Or a supply that has left the row's place, and had this count there.
    Moved,
    /// Much the same name, and too little else to tell a namesake from the guest.
    Doubtful,
}

use Relation::*;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Match {
    New,
    /// The entry at this position.
    Entry(usize),
    /// The row fits several entries that differ, of which this is one.
    OneOfSeveral(usize),
    /// With the entry that the reason speaks of, if any.
    LeftOut(String, Option<usize>),
}

/// The names that a new guest's field may have, in the order in which they are tried. They come from the row, so that
/// two devices which add one row to one roster write one guest.
pub fn fields_for(row: &Row) -> impl Iterator<Item = String> + use<> {
    let identity =
        fingerprint([Place, Name, Age, Id].map(|cell| row.texts[cell].to_lowercase()).iter().map(String::as_str));
    (0..).map(move |nth: u32| format!("{GUEST}{}", &fingerprint([&*identity, &nth.to_string()])[..10]))
}

/// Whether the guest's field has its name from this row. The very first imports left no other trace.
pub fn was_made_from(stored: &Stored, row: &Row) -> bool {
    let is_own = |own: String| fields_for(row).take(NAMESAKES_KNOWN_BY_FIELD).any(|field| field == own);
    stored.marks.is_empty() && stored.id.guest_field().is_some_and(is_own)
}

/// Whether the row is from this fleet's export of this very entry.
pub fn is_export_of(stored: &Stored, row: &Row) -> bool {
    row.version.is_some() && row.texts[Id] == stored.texts[Id]
}

/// Whether the row tells this guest from any namesake: it has been imported for them, or it has their id or their bed.
pub fn singles_out(stored: &Stored, row: &Row) -> bool {
    stored.marks.iter().any(|mark| mark.key == Some(&row.key))
        || [Id, Bed].into_iter().any(|cell| row.digests[cell] != 0 && is_same(stored, row, cell))
}

fn is_same(stored: &Stored, row: &Row, cell: Cell) -> bool {
    let is_as_exported = || row.version.as_ref().is_some_and(|version| version.digests[cell] == row.digests[cell]);
    stored.has_had(cell, row)
        || (is_export_of(stored, row) && is_as_exported())
        || (stored.digests[cell] != 0 && comparable(&stored.texts[cell]) == comparable(&row.texts[cell]))
        || (matches!(cell, Age | Bed)
            && stored.digests[cell] != 0
            && has_become_a_date(&stored.texts[cell], &row.texts[cell]))
        || (matches!(cell, Place | Name | Age | Id) && was_made_from(stored, row))
}

fn relation(stored: &Stored, row: &Row, context: &Context) -> Option<Relation> {
    if stored.marks.iter().any(|mark| mark.key == Some(&row.key)) {
        return Some(SameRow);
    }
    let same = |cell| is_same(stored, row, cell);
    let has_same_id = row.digests[Id] != 0 && same(Id);
    let has_other_id = row.digests[Id] != 0 && !has_same_id && stored.marks.iter().any(|mark| mark.digests[Id] != 0);
    let is_own_export = row.version.as_ref().is_some_and(|version| version.fleet == context.fleet);
    if (is_own_export && !has_same_id) || !same(Place) {
        return None;
    }
    let is_known_to_both = |cell| row.digests[cell] != 0 && stored.digests[cell] != 0;
    let differs = |cell| is_known_to_both(cell) && !same(cell);
    let details: &[Cell] = if context.kind == Kind::Supply { &[Unit] } else { &[Age, Sex, Bed] };
    let is_of_same_age = is_known_to_both(Age) && same(Age) && !differs(Sex);
    let relation = match same(Name) {
        // A list can be numbered afresh, but an export's ids are for good.
        true if has_other_id && (context.kind == Kind::Roster || row.version.is_some()) => {
            (is_of_same_age && !differs(Bed) && row.version.is_none()).then_some(Doubtful)?
        }
        true if has_same_id && !differs(Unit) => SameIdAndName,
        true if details.iter().all(|&cell| same(cell)) => Alike,
        true if !details.iter().any(|&cell| differs(cell)) => Compatible,
        _ if context.kind == Kind::Supply => return None,
        false
            if has_same_id
                && !differs(Age)
                && compare(&row.texts[Name], &stored.texts[Name]) >= Agreement::Possible =>
        {
            Respelt
        }
        false if is_of_same_age && !has_other_id && loosely(&row.texts[Name]) == loosely(&stored.texts[Name]) => {
            Doubtful
        }
        false => return None,
        true if differs(Sex) && !(is_known_to_both(Age) && same(Age) && is_known_to_both(Bed) && same(Bed)) => {
            return None;
        }
        // A parent and a child can share a name and a bed, but an age can also be corrected.
        true if differs(Age) && !(is_known_to_both(Bed) && same(Bed)) => return None,
        true if is_of_same_age => Moved,
        true => Doubtful,
    };
    // A new count at a place that a supply no longer has may be a second stock, or the place may only have been renamed.
    let has_moved = context.kind == Kind::Supply && comparable(&stored.texts[Place]) != row.place_key();
    let relation = match has_moved && !(has_same_id && row.version.is_some()) {
        true if same(Quantity) => Moved,
        true => Doubtful,
        false => relation,
    };
    // A list that never had a guest before may be from before they left, or may say that they are back.
    let was_listed = has_same_id || !stored.marks.is_empty() || was_made_from(stored, row);
    let relation = match stored.left_at() {
        Some(left_at) if is_back(stored, row, left_at) && !is_own_export => return None,
        Some(left_at) if may_be_back_that_day(stored, row, left_at) && !is_own_export => Doubtful,
        Some(_) if row.left_by.is_none() && (!was_listed || relation == Moved) => Doubtful,
        _ => relation,
    };
    (relation < Moved || context.options.namesakes != Some(Namesakes::New)).then_some(relation)
}

/// Whether a row shows that a guest has come back: by their arrival, or by a date after that of every list that had them.
fn is_back(stored: &Stored, row: &Row, left_at: i64) -> bool {
    let last_listed = stored.marks.iter().filter_map(|mark| Some(mark.as_of?.last)).fold(left_at, i64::max);
    (matches!(row.arrived, Some(Ok(at)) if at > left_at) && has_same_arrival(stored, row) != Some(true))
        || (row.left_by.is_none() && row.as_of.is_some_and(|as_of| as_of.first > last_listed))
}

/// Whether a row has a guest here, with a new arrival that is only the day on which they left. They may have come back
/// that day, or the row may be from that morning's register.
fn may_be_back_that_day(stored: &Stored, row: &Row, left_at: i64) -> bool {
    row.left_by.is_none()
        && matches!(row.arrived, Some(Ok(at)) if (at..=Seen::day_or_moment(at).until).contains(&left_at))
        && has_same_arrival(stored, row) == Some(false)
        && !stored.has_had(Notes, row)
}

/// Nothing if the row gives no arrival.
fn has_same_arrival(stored: &Stored, row: &Row) -> Option<bool> {
    let &arrived = row.arrived.as_ref()?.as_ref().ok()?;
    Some(stored.values(&stored.id.mark(SINCE)).any(|since| since.value == arrived || since.value["at"] == arrived))
}

/// The relation of a row that has been imported for this entry with other choices of columns. With another place or another
/// name, those may have been for a second person or item on the same row.
fn reread(stored: &Stored, row: &Row, context: &Context) -> Option<Relation> {
    let is_reread = |mark: &Mark| mark.has_source_of(row) && mark.digests != row.digests;
    if !stored.marks.iter().any(is_reread) || context.options.namesakes == Some(Namesakes::New) {
        return None;
    }
    let names = [row.texts[Name].as_str(), &stored.texts[Name]].map(loosely);
    let [ours, theirs] = names.each_ref().map(|name| name.split(' ').collect::<BTreeSet<_>>());
    let is_same_name = ours.is_subset(&theirs) || theirs.is_subset(&ours);
    Some(if context.kind == Kind::Roster && is_same_name && is_same(stored, row, Place) { Respelt } else { Doubtful })
}

/// A name without its accents, its punctuation or the order of its words.
fn loosely(name: &str) -> String {
    let folded = fold(&comparable(name));
    folded.split(' ').collect::<BTreeSet<_>>().into_iter().collect::<Vec<_>>().join(" ")
}

/// Finds the few entries that a row could be related to.
struct Index(BTreeMap<String, Vec<usize>>);

impl Index {
    fn new(stored: &[Stored]) -> Self {
        let (mut index, mut twins) = (BTreeMap::<_, Vec<_>>::new(), Twins::default());
        stored.iter().for_each(|it| twins.note(it));
        for (at, it) in stored.iter().enumerate() {
            let mut keys = BTreeSet::from([it.texts[Id].clone()]);
            if !twins.is_redundant(it) {
                keys.extend([Self::name_key(&it.texts[Place], &it.texts[Name])].into_iter().chain(it.id.guest_field()));
                for mark in &it.marks {
                    keys.extend(mark.key.map(String::from).into_iter().chain(mark.source.map(Self::source_key)));
                    keys.extend([Name, Id].into_iter().filter_map(|cell| Self::digest_key(&mark.digests, cell)));
                }
            }
            keys.into_iter().for_each(|key| index.entry(key).or_default().push(at));
        }
        Self(index)
    }

    fn name_key(place: &str, name: &str) -> String {
        format!("{}\n{}", comparable(place), loosely(name))
    }

    fn source_key(source: u32) -> String {
        format!("\t{source}")
    }

    fn digest_key(digests: &super::cells::Digests, cell: Cell) -> Option<String> {
        (digests[cell] != 0).then(|| format!("{}\t{}", digests[Place], digests[cell]))
    }

    fn candidates(&self, row: &Row, stored: &[Stored]) -> BTreeSet<usize> {
        if stored.is_empty() {
            return BTreeSet::new();
        } else if let Some(imported) =
            self.0.get(&row.key).filter(|all| all.iter().any(|&at| is_in_reach(&stored[at], row)))
        {
            return imported.iter().copied().collect();
        }
        let keys = [
            Self::name_key(&row.texts[Place], &row.texts[Name]),
            row.texts[Id].clone(),
            Self::source_key(row.source[0]),
        ]
        .into_iter();
        let keys = keys.chain([Name, Id].into_iter().filter_map(|cell| Self::digest_key(&row.digests, cell)));
        let keys = keys.chain(fields_for(row).take(NAMESAKES_KNOWN_BY_FIELD));
        keys.filter_map(|key| self.0.get(&key)).flatten().copied().collect()
    }
}

/// Two camps may each have a "School", so a row is about another camp's entry only if it names it, or made it.
fn is_in_reach(stored: &Stored, row: &Row) -> bool {
    // Several camps may have loaded a file that names none, and each then has entries of its own.
    let is_this_camps = row.names_its_camp || stored.view.camp.as_ref() == Some(&row.camp);
    let is_this_row = |mark: &Mark| match mark.key {
        Some(key) => key == row.key && is_this_camps,
        None => [Id, Place, Name, Age, Bed, Quantity].iter().all(|&cell| mark.digests[cell] == row.digests[cell]),
    };
    comparable(&stored.place.camp) == comparable(&row.camp)
        || row.texts[Id] == stored.texts[Id]
        || stored.marks.iter().any(is_this_row)
}

/// One match for each row, whose camps must have been filled in.
pub fn match_rows(rows: &[Row], stored: &[Stored], context: &Context) -> Vec<Match> {
    let index = Index::new(stored);
    let related = |row: &Row| -> Vec<(Relation, usize)> {
        let candidates = index.candidates(row, stored).into_iter().filter(|&at| is_in_reach(&stored[at], row));
        candidates
            .filter_map(|at| {
                Some((relation(&stored[at], row, context).or_else(|| reread(&stored[at], row, context))?, at))
            })
            .collect()
    };
    // If one of a register's rows has a stay's arrival, those with other arrivals are for other stays.
    let own_stays = |row| {
        related(row).into_iter().map(|it| it.1).filter(move |&at| has_same_arrival(&stored[at], row) == Some(true))
    };
    let listed_stays: BTreeSet<_> = rows.iter().filter(|row| row.arrived.is_some()).flat_map(own_stays).collect();
    let related = |row: &Row| {
        let is_another_stay =
            |at: usize| listed_stays.contains(&at) && has_same_arrival(&stored[at], row) == Some(false);
        Vec::from_iter(related(row).into_iter().filter(|&(relation, at)| relation == SameRow || !is_another_stay(at)))
    };
    let (mut matches, mut taken) = (vec![None; rows.len()], BTreeMap::<usize, u64>::new());
    // The rows that wait for each relation, so that a row is looked at again only if it loses an entry to another.
    // A register may have a row for each of a guest's stays, so the rows of those who are here choose first.
    let mut waiting: BTreeSet<_> = (0..rows.len()).map(|nth| (SameRow, rows[nth].left_by.is_some(), nth)).collect();
    while let Some((turn, has_left, nth)) = waiting.pop_first() {
        let mut free = related(&rows[nth]);
        free.retain(|(_, at)| !taken.contains_key(at));
        free.sort_by_key(|&(relation, at)| {
            let is_this_stay = stored[at].left_at().is_some() && stored[at].has_had(Notes, &rows[nth]);
            (relation, !(has_left && is_this_stay), stored[at].left_at().is_some())
        });
        let Some(&(relation, at)) = free.first() else { continue };
        if relation > turn {
            waiting.insert((relation, has_left, nth));
            continue;
        }
        let entry = &stored[at];
        let is_a_rival = |&(other_relation, other): &(Relation, usize)| {
            let differs =
                [Age, Sex, Bed, Quantity, Unit].iter().any(|&it| stored[other].digests[it] != entry.digests[it]);
            other_relation == relation && stored[other].left_at().is_some() == entry.left_at().is_some() && differs
        };
        matches[nth] = Some(match relation {
            Doubtful if context.options.namesakes.is_none() && entry.left_at().is_some() => {
                Match::LeftOut(say!("exchange.may_be_back", name = entry.texts[Name]), Some(at))
            }
            Doubtful if context.options.namesakes.is_none() && context.kind == Kind::Supply => {
                Match::LeftOut(say!("exchange.may_be_moved_stock", item = entry.texts[Name], place = entry.place), None)
            }
            Doubtful if context.options.namesakes.is_none() => Match::LeftOut(
                say!("exchange.may_be_a_namesake", guest = super::wording::summary(&entry.texts)),
                Some(at),
            ),
            _ if free.iter().any(is_a_rival) => Match::OneOfSeveral(at),
            _ => Match::Entry(at),
        });
        if !matches!(matches[nth], Some(Match::LeftOut(..))) {
            taken.insert(at, rows[nth].line);
        }
    }

    let by_id: BTreeMap<_, _> = (0..stored.len()).map(|at| (&stored[at].texts[Id], at)).collect();
    let unnamed = stored.iter().filter(|it| it.texts[Name].is_empty() && it.is_incomplete());
    let incomplete: BTreeSet<_> = unnamed.map(|it| Index::name_key(&it.texts[Place], &it.place.camp)).collect();
    let unmatched = |row: &Row| {
        let is_supply = context.kind == Kind::Supply;
        let lost_to = || {
            related(row)
                .into_iter()
                .filter(|it| (is_supply && it.0 < Moved) || it.0 == SameIdAndName)
                .find_map(|it| taken.get(&it.1).copied())
        };
        let is_own_export = row.version.as_ref().is_some_and(|version| version.fleet == context.fleet);
        let reason = match (lost_to(), by_id.get(&row.texts[Id])) {
            (Some(line), _) => say!("exchange.listed_twice", line = line),
            (_, None) if is_own_export && !context.options.replace => say!("exchange.record_has_not_arrived"),
            (_, Some(&at)) if !taken.contains_key(&at) => say!("exchange.id_of_another", name = stored[at].texts[Name]),
            _ if is_supply && incomplete.contains(&Index::name_key(&row.texts[Place], &row.camp)) => {
                say!("exchange.stock_on_its_way")
            }
            _ => return Match::New,
        };
        Match::LeftOut(reason, by_id.get(&row.texts[Id]).copied())
    };
    let finish = |((row, found), repeat): ((&Row, Option<Match>), Option<u64>)| match repeat {
        Some(line) => Match::LeftOut(say!("exchange.listed_twice", line = line), None),
        None => found.unwrap_or_else(|| unmatched(row)),
    };
    rows.iter().zip(matches).zip(repeats(rows, context.kind)).map(finish).collect()
}

/// For each row, the line of another that is about the same supply, or has the same id and name. Two rows for one item
/// could be a recount or a second pile, so neither is the stock. Namesakes are simply two guests.
fn repeats(rows: &[Row], kind: Kind) -> Vec<Option<u64>> {
    let key = |row: &Row| {
        let detail = if kind == Kind::Supply && row.version.is_none() { Unit } else { Id };
        let cells = [&row.camp, &row.texts[Place], &row.texts[Name], &row.texts[detail]];
        (kind == Kind::Supply || row.digests[Id] != 0).then(|| cells.map(|cell| comparable(cell)))
    };
    let mut lines = BTreeMap::<_, Vec<_>>::new();
    rows.iter()
        .filter_map(|row| Some((key(row)?, row.line)))
        .for_each(|(key, line)| lines.entry(key).or_default().push(line));
    rows.iter().map(|row| lines[&key(row)?].iter().copied().find(|&line| line != row.line)).collect()
}
