//! Rows of a spreadsheet become guests on rosters.
//!
//! A row that is just as it was last imported or exported changes nothing. A row that is like nobody is a new guest. A
//! row that would change a guest waits for the end of the file, since a later row may prove to be that guest's own.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, GUEST, Kind, LEFT_AS, LeftAs, RecordId, RecordView, Stamp};
use floodline_names::{LIKELY, similarity};
use serde::Deserialize;
use serde_json::{Map, Value};
use tokio::sync::mpsc::Receiver;

use super::digests::{Digests, digest};
use super::history::{Ancestors, EDITED, History, IMPORTED, SAVED_SLACK_S, remember, stored};
use super::notes::{self, Merged, SAID};
use super::sheet::Row;
use super::sheet_out::guest_notes;
use super::{Fate, Import, label};
use crate::age::Age;
use crate::entry::{EntryId, NOTES, SINCE};
use crate::fields::{field, seen, setting, text, values_here, writers_of};
use crate::people::keep_check_in;
use crate::problem::{Outcome, Problem};
use crate::{fingerprint, random_text};

/// The cells that a row's digests are of. They are stored, so their order cannot change.
pub const CELLS: [&str; 7] = ["id", "place", "name", "age", "sex", "bed", "notes"];
const ID: usize = 0;
const PLACE: usize = 1;
const NAME: usize = 2;
const AGE: usize = 3;
const SEX: usize = 4;
const BED: usize = 5;
const NOTED: usize = 6;
type Cells = Digests<{ CELLS.len() }>;

/// An earlier release numbered the rows of one file that had the same name and age. This many of them are known again.
const MAX_OLD_NAMESAKES: usize = 4;
/// With more than this waiting for the end of the file, the rows are applied at once.
const MAX_WAITING_BYTES: usize = 16 << 20;

/// A guest's value as an object. It may have been written as a name alone.
pub fn details(value: &Value) -> Map<String, Value> {
    value.as_object().cloned().unwrap_or_else(|| Map::from_iter([("name".into(), value.clone())]))
}

fn is_child(age: &str) -> bool {
    Age::of([&age.into()].into_iter()).suggests_a_child()
}

/// Somebody who is, or was, on a roster.
struct Guest<'a> {
    id: EntryId,
    roster: &'a RecordView,
    /// Missing if they have checked out, or their details have not arrived.
    details: Option<Map<String, Value>>,
    imported: History<{ CELLS.len() }>,
}

impl<'a> Guest<'a> {
    fn new(roster: &'a RecordView, id: EntryId) -> Self {
        let values = id.guest_field().and_then(|field| roster.fields.get(&field)).into_iter().flatten();
        let details = values.into_iter().find(|value| !value.removed).map(|value| details(&value.value));
        Self { imported: History::of_sheets(roster, &id), id, roster, details }
    }

    fn all_on(roster: &'a RecordView) -> impl Iterator<Item = Self> {
        let ids =
            roster.fields.keys().chain(roster.departed.keys()).filter_map(|field| match field.starts_with(GUEST) {
                true => Some(EntryId::of_field(roster.id, field)),
                false => [IMPORTED, EDITED, SINCE].iter().find_map(|mark| EntryId::with_mark(roster.id, field, mark)),
            });
        ids.filter(|id| id.guest.is_some()).collect::<BTreeSet<_>>().into_iter().map(|id| Self::new(roster, id))
    }

    fn field(&self) -> String {
        self.id.guest_field().unwrap_or_default()
    }

    fn lacks_notes(&self) -> bool {
        self.roster.pending.contains(&self.id.mark(NOTES))
    }

    /// The guest's name or age, even if they have checked out. Nothing if the roster does not say.
    fn last_known(&self, at: usize) -> Option<String> {
        if self.details.is_some() {
            return Some(self.current(CELLS[at]));
        }
        let left_as = values_here(self.roster, &self.id.mark(LEFT_AS)).first()?;
        let LeftAs { names, age, .. } = LeftAs::deserialize(&left_as.value).ok()?;
        match at {
            NAME => names.into_iter().next(),
            AGE => Some(age),
            _ => None,
        }
    }

