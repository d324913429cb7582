//! The plan of an import: a decision for each row. It is a pure function of the rows and the records, so checking a file
//! and importing it give the same account.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{CAMP, Edit, EntryId, Kind, Place, RecordId, RecordView, name_print};
use floodline_sheets::comparable;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::cells::{Cell, Digests, GUEST_PARTS};
use super::matching::{Match, fields_for, match_rows, singles_out};
use super::merge::{Merged, merge, value_of, withholding};
use super::rows::{Row, Rows};
use super::stored::{Mark, Stored};
use super::twins::{Origins, PILE, Twins, roster_keys};
use super::{Context, Namesakes, wording};
use crate::entry::{LEFT_BY, SINCE, has_expired};
use crate::exchange::Fate;
use crate::unread::Unread;

pub type Fields = BTreeMap<String, Value>;

#[derive(Debug)]
pub struct Decision {
    pub line: u64,
    /// The error says why the row is left out.
    pub fate: Result<Fate, String>,
    /// What is added, or what else the person should know.
    pub remark: Option<String>,
    pub write: Option<Write>,
    /// The name of its person, and the text that will keep them from the public.
    pub waits: Option<(String, Unread)>,
    /// The entry that its remark or its error may quote.
    pub subject: Option<EntryId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Write {
    Create(Kind, Fields),
    Edit(RecordId, Edit),
    /// A new guest's `field`, among all the `fields` of theirs. One who has left is checked out straight afterwards,
    /// with `check_out` as their mark `LEFT_BY`. The check-in has that mark too, which shows that it is only half done.
    CheckIn {
        roster: Roster,
        field: String,
        fields: Fields,
        check_out: Option<Value>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Roster {
    Existing(RecordId),
    /// The first guest to be checked in there makes it.
    New {
        place: String,
        camp: String,
    },
}

impl Decision {
    fn about(self, entry: &EntryId) -> Self {
        Self { subject: Some(entry.clone()), ..self }
    }

    pub fn left_out(line: u64, reason: String) -> Self {
        Self { line, fate: Err(reason), remark: None, write: None, waits: None, subject: None }
    }

    fn unwritten(line: u64, fate: Fate, remark: Option<String>) -> Self {
        Self { line, fate: Ok(fate), remark, write: None, waits: None, subject: None }
    }
}

/// Decisions are made as they are asked for, so that each can be packed before the next.
pub fn plan<'a>(
    mut rows: Rows,
    records: &'a [RecordView],
    context: &'a Context,
) -> impl Iterator<Item = Decision> + 'a {
    let records = || records.iter().filter(|view| view.kind == Some(Kind::Supply) || !has_expired(view, context.now));
    let stored: Vec<_> = records().flat_map(|view| Stored::all_in(view, context.now)).collect();

    // A row that release 0.2.0 has imported is taken as that release read it, so that it is no news.
    let old_marks = || stored.iter().flat_map(|it| &it.marks).filter(|mark| mark.source.is_none());
    let old_rows: BTreeSet<_> =
        old_marks().flat_map(|it| [it.key.unwrap_or_default().to_owned(), it.digests.to_string()]).collect();
    for row in &mut rows.good {
        let Some(mut literal) = row.literal.take() else { continue };
        literal.unread = row.unread.clone();
        if old_rows.contains(&literal.key) {
            rows.file = literal.key.split('.').next().unwrap_or_default().into();
            *row = *literal;
        } else if literal.digests != row.digests && old_rows.contains(&literal.digests.to_string()) {
            *row = *literal;
        }
    }

    // The very first imports left no marks. Their guests are known by their fields' names, and their supplies only by
    // being equal to a row.
    let first_fields: BTreeSet<_> = rows.good.iter().filter_map(|row| fields_for(row).next()).collect();
    let unmarked = stored.iter().filter(|it| it.id.guest.is_none() && it.marks.is_empty());
    let unmarked: BTreeMap<_, _> = unmarked.map(|it| (stock_digests(&it.digests), it.place.camp.clone())).collect();

    // A file that names no camp is this camp's, unless another camp has imported it already.
    let has_this_file = |it: &&Stored| match &it.marks[..] {
        [] => it.id.guest_field().is_some_and(|field| first_fields.contains(&field)),
        marks => marks.iter().any(|mark| mark.key.is_some_and(|key| key.starts_with(&rows.file))),
    };
    let camps: BTreeSet<_> = stored.iter().filter(has_this_file).map(|it| &it.place.camp).collect();
    let camp = camps.first().copied().filter(|_| !camps.contains(&context.camp)).unwrap_or(&context.camp).clone();
    rows.good.iter_mut().filter(|row| row.camp.is_empty()).for_each(|row| row.camp = camp.clone());

    let key = |place: Place| (comparable(&place.camp), comparable(&place.name));
    let rosters = records().rev().map(|view| (key(Place::of(view)), Roster::Existing(view.id))).collect();
    let taken = stored.iter().filter_map(|it| Some((Roster::Existing(it.id.record), it.id.guest_field()?))).collect();
    let mut taken: BTreeSet<_> = taken;
    let mut erased = BTreeMap::<_, Vec<_>>::new();
    for view in records().filter(|view| !view.erased.is_empty()) {
        taken.extend(view.erased.keys().map(|field| (Roster::Existing(view.id), field.clone())));
        // A roster that has been renamed is still known by the place under which it was imported.
        Twins::record_keys(view).into_iter().for_each(|key| erased.entry(key).or_default().push(view));
    }
    let has_erased = !erased.is_empty();
    let is_erased = move |row: &Row| {
        let mut rosters = roster_keys(row, &row.camp).into_iter().filter_map(|key| erased.get(&key)).flatten();
        rosters.any(|it| it.erased.values().any(|names| names.contains(&name_print(it.id, &row.texts[Cell::Name]))))
    };
    let name_at = |it: &Stored| (comparable(&it.place.name), comparable(&it.texts[Cell::Name]));
    let names: BTreeSet<_> = stored.iter().filter(|_| has_erased).map(name_at).collect();
    let spellings = stored.iter().rev().map(|it| (comparable(&it.place.name), it.place.name.clone())).collect();
    let supplies = stored.iter().filter(|it| it.id.guest.is_none());
    let items = supplies.map(|it| (key(it.place.clone()), comparable(&it.texts[Cell::Name]))).collect();
    let (note_fields, origins) = (rows.note_fields, Origins::new(&stored));
    let mut planner =
        Planner { context, note_fields, spellings, items, origins, rosters, taken, untried: BTreeMap::new() };
    let matches = match_rows(&rows.good, &stored, context);
    let good = rows.good.into_iter().zip(matches).map(move |(row, found)| match found {
        Match::New if context.options.namesakes != Some(Namesakes::New) && is_erased(&row) => {
            Decision::unwritten(row.line, Fate::Erased, Some(say!("erasures.row")))
        }
        Match::LeftOut(..) if context.options.namesakes != Some(Namesakes::New) && is_erased(&row) => {
            match names.contains(&(row.place_key(), comparable(&row.texts[Cell::Name]))) {
                true => Decision::unwritten(row.line, Fate::PerhapsErased, None),
                false => Decision::unwritten(row.line, Fate::Erased, Some(say!("erasures.row"))),
            }
        }
        // An erased guest is among no row's candidates, so a row of theirs would fall to a namesake.
        Match::Entry(at) | Match::OneOfSeveral(at)
            if context.options.namesakes.is_none() && is_erased(&row) && !singles_out(&stored[at], &row) =>
        {
            match planner.change(&row, &stored[at], false) {
                Decision { fate: Ok(Fate::AlreadyHere), write: None, .. } if !row.is_withheld && !row.is_dead => {
                    Decision::unwritten(row.line, Fate::AlreadyHere, None)
                }
                _ => Decision::unwritten(row.line, Fate::PerhapsErased, None),
            }
        }
        Match::New
            if planner.has_item(&row) && row.version.is_none() && context.options.namesakes != Some(Namesakes::New) =>
        {
            Decision::left_out(row.line, say!("exchange.other_unit", item = row.texts[Cell::Name]))
        }
        Match::New => match unmarked.get(&stock_digests(&row.digests)) {
            Some(camp) if !row.names_its_camp && context.options.namesakes != Some(Namesakes::New) => {
                Decision::left_out(row.line, say!("exchange.equal_stock_elsewhere", camp = camp))
            }
            _ => planner.add(&row),
        },
        Match::Entry(at) => planner.change(&row, &stored[at], true).about(&stored[at].id),
        Match::OneOfSeveral(at) => planner.change(&row, &stored[at], false).about(&stored[at].id),
        Match::LeftOut(reason, Some(at)) => Decision::left_out(row.line, reason).about(&stored[at].id),
        Match::LeftOut(reason, None) => Decision::left_out(row.line, reason),
    });
    rows.bad.into_iter().map(|(line, reason)| Decision::left_out(line, reason)).chain(good)
}

fn stock_digests(digests: &Digests) -> [u32; 4] {
    [Cell::Place, Cell::Name, Cell::Unit, Cell::Quantity].map(|cell| digests[cell])
}

struct Planner<'a> {
    context: &'a Context,
    note_fields: Vec<String>,
    /// How each place was first written, so that "MILL" and "Mill." are listed together.
    spellings: BTreeMap<String, String>,
    /// The camp and the place of each supply that is here, and its item.
    items: BTreeSet<((String, String), String)>,
    origins: Origins,
    /// By camp and place.
    rosters: BTreeMap<(String, String), Roster>,
    /// The guests' fields that are in use.
    taken: BTreeSet<(Roster, String)>,
    /// For rows that are alike, by the first of their `fields_for`: those that no earlier one has tried.
    untried: BTreeMap<(Roster, String), Box<dyn Iterator<Item = String> + Send>>,
}