    /// What the roster now has for one of a row's cells.
    fn current(&self, cell: &str) -> String {
        match cell {
            "notes" => {
                let values = values_here(self.roster, &self.id.mark(NOTES)).iter().map(|notes| text(&notes.value));
                let mut notes: Vec<_> = values.filter(|notes| !notes.is_empty()).collect();
                notes.dedup();
                notes.join("; ")
            }
            _ => self.details.as_ref().and_then(|details| details.get(cell)).map(text).unwrap_or_default(),
        }
    }
}

/// A row, with what is worked out from it only once.
struct Listed {
    row: Row,
    cells: Cells,
    /// The guest that an export made this row from, and the row as it then was.
    exported_from: Option<EntryId>,
    as_exported: Option<Cells>,
    /// Where a new guest's field gets its name from, so that two devices which import one row write one guest.
    identity: String,
    /// The fields that an earlier release may have given this row's guest.
    old_fields: Vec<String>,
}

/// The names that a new guest's field may have, in the order in which they are tried.
fn fields_for(identity: &str) -> impl Iterator<Item = String> {
    (0..).map(move |nth: u32| format!("{GUEST}{}", &fingerprint([identity, &nth.to_string()])[..10]))
}

impl Listed {
    fn new(mut row: Row) -> Self {
        let identity = label(["place", "name", "age", "id"].map(|column| row.get(column)));
        // A spreadsheet may write a whole number with a point.
        if let Some(years) = row.get("age").strip_suffix(".0") {
            row.set("age", years.into());
        }
        let sex = match &*row.get("sex").to_lowercase() {
            "" => "",
            "f" | "female" => "f",
            "m" | "male" => "m",
            "x" | "other" => "x",
            _ => {
                let odd = row.get("sex").to_owned();
                row.add_note("sex", &odd);
                ""
            }
        };
        if row.has("sex") {
            row.set("sex", sex.into());
        }
        Self {
            cells: Cells::of(CELLS.map(|cell| row.get(cell))),
            exported_from: row.get("id").parse().ok().filter(|id: &EntryId| id.guest.is_some()),
            as_exported: Cells::parse(row.get("version")),
            old_fields: fields_for(&identity).take(MAX_OLD_NAMESAKES).collect(),
            identity,
            row,
        }
    }

    /// An earlier release left no digests, but named a guest's field for the row that it came from.
    fn was_imported_as(&self, guest: &Guest) -> bool {
        guest.imported.is_empty() && self.old_fields.contains(&guest.field())
    }

    /// Whether some sheet has had this very row for the guest.
    fn was_listed_as(&self, guest: &Guest) -> bool {
        guest.imported.all().any(|cells| *cells == self.cells)
    }

    /// Whether each cell that the file has is as in `earlier`.
    fn repeats(&self, earlier: &Cells) -> bool {
        (0..CELLS.len()).all(|at| at == PLACE || !self.row.has(CELLS[at]) || self.cells.0[at] == earlier.0[at])
    }

    /// The row as it was exported, if that was from this guest.
    fn export_of(&self, id: &EntryId) -> Option<&Cells> {
        self.as_exported.as_ref().filter(|_| self.exported_from.as_ref() == Some(id))
    }

    /// The mark in which this row is remembered.
    fn mark(&self, id: &EntryId) -> String {
        id.mark(if self.export_of(id).is_some() { EDITED } else { IMPORTED })
    }

    /// The rows that this row's sheet, or the copies of its export, have had for a guest.
    fn history(&self, guest: &Guest) -> History<{ CELLS.len() }> {
        match self.export_of(&guest.id) {
            Some(exported) => History::of_export(guest.roster, &guest.id, &self.row, exported),
            None => guest.imported.clone(),
        }
    }

    /// The row as it was before it was changed in the file, if that is known: as last imported, or else as exported.
    fn base(&self, guest: &Guest) -> Option<Cells> {
        let history = self.history(guest);
        history.last().find(|cells| self.repeats(cells)).or(history.last().next()).cloned()
    }

    /// Whether a cell that has changed in the file is back at a value that an earlier row had.
    fn goes_back(&self, history: &History<{ CELLS.len() }>, at: usize) -> bool {
        history.earlier(&self.row, at == NOTED).any(|earlier| earlier.0[at] == self.cells.0[at])
    }