/// The fields that say where a new roster or supply is. Its camp is its writer's unless it names another.
pub fn place_fields(place: &str, camp: &str, own_camp: &str) -> Fields {
    let camp = (comparable(camp) != comparable(own_camp)).then(|| (CAMP.into(), camp.into()));
    [("place".into(), place.into())].into_iter().chain(camp).collect()
}

impl Planner<'_> {
    fn has_item(&self, row: &Row) -> bool {
        self.items.contains(&((comparable(&row.camp), row.place_key()), comparable(&row.texts[Cell::Name])))
    }

    fn add(&mut self, row: &Row) -> Decision {
        let filled =
            |(cell, name): (Cell, &str)| (!row.texts[cell].is_empty()).then(|| (name.into(), value_of(row, cell)));
        let marks = row.notes.iter().map(|(field, note)| (field.clone(), note.clone().into())).chain([Mark::of(row)]);
        let place = &self.spellings.entry(row.place_key()).or_insert_with(|| row.texts[Cell::Place].clone()).clone();
        let (unread, waits) = row.unread.marks(&RecordId::default().into(), None, &self.context.options.clearing);
        let write = if self.context.kind == Kind::Supply {
            let own = [(Cell::Name, "item"), (Cell::Quantity, "quantity"), (Cell::Unit, "unit")]
                .into_iter()
                .filter_map(filled);
            let pile = self.origins.free_pile(row, &Place { name: place.clone(), camp: row.camp.clone() });
            let own = own.chain((pile > 0).then(|| (PILE.into(), pile.into())));
            Write::Create(
                Kind::Supply,
                place_fields(place, &row.camp, &self.context.camp).into_iter().chain(own).chain(marks).collect(),
            )
        } else {
            let new = || Roster::New { place: place.clone(), camp: row.camp.clone() };
            let roster = self.rosters.entry((comparable(&row.camp), comparable(place))).or_insert_with(new).clone();
            let marks = marks.chain(unread).chain(withholding(row).into_iter().filter(|_| row.is_withheld));
            // A guest who is on an old list had arrived by its date, and is not today's news.
            let arrived =
                row.arrived.clone().and_then(Result::ok).or(row.there_until().filter(|&at| at <= self.context.now));
            let marks = marks.chain(arrived.map(|at| (SINCE.into(), at.into())));
            let marks = marks.chain(row.left_by.map(|_| (LEFT_BY.into(), row.check_out_mark())));
            let field = self.free_field(&roster, row);
            let id = EntryId::of_field(RecordId::default(), &field);
            let guest: Map<_, _> = GUEST_PARTS.into_iter().filter_map(filled).collect();
            let fields =
                marks.map(|(mark, value)| (id.mark(&mark), value)).chain([(field.clone(), guest.into())]).collect();
            Write::CheckIn { roster, field, fields, check_out: row.left_by.map(|_| row.check_out_mark()) }
        };
        let place = Place { name: place.clone(), camp: row.camp.clone() };
        let mut remark = say!("exchange.adds", what = wording::summary(&row.texts), place = place);
        remark.extend(row.left_by.filter(|_| !row.is_dead).map(|_| format!(" ({})", say!("exchange.checks_out"))));
        remark.extend(row.is_dead.then(|| format!(" ({})", crate::words::term("status", "dead"))));
        remark.extend(row.is_withheld.then(|| format!(" ({})", say!("record.withheld"))));
        if let (Some(Err(cell)), None) = (&row.arrived, row.as_of) {
            remark += &format!(" ({})", say!("exchange.check_in_is_unused", date = cell));
        }
        remark.extend(row.notes.iter().map(|(_, note)| format!("; {note}")));
        let waits = waits.map(|unread| (row.texts[Cell::Name].clone(), unread));
        Decision {
            line: row.line,
            fate: Ok(Fate::Added),
            remark: Some(remark),
            write: Some(write),
            waits,
            subject: None,
        }
    }

    fn free_field(&mut self, roster: &Roster, row: &Row) -> String {
        let first = (roster.clone(), fields_for(row).next().expect("the numbers do not run out"));
        if self.taken.insert(first.clone()) {
            return first.1;
        }
        let untried = self.untried.entry(first).or_insert_with(|| Box::new(fields_for(row)));
        untried.find(|field| self.taken.insert((roster.clone(), field.clone()))).expect("the numbers do not run out")
    }

    fn change(&self, row: &Row, stored: &Stored, is_sure: bool) -> Decision {
        let Merged { mut edit, replaced, disputed, passed_over } = merge(stored, row, &self.note_fields, self.context);
        let (name, has_news) = (&stored.texts[Cell::Name], !replaced.is_empty() || !disputed.is_empty());
        let is_absent = stored.id.guest.is_some() && stored.guest().is_none();
        let elsewhere = (stored.place.camp != self.context.camp && !row.names_its_camp)
            .then(|| say!("exchange.imported_elsewhere", camp = stored.place.camp));
        // Only the row's id, or its camp, can show that it is meant to change what another camp has.
        if let Some(reason) = elsewhere.clone().filter(|_| has_news && row.texts[Cell::Id] != stored.texts[Cell::Id]) {
            return Decision::left_out(row.line, reason);
        } else if has_news && !is_sure {
            return Decision::left_out(row.line, say!("exchange.fits_several", name = name));
        } else if has_news && is_absent && stored.id.guest_field().is_some_and(|field| edit.set.contains_key(&field)) {
            return Decision::left_out(row.line, say!("exchange.not_on_the_roster"));
        } else if stored.view.pending.iter().any(|field| edit.set.contains_key(field) || edit.unset.contains(field)) {
            return Decision::left_out(row.line, say!("exchange.notes_on_their_way"));
        }
        let remarks = [
            (!replaced.is_empty()).then(|| say!("exchange.changes", name = name, changes = replaced.join(", "))),
            (!disputed.is_empty()).then(|| say!("exchange.disputes", name = name, changes = disputed.join(", "))),
            (!passed_over.is_empty()).then(|| say!("exchange.old_news", name = name, changes = passed_over.join(", "))),
            elsewhere,
            (stored.left_at().is_some() && row.left_by.is_none()).then(|| say!("exchange.stays_checked_out")),
        ];
        let remark = remarks.into_iter().flatten().reduce(|all, one| all + " " + &one);
        let fate = match (disputed.is_empty(), has_news) {
            (false, _) => Fate::Disputed,
            (true, true) => Fate::Changed,
            (true, false) => Fate::AlreadyHere,
        };
        // With the version, a hand-out that is made between the plan and the write is not taken to have been counted.
        // An edit that names values needs it to fill in a field that was cleared.
        let names_values = edit.seen.as_ref().is_some_and(|seen| !seen.is_empty());
        edit.version = (stored.id.guest.is_none() || names_values).then_some(stored.view.version);
        if !is_sure {
            (edit.set, edit.unset) = Default::default();
        }
        let (unread, waits) = row.unread.marks(&stored.id, Some(stored.view), &self.context.options.clearing);
        edit.set.extend(unread);
        edit.set.extend(Unread::no_longer_left_out(row.source, &stored.id, stored.view).filter(|_| is_sure));
        let write = (!edit.set.is_empty()).then_some(Write::Edit(stored.id.record, edit));
        Decision {
            line: row.line,
            fate: Ok(fate),
            remark,
            write,
            waits: waits.map(|unread| (name.clone(), unread)),
            subject: None,
        }
    }
}