    /// What this row would make of a guest's notes.
    fn notes(&self, guest: Option<&Guest>) -> Merged {
        let Some(guest) = guest else { return notes::merge(&self.row, "", Some(BTreeSet::new()), |_| false) };
        let base = self.base(guest);
        let was_in_file = |notes: &str| base.as_ref().is_some_and(|base| base.0[NOTED] == digest(notes));
        let as_exported = || guest_notes(guest.roster, &guest.id, &guest.details.clone().unwrap_or_default());
        let is_unchanged = self.row.is_exported() && was_in_file(&as_exported());
        let said = notes::said(guest.roster, &guest.id, &guest.imported);
        notes::merge(&self.row, &guest.current("notes"), said, |notes| is_unchanged || was_in_file(notes))
    }

    /// What this row would make of one of a guest's cells.
    fn over(&self, guest: &Guest, cell: &str) -> String {
        if cell == "notes" { self.notes(Some(guest)).notes } else { self.row.get(cell).into() }
    }

    /// Whether this row's notes have been edited in the file, and cannot replace the guest's.
    fn keeps_later_notes(&self, guest: &Guest) -> bool {
        let is_edited = || self.base(guest).is_some_and(|base| base.0[NOTED] != self.cells.0[NOTED]);
        self.row.has("notes") && is_edited() && self.notes(Some(guest)).keeps_others
    }

    /// The positions of the cells that this row would change.
    fn changes(&self, guest: &Guest) -> Vec<usize> {
        let base = self.base(guest);
        let is_changed = |&at: &usize| {
            let cell = self.row.get(CELLS[at]);
            let is_new = match &base {
                Some(_) if at == NOTED && !guest.lacks_notes() && guest.imported.has_other_columns_than(&self.row) => {
                    true
                }
                Some(base) => self.row.has(CELLS[at]) && base.0[at] != self.cells.0[at],
                None => !cell.is_empty() && (!self.was_imported_as(guest) || (at > AGE && guest.details.is_some())),
            };
            is_new && ((at == NOTED && guest.lacks_notes()) || self.over(guest, CELLS[at]) != guest.current(CELLS[at]))
        };
        (NAME..CELLS.len()).filter(is_changed).collect()
    }

    /// Whether this row could be that guest's. An id counts only with a like name: rows get copied, and lists renumbered.
    fn could_be(&self, guest: &Guest) -> bool {
        let (row, base) = (&self.row, self.base(guest));
        let is_as_before = |at: usize| base.as_ref().is_some_and(|base| base.0[at] == self.cells.0[at]);
        let is_same = |at: usize| {
            is_as_before(at)
                || guest.last_known(at).is_some_and(|it| it.to_lowercase() == row.get(CELLS[at]).to_lowercase())
        };
        let has_id = !row.get("id").is_empty();
        if self.was_imported_as(guest) || self.was_listed_as(guest) {
            return true;
        }
        if self.exported_from.as_ref() == Some(&guest.id) || (has_id && is_as_before(ID)) {
            let is_alike = |name: String| similarity(row.get("name"), &name) >= LIKELY;
            let is_respelt = || is_same(AGE) && guest.last_known(NAME).is_some_and(is_alike);
            let is_named_as_exported = self.export_of(&guest.id).is_some_and(|it| it.0[NAME] == self.cells.0[NAME]);
            return is_same(NAME) || is_named_as_exported || is_respelt();
        }
        if has_id && (self.exported_from.is_some() || guest.imported.last().any(|cells| !cells.0[ID].is_empty())) {
            return false;
        }
        let agrees = |at: usize| is_same(at) || row.get(CELLS[at]).is_empty() || guest.current(CELLS[at]).is_empty();
        is_same(NAME) && is_same(AGE) && agrees(SEX) && (!has_id || agrees(BED))
    }

    /// Whether a bed is all that this row has to tell it from a namesake of the same age.
    fn has_only_a_bed(&self) -> bool {
        self.row.get("id").is_empty() && !self.row.get("bed").is_empty()
    }

    /// Whether a guest who is present has this row's name and bed, and not another sex.
    fn has_name_and_bed_of(&self, guest: &Guest) -> bool {
        let is_same = |cell| guest.current(cell).to_lowercase() == self.row.get(cell).to_lowercase();
        is_same("name")
            && is_same("bed")
            && (is_same("sex") || guest.current("sex").is_empty() || self.row.get("sex").is_empty())
    }

    /// Whether this may be news that a guest is back: no sheet has listed them, and this one is not from before they left.
    fn may_bring_back(&self, import: &Import, guest: &Guest) -> bool {
        let is_later = |left: &Stamp| import.saved_at.is_none_or(|saved| saved + SAVED_SLACK_S > left.at);
        let had_left = guest.roster.departed.get(&guest.field()).is_some_and(is_later);
        had_left && self.base(guest).is_none() && !self.was_imported_as(guest)
    }

    /// Whether the name is all that this row has in common with a guest who has another bed.
    fn shares_only_a_name(&self, guest: &Guest, changes: &[usize]) -> bool {
        let has_no_traits = self.row.get("id").is_empty() && self.row.get("age").is_empty();
        has_no_traits && !self.was_listed_as(guest) && changes.contains(&BED) && !guest.current("bed").is_empty()
    }

    fn value(&self, cell: &str) -> Value {
        let text = self.row.get(cell);
        let number = text.parse::<u32>().ok().filter(|number| cell != "name" && number.to_string() == text);
        number.map_or(text.into(), Value::from)
    }

    /// Puts these cells into a guest's details, and gives the edit that stores them.
    fn edit(&self, import: &Import, id: &EntryId, guest: Option<&Guest>, cells: &[usize]) -> Edit {
        let mut details = guest.and_then(|guest| guest.details.clone()).unwrap_or_default();
        let (mut edit, before, base) = (Edit::default(), details.clone(), guest.and_then(|guest| self.base(guest)));
        for &at in cells {
            let text = guest.map_or_else(|| self.row.get(CELLS[at]).into(), |guest| self.over(guest, CELLS[at]));
            match (CELLS[at], &*text) {
                ("notes", "") => edit.unset.push(id.mark(NOTES)),
                ("notes", notes) => _ = edit.set.insert(id.mark(NOTES), notes.into()),
                (cell, "") => _ = details.remove(cell),
                (cell, _) => _ = details.insert(cell.into(), self.value(cell)),
            }
        }
        if details != before {
            edit.set.insert(id.guest_field().unwrap_or_default(), details.into());
        }
        let mut digests = self.cells.clone();
        for at in (0..CELLS.len()).filter(|&at| !self.row.has(CELLS[at])) {
            digests.0[at] = base.as_ref().map(|base| base.0[at].clone()).unwrap_or_default();
        }
        edit.set.extend(self.notes(guest).said.map(|said| (id.mark(SAID), said)));
        let mark = self.mark(id);
        let stored = stored(&self.row, &digests, import, &mark, None);
        remember(&mut edit, guest.map(|guest| guest.roster), &mark, stored);
        edit
    }
}

/// When a row is considered. Each pass leaves a guest to any row that is more surely theirs.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// As it is read: it may be a guest who is unchanged, or a new one.
    Reading,
    /// At the end of the file: it may change a guest.
    Changing,
    /// After that: it may be a guest with another age.
    Last,
}

struct Rosters<'a> {
    import: &'a Import,
    by_place: BTreeMap<String, Vec<RecordId>>,
    /// This camp's rosters, by the digest of any other place under which their guests were imported.
    renamed: BTreeMap<String, BTreeSet<RecordId>>,
    /// The guests that rows of this file have proved to be. No guest has two rows.
    claimed: BTreeSet<EntryId>,
    /// The ids that rows have had, each with its place and name.
    ids_met: BTreeSet<String>,
    /// The places that this file has been said to share a name with another camp's.
    kept_apart: BTreeSet<String>,
    /// Some row was already here, so the file is a new version of a list, and not a list of other people.
    is_a_known_list: bool,
    ancestors: Ancestors,
}

pub async fn import(import: &Import, mut rows: Receiver<Outcome<Row>>) -> Outcome<()> {
    let (mut by_place, mut all) = (BTreeMap::<_, Vec<_>>::new(), import.device.every(Kind::Roster));
    let mut renamed = BTreeMap::<_, BTreeSet<_>>::new();
    while let Some(roster) = all.next().await? {
        let roster = import.device.filled_in(roster, |field| field == "place").await?;
        by_place.entry(label([&*field(&roster, "place")])).or_default().push(roster.id);
        let place = digest(&field(&roster, "place"));
        for guest in Guest::all_on(&roster).filter(|_| import.is_of_this_camp(&roster)) {
            for cells in guest.imported.all().filter(|cells| cells.0[PLACE] != place) {
                renamed.entry(cells.0[PLACE].clone()).or_default().insert(roster.id);
            }
        }
    }
    let mut rosters = Rosters {
        import,
        by_place,
        renamed,
        claimed: BTreeSet::new(),
        ids_met: BTreeSet::new(),
        kept_apart: BTreeSet::new(),
        is_a_known_list: false,
        ancestors: Ancestors::default(),
    };
    let (mut waiting, mut bytes) = (Vec::<Listed>::new(), 0);
    loop {
        let row = match rows.recv().await {
            None => return rosters.finish(waiting).await,
            Some(Ok(row)) => row,
            Some(Err(problem)) => {
                for listed in waiting {
                    import.tally(listed.row.line, Err(Problem::invalid(say!("exchange.awaited_the_end"))))?;
                }
                return Err(problem);
            }
        };
        let listed = Listed::new(import.with_other_accounts(row));
        match rosters.take_first(&listed).await.transpose() {
            Some(outcome) => import.tally(listed.row.line, outcome)?,
            None => {
                bytes += listed.row.bytes();
                waiting.push(listed);
            }
        }
        if bytes > MAX_WAITING_BYTES {
            bytes = 0;
            rosters.finish(std::mem::take(&mut waiting)).await?;
        }
    }
}

impl Rosters<'_> {
    async fn take_first(&mut self, listed: &Listed) -> Outcome<Option<Fate>> {
        let row = &listed.row;
        row.check()?;
        if !row.get("id").is_empty() && !self.ids_met.insert(label(["place", "name", "id"].map(|cell| row.get(cell)))) {
            return Err(Problem::invalid(say!("exchange.repeated_id")));
        }
        self.take(listed, Pass::Reading).await
    }

    async fn finish(&mut self, waiting: Vec<Listed>) -> Outcome<()> {
        let mut last = Vec::new();
        for listed in waiting {
            match self.take(&listed, Pass::Changing).await.transpose() {
                Some(outcome) => self.import.tally(listed.row.line, outcome)?,
                None => last.push(listed),
            }
        }
        for listed in last {
            let fate = self.take(&listed, Pass::Last).await;
            self.import.tally(listed.row.line, fate.map(|fate| fate.expect("no row waits after the last pass")))?;
        }
        Ok(())
    }

    /// The rosters that a row may be for: those of its place in this camp, and those in others.
    /// One that its id names counts as this camp's, unless the row has been given another place.
    async fn rosters_of(&self, listed: &Listed) -> Outcome<(Vec<RecordView>, Vec<RecordView>)> {
        let place = label([listed.row.get("place")]);
        if let Some(id) = &listed.exported_from
            && let Some(roster) = self.import.source_of(&listed.row, id.record, Kind::Roster).await?
        {
            let is_as_exported = listed.as_exported.as_ref().is_some_and(|it| it.0[PLACE] == listed.cells.0[PLACE]);
            if is_as_exported || label([&*field(&roster, "place")]) == place {
                return Ok((vec![roster], Vec::new()));
            }
        }
        let mut rosters = Vec::new();
        for &roster in self.by_place.get(&place).into_iter().flatten() {
            rosters.push(self.import.read(roster).await?);
        }
        Ok(rosters.into_iter().partition(|roster| self.import.is_of_this_camp(roster)))
    }

    /// Nothing if the row must wait for a later pass.
    async fn take(&mut self, listed: &Listed, pass: Pass) -> Outcome<Option<Fate>> {
        let (line, (ours, others)) = (listed.row.line, self.rosters_of(listed).await?);
        let named = listed.exported_from.as_ref().and_then(|id| {
            ours.iter().find(|roster| roster.id == id.record).map(|roster| Guest::new(roster, id.clone()))
        });
        if let Some(guest) = named.as_ref().filter(|guest| guest.details.is_none()) {
            let has_arrived =
                guest.roster.departed.contains_key(&guest.field()) || guest.roster.pending.contains(&guest.field());
            if !has_arrived || listed.base(guest).is_none() {
                return Err(Problem::invalid(say!("exchange.not_on_the_roster")));
            }
        }
        let is_unclaimed = |guest: &Guest| !self.claimed.contains(&guest.id);
        let (place, mut renamed) = (&listed.cells.0[PLACE], Vec::new());
        for &roster in self.renamed.get(place).into_iter().flatten() {
            if ours.iter().all(|it| it.id != roster) {
                renamed.push(self.import.read(roster).await?);
            }
        }
        let was_listed_there = |guest: &Guest| guest.imported.all().any(|cells| cells.0[PLACE] == *place);
        let guests = named.into_iter().chain(ours.iter().flat_map(Guest::all_on));
        let guests = guests.chain(renamed.iter().flat_map(Guest::all_on).filter(was_listed_there)).filter(is_unclaimed);
        let (returning, candidates): (Vec<_>, Vec<_>) =
            guests.filter(|guest| listed.could_be(guest)).partition(|guest| listed.may_bring_back(self.import, guest));
        let candidates = candidates.into_iter().map(|guest| (listed.changes(&guest), guest));
        let closest = candidates.min_by_key(|(changes, guest)| (changes.len(), guest.details.is_none()));
        let is_imported = |guest: &Guest| is_unclaimed(guest) && listed.was_listed_as(guest);
        let elsewhere = others.iter().flat_map(Guest::all_on).find(is_imported);

        match (closest, elsewhere) {
            (Some((changes, guest)), _) if changes.is_empty() => {
                self.claimed.insert(guest.id.clone());
                self.is_a_known_list = true;
                self.ancestors.learn(&listed.history(&guest), |cells| listed.repeats(cells));
                self.confirm(listed, &guest).await?;
                Ok(Some(Fate::AlreadyHere))
            }
            (_, Some(guest)) => {
                let camp = guest.roster.camp.clone().unwrap_or_default();
                self.import.remark(line, say!("exchange.imported_elsewhere", camp = camp));
                self.claimed.insert(guest.id);
                Ok(Some(Fate::AlreadyHere))
            }
            (Some(_), None) if pass == Pass::Reading => Ok(None),
            (Some((changes, guest)), None) if !self.is_a_known_list && listed.shares_only_a_name(&guest, &changes) => {
                self.import.remark(line, say!("exchange.namesake", bed = guest.current("bed")));
                self.add(listed, ours.first(), None).await.map(Some)
            }
            (Some((changes, guest)), None) => {
                self.claimed.insert(guest.id.clone());
                self.change(listed, &guest, &changes).await.map(Some)
            }
            (None, None) => {
                let guests = ours.iter().flat_map(Guest::all_on);
                let mut guests = guests.filter(|guest| is_unclaimed(guest) && listed.has_name_and_bed_of(guest));
                if listed.has_only_a_bed()
                    && let (Some(guest), None) = (guests.next(), guests.next())
                {
                    return match pass {
                        Pass::Last => self.take_with_another_age(listed, &guest).await.map(Some),
                        _ => Ok(None),
                    };
                }
                if !returning.is_empty() {
                    self.import.remark(line, say!("exchange.checked_in_again"));
                }
                self.add(listed, ours.first(), others.first()).await.map(Some)
            }
        }
    }

    /// A parent and a child can share a name and a bed, so only a new version of a list that had this guest replaces an
    /// age, and never a child's with an adult's.
    async fn take_with_another_age(&mut self, listed: &Listed, guest: &Guest<'_>) -> Outcome<Fate> {
        let changes = listed.changes(guest);
        let was_on_this_list =
            self.is_a_known_list && listed.base(guest).is_some() && !guest.imported.has_other_columns_than(&listed.row);
        let hides_a_child = is_child(&guest.current("age")) && !is_child(listed.row.get("age"));
        if changes.contains(&AGE) && !guest.current("age").is_empty() && (!was_on_this_list || hides_a_child) {
            self.import.remark(listed.row.line, say!("exchange.another_age", age = guest.current("age")));
            return self.add(listed, Some(guest.roster), None).await;
        }
        self.claimed.insert(guest.id.clone());
        match changes.is_empty() {
            true => self.confirm(listed, guest).await.map(|()| Fate::AlreadyHere),
            false => self.change(listed, guest, &changes).await,
        }
    }

    /// Notes a row that changes nothing, so that it is known again when the desk has changed its guest.
    async fn confirm(&self, listed: &Listed, guest: &Guest<'_>) -> Outcome<()> {
        let base = listed.base(guest);
        if guest.details.is_none() && !guest.roster.pending.contains(&guest.field()) {
            self.import.remark(listed.row.line, say!("exchange.stays_checked_out"));
        }
        if listed.keeps_later_notes(guest) {
            self.import.remark(listed.row.line, say!("exchange.later_notes_kept"));
        }
        let (notes, is_another_sheet) = (listed.notes(Some(guest)), guest.imported.has_other_columns_than(&listed.row));
        if is_another_sheet {
            self.import.remark_if_not_cleared(&listed.row, &notes);
        }
        let is_known = base.is_some_and(|it| listed.repeats(&it)) && listed.history(guest).has_version_of(&listed.row);
        // A sheet with other columns that repeats a note may change it from now on.
        let is_known = is_known && !(is_another_sheet && notes.said.is_some() && !guest.lacks_notes());
        if !self.import.dry_run && !is_known && !listed.history(guest).is_after(&listed.row) {
            let edit = listed.edit(self.import, &guest.id, Some(guest), &[]);
            let seen = seen(guest.roster, |field| edit.set.contains_key(field));
            self.import.device.edit(guest.id.record, edit, seen, random_text()).await?;
        }
        Ok(())
    }

    async fn change(&self, listed: &Listed, guest: &Guest<'_>, changes: &[usize]) -> Outcome<Fate> {
        let (Import { device, dry_run, .. }, base) = (self.import, listed.base(guest));
        if guest.details.is_none() {
            return Err(Problem::invalid(say!("exchange.not_on_the_roster")));
        }
        if changes.contains(&NOTED) && guest.lacks_notes() {
            return Err(Problem::invalid(say!("exchange.notes_on_their_way")));
        }
        let history = listed.history(guest);
        if history.is_after(&listed.row) {
            return Err(Problem::invalid(say!("exchange.older_export", name = guest.current("name"))));
        }
        let notes = listed.notes(Some(guest));
        let is_older = |&at: &usize| match at {
            NOTED => notes.replaces && history.was_saved_after(self.import, &listed.row, None),
            _ => !guest.current(CELLS[at]).is_empty() && history.was_saved_after(self.import, &listed.row, Some(at)),
        };
        let is_in_doubt =
            |&at: &usize| is_older(&at) || (listed.goes_back(&history, at) && !self.ancestors.have_seen(&history));
        let in_doubt: Vec<_> = changes.iter().copied().filter(is_in_doubt).collect();
        // A row that is left out could leave a child listed as an adult, whose place the kiosk would give.
        let may_be_a_child =
            in_doubt.contains(&AGE) && is_child(listed.row.get("age")) && !is_child(&guest.current("age"));
        if !in_doubt.is_empty() && !may_be_a_child {
            let values: Vec<_> =
                in_doubt.iter().map(|&at| format!("{}: {}", CELLS[at], guest.current(CELLS[at]))).collect();
            let mut advice = match in_doubt.iter().any(is_older) {
                true => say!("exchange.older_file", name = guest.current("name")),
                false => say!("exchange.guest_goes_back", name = guest.current("name"), values = values.join(", ")),
            };
            // Another sheet's stale bed must not cost the guest a note of an allergy. The row itself is not remembered.
            let is_another_sheet =
                history.has_other_columns_than(&listed.row) && !history.was_saved_after(self.import, &listed.row, None);
            if is_another_sheet && changes.contains(&NOTED) && !in_doubt.contains(&NOTED) && !notes.replaces {
                self.add_notes(guest, notes).await?;
                advice = format!("{advice} {}", say!("exchange.notes_are_added"));
            }
            return Err(Problem::invalid(advice));
        }
        // An earlier release did not store its row, so either the file or the desk may have changed since.
        let is_changed_here = |at: usize| match &base {
            Some(base) => base.0[at] != digest(&guest.current(CELLS[at])),
            None => listed.was_imported_as(guest) && !guest.current(CELLS[at]).is_empty(),
        };
        let is_contested = may_be_a_child || changes.iter().any(|&at| at != NOTED && is_changed_here(at));
        let keeps_notes = listed.keeps_later_notes(guest);
        if keeps_notes {
            self.import.remark(listed.row.line, say!("exchange.later_notes_kept"));
        }
        if history.has_other_columns_than(&listed.row) {
            self.import.remark_if_not_cleared(&listed.row, &notes);
        }
        let replaced = changes.iter().filter(|&&at| at != NOTED || !keeps_notes || notes.replaces);
        let replaced = replaced.map(|&at| (CELLS[at], guest.current(CELLS[at]))).filter(|it| !it.1.is_empty());
        let replaced: Vec<_> = replaced.map(|(cell, was)| format!("{cell}: {was}")).collect();
        if is_contested && !may_be_a_child {
            self.import.remark(listed.row.line, say!("exchange.both_kept"));
        } else if !is_contested && !replaced.is_empty() {
            let remark = say!("exchange.replaces", name = guest.current("name"), values = replaced.join(", "));
            self.import.remark(listed.row.line, remark);
        }
        if !dry_run {
            let edit = listed.edit(self.import, &guest.id, Some(guest), changes);
            let is_rewritten = |field: &str| field != guest.field() && edit.set.contains_key(field);
            let mut seen = seen(guest.roster, |field| is_rewritten(field) || field == guest.id.mark(NOTES));
            // Only the value that this one was built on is replaced. Another may have other details.
            let built_on = guest.roster.fields[&guest.field()].iter().find(|value| !value.removed);
            let built_on = built_on.map(|it| writers_of(guest.roster, &guest.field(), &it.value)).unwrap_or_default();
            seen.retain(|by| !built_on.contains(by));
            seen.extend(built_on.into_iter().filter(|_| !is_contested));
            keep_check_in(device, &guest.id).await?;
            device.edit(guest.id.record, edit, seen, random_text()).await?;
        }
        if may_be_a_child {
            return Err(Problem::invalid(say!("exchange.age_goes_back", name = guest.current("name"))));
        }
        Ok(Fate::Changed)
    }

    async fn add_notes(&self, guest: &Guest<'_>, notes: Merged) -> Outcome<()> {
        let mut edit = setting(guest.id.mark(NOTES), notes.notes);
        edit.set.extend(notes.said.map(|said| (guest.id.mark(SAID), said)));
        if !self.import.dry_run {
            let seen = seen(guest.roster, |field| edit.set.contains_key(field));
            self.import.device.edit(guest.id.record, edit, seen, random_text()).await?;
        }
        Ok(())
    }

    async fn add(&mut self, listed: &Listed, ours: Option<&RecordView>, other: Option<&RecordView>) -> Outcome<Fate> {
        let (Import { device, dry_run, .. }, place) = (self.import, label([listed.row.get("place")]));
        if let (None, Some(other)) = (ours, other)
            && self.kept_apart.insert(place.clone())
        {
            let camp = other.camp.clone().unwrap_or_default();
            self.import.remark(listed.row.line, say!("exchange.kept_apart", camp = camp));
        }
        if *dry_run {
            return Ok(Fate::Added);
        }
        let is_free = |field: &String| {
            ours.is_none_or(|roster| {
                let marks = EntryId::of_field(roster.id, field).mark("");
                let mut fields = roster.fields.keys().chain(&roster.pending).chain(roster.departed.keys());
                fields.all(|other| other != field && !other.starts_with(&marks))
            })
        };
        let field = fields_for(&listed.identity).find(is_free).expect("the numbers do not run out");
        let filled: Vec<_> = (NAME..CELLS.len()).filter(|&at| !listed.row.get(CELLS[at]).is_empty()).collect();
        let roster = match ours {
            Some(roster) => roster.id,
            None => {
                let fields = [("place".into(), listed.row.get("place").into())].into();
                let roster = device.create(Kind::Roster, None, fields, random_text()).await?.record;
                self.by_place.entry(place).or_default().push(roster);
                roster
            }
        };
        let id = EntryId::of_field(roster, &field);
        device.edit(roster, listed.edit(self.import, &id, None, &filled), Vec::new(), random_text()).await?;
        self.claimed.insert(id);
        Ok(Fate::Added)
    }
}
