//! Rows of a spreadsheet become stocktakes. A row that is just as it was last imported or exported changes nothing.

use std::collections::BTreeMap;

use floodline_api::{Edit, Kind, RecordId, RecordView, ValueView};
use floodline_node::AmountSearch;
use tokio::sync::mpsc::Receiver;

use super::dates::{self, DAY_S};
use super::digests::{Digests, digest};
use super::history::{Ancestors, EDITED, History, IMPORTED, SAVED_SLACK_S, remember, stored};
use super::notes::{self, Merged, SAID};
use super::sheet::Row;
use super::sheet_out::on_one_line;
use super::{Fate, Import, label};
use crate::entry::NOTES;
use crate::fields::{field, is_disputed, seen, text, values_here};
use crate::problem::{Outcome, Problem};
use crate::random_text;

/// The cells that a row's digests are of. They are stored, so their order cannot change.
pub const CELLS: [&str; 6] = ["place", "item", "unit", "quantity", "notes", "updated"];
const PLACE: usize = 0;
const ITEM: usize = 1;
const UNIT: usize = 2;
const QUANTITY: usize = 3;
const NOTED: usize = 4;
const UPDATED: usize = 5;
type Cells = Digests<{ CELLS.len() }>;

/// With more than this waiting for the end of the file, the rows are decided at once.
const MAX_WAITING_BYTES: usize = 16 << 20;
/// Two exports can date one count a little differently.
const DATE_SLACK_S: i64 = 60;

/// As much of a supply as it takes to tell whether a row is for it.
struct Stock {
    /// Missing for one that a dry run would have made.
    id: Option<RecordId>,
    is_ours: bool,
    camp: String,
    /// In lower case. Both are missing if either is too long for a summary, and has not arrived.
    item_and_unit: Option<(String, String)>,
    imported: Vec<Cells>,
}

struct Supplies<'a> {
    import: &'a Import,
    by_place: BTreeMap<String, Vec<Stock>>,
    /// This camp's supplies that now have another place than their row had, by that row's digests.
    renamed: BTreeMap<String, RecordId>,
    /// The line that has counted each supply: by its id, or in a dry run by its label.
    counted: BTreeMap<String, u64>,
    ancestors: Ancestors,
    /// For the times of the amounts that have been added to the supplies' counts.
    amounts: AmountSearch,
    /// Some row has a count that no sheet has had, so this is a new stocktake. Its other counts may equal earlier ones.
    has_new_count: bool,
    /// Some row's `updated` could not be read, which is said only once.
    has_unread_date: bool,
    /// A row that goes back can still wait, in case a later one shows which files this one was made from.
    may_wait: bool,
}

pub async fn import(import: &Import, mut rows: Receiver<Outcome<Row>>) -> Outcome<()> {
    let (by_place, renamed, counted, ancestors, amounts) = Default::default();
    let mut supplies = Supplies {
        import,
        by_place,
        renamed,
        counted,
        ancestors,
        amounts,
        has_new_count: false,
        has_unread_date: false,
        may_wait: true,
    };
    let (mut all, mut with_amounts) = (import.device.every(Kind::Supply), Vec::new());
    while let Some(view) = all.next().await? {
        let view = import.device.filled_in(view, |field| CELLS[..QUANTITY].contains(&field)).await?;
        let imported: Vec<Cells> = History::of_sheets(&view, &view.id.into()).all().cloned().collect();
        for cells in &imported {
            if cells.0[PLACE] != digest(&field(&view, "place")) && import.is_of_this_camp(&view) {
                supplies.renamed.insert(cells.to_text(), view.id);
            }
        }
        with_amounts.extend(has_amounts(&view).then_some(view.id));
        let lower = |name| field(&view, name).trim().to_lowercase();
        let is_whole = !view.pending.iter().any(|field| field == "item" || field == "unit");
        supplies.by_place.entry(label([&*field(&view, "place")])).or_default().push(Stock {
            id: Some(view.id),
            is_ours: import.is_of_this_camp(&view),
            camp: view.camp.clone().unwrap_or_default(),
            item_and_unit: is_whole.then(|| (lower("item"), lower("unit"))),
            imported,
        });
    }
    supplies.amounts = AmountSearch::new("quantity", with_amounts);
    let (mut waiting, mut bytes) = (Vec::new(), 0);
    let ending = loop {
        let row = match rows.recv().await.transpose() {
            Ok(Some(row)) => import.with_other_accounts(row),
            ending => break ending,
        };
        match supplies.take(&row).await.transpose() {
            Some(outcome) => import.tally(row.line, outcome)?,
            None => {
                bytes += row.bytes();
                waiting.push(row);
            }
        }
        supplies.may_wait = bytes < MAX_WAITING_BYTES;
    };
    supplies.may_wait = false;
    for row in waiting {
        import.tally(row.line, supplies.take(&row).await.map(|fate| fate.expect("no row waits twice")))?;
    }
    ending.map(drop)
}

fn has_amounts(supply: &RecordView) -> bool {
    values_here(supply, "quantity").iter().any(|count| count.counted.is_some())
}

/// A row's `updated` in seconds since 1970, if it can be read.
fn date(row: &Row, now: i64) -> Option<i64> {
    dates::parse(row.get("updated"), now)
}

/// A date with no time could be any time in that day.
fn is_dated_before(row: &Row, other: Option<i64>, now: i64) -> bool {
    let span = if row.get("updated").contains(':') { DATE_SLACK_S } else { DAY_S };
    date(row, now).zip(other).is_some_and(|(date, other)| date + span <= other)
}

/// What a row makes of a supply's notes. Of several values, it settles only those that its export showed.
fn notes(row: &Row, supply: &RecordView, history: &History<{ CELLS.len() }>, bases: &[Cells]) -> Merged {
    let flat = |notes: &str| on_one_line([notes.into()]);
    let was_in_file = |notes: &str| bases.iter().any(|it| [digest(notes), digest(&flat(notes))].contains(&it.0[NOTED]));
    let disputed = format!("; {}; ", row.get("disputed"));
    let values = values_here(supply, NOTES).iter().map(|notes| text(&notes.value));
    let mut present: Vec<_> =
        values.filter(|notes| !notes.is_empty() && !disputed.contains(&format!("; {}; ", flat(notes)))).collect();
    present.dedup();
    notes::merge(row, &present.join("; "), notes::said(supply, &supply.id.into(), history), was_in_file)
}

impl Supplies<'_> {
    /// Nothing if the row must wait for the end of the file.
    async fn take(&mut self, row: &Row) -> Outcome<Option<Fate>> {
        row.check()?;
        let quantity = row.get("quantity").strip_suffix(".0").unwrap_or(row.get("quantity")).parse::<i64>();
        let quantity = quantity.map_err(|_| Problem::invalid(say!("exchange.not_a_number", field = "quantity")))?;
        let cells = Cells::of(CELLS.map(|cell| row.get(cell)));
        if !self.has_unread_date && !row.get("updated").is_empty() && date(row, self.import.now).is_none() {
            self.has_unread_date = true;
            self.import.remark(row.line, say!("exchange.unread_date", date = row.get("updated")));
        }
        if let Some(supply) = self.named_by_id(row, &cells).await? {
            self.claim(supply.id.to_string(), row)?;
            return self.count(row, quantity, &cells, &supply, Cells::parse(row.get("version"))).await;
        }

        let (item, unit) = (row.get("item").to_lowercase(), row.get("unit").to_lowercase());
        let stocks = self.by_place.get(&label([row.get("place")])).map_or(&[][..], Vec::as_slice);
        // A unit that is not given agrees with any other.
        let fitting = |is_exact: bool| {
            let fits = |(own_item, own_unit): &(String, String)| {
                *own_item == item && (*own_unit == unit || (!is_exact && (own_unit.is_empty() || unit.is_empty())))
            };
            stocks.iter().filter(|it| it.item_and_unit.as_ref().is_some_and(fits)).partition(|stock| stock.is_ours)
        };
        let ((exact, _), (loose, others)): ((Vec<&Stock>, _), _) = (fitting(true), fitting(false));
        let imported = stocks.iter().filter(|stock| stock.imported.contains(&cells)).max_by_key(|stock| stock.is_ours);
        if let Some(&id) = self.renamed.get(&cells.to_text()).filter(|_| imported.is_none_or(|it| !it.is_ours)) {
            self.claim(id.to_string(), row)?;
            return self.count(row, quantity, &cells, &self.import.read(id).await?, None).await;
        }
        let stock = match (imported.filter(|stock| stock.is_ours).or(exact.first().copied()), &loose[..], imported) {
            (Some(stock), ..) | (None, &[stock], _) => stock,
            (None, [_, _, ..], _) => return Err(Problem::invalid(say!("exchange.which_unit"))),
            (None, [], Some(stock)) => {
                self.import.remark(row.line, say!("exchange.imported_elsewhere", camp = stock.camp));
                return Ok(Some(Fate::AlreadyHere));
            }
            (None, [], None) => {
                if stocks.iter().any(|stock| stock.is_ours && stock.item_and_unit.is_none()) {
                    return Err(Problem::invalid(say!("exchange.stock_on_its_way")));
                }
                if let Some(id) = self.may_rename(row, &cells) {
                    let advice = say!("exchange.renames_a_supply", id = id);
                    return if self.may_wait { Ok(None) } else { Err(Problem::invalid(advice)) };
                }
                if let Some(other) = others.first() {
                    self.import.remark(row.line, say!("exchange.kept_apart", camp = other.camp));
                }
                return self.add(row, quantity, &cells).await.map(Some);
            }
        };
        let (id, its_unit) = (stock.id, stock.item_and_unit.clone().unwrap_or_default().1);
        self.claim(id.map_or_else(|| label([row.get("place"), &item, &its_unit]), |id| id.to_string()), row)?;
        let supply = self.import.read(id.expect("the row that would have made it has claimed it")).await?;
        self.count(row, quantity, &cells, &supply, None).await
    }

    /// The supply that a row was exported from, unless the row has been filled in for something else.
    async fn named_by_id(&self, row: &Row, cells: &Cells) -> Outcome<Option<RecordView>> {
        let Ok(id) = row.get("id").parse() else { return Ok(None) };
        let as_exported = Cells::parse(row.get("version"));
        Ok(self.import.source_of(row, id, Kind::Supply).await?.filter(|supply| {
            let is_same = |at: usize| {
                let (cell, own) = (row.get(CELLS[at]), field(supply, CELLS[at]));
                let is_unknown = at > ITEM && (cell.is_empty() || own.is_empty());
                is_unknown
                    || label([cell]) == label([&*own])
                    || as_exported.as_ref().is_some_and(|it| it.0[at] == cells.0[at])
            };
            (0..QUANTITY).all(is_same)
        }))
    }

    /// The supply whose item or unit a row of an export may mean to correct, so that adding it would double the stock.
    /// If another row of the file is for that supply, this one is a copy that was filled in for something else.
    fn may_rename(&self, row: &Row, cells: &Cells) -> Option<RecordId> {
        let (id, exported): (RecordId, _) = (row.get("id").parse().ok()?, Cells::parse(row.get("version"))?);
        let is_as_exported = |at: usize| exported.0[at] == cells.0[at];
        let is_here = self.by_place.get(&label([row.get("place")]))?.iter().any(|stock| stock.id == Some(id));
        let is_corrected = is_as_exported(ITEM) || is_as_exported(QUANTITY);
        (is_here && is_corrected && !self.counted.contains_key(&id.to_string())).then_some(id)
    }

    /// A second row for one supply could be a recount or a second pile, so it is not guessed at.
    fn claim(&mut self, supply: String, row: &Row) -> Outcome<()> {
        match *self.counted.entry(supply).or_insert(row.line) {
            line if line == row.line => Ok(()),
            line => Err(Problem::invalid(say!("exchange.counted_twice", line = line))),
        }
    }

    async fn count(
        &mut self,
        row: &Row,
        quantity: i64,
        cells: &Cells,
        supply: &RecordView,
        as_exported: Option<Cells>,
    ) -> Outcome<Option<Fate>> {
        let is_export = as_exported.is_some();
        let (mark, history) = match &as_exported {
            Some(exported) => (EDITED, History::of_export(supply, &supply.id.into(), row, exported)),
            None => (IMPORTED, History::of_sheets(supply, &supply.id.into())),
        };
        let (count, latest) = (field(supply, "quantity"), self.latest_date(supply));
        let date = date(row, self.import.now);
        // In any other form, the day and the month or the half of the day may have been misread.
        let is_iso = row.get("updated").get(..10).is_some_and(|day| day.parse::<jiff::civil::Date>().is_ok());
        if !is_export && is_iso && is_dated_before(row, latest, self.import.now) {
            self.import.remark(row.line, say!("exchange.older_count", count = count));
            return Ok(Some(Fate::AlreadyHere));
        }
        // A sheet's count with another date is another stocktake, whatever its number.
        let is_of_same_date = |other: &Cells| is_export || other.0[UPDATED] == cells.0[UPDATED];
        let has_same = |other: &Cells, at: usize| is_of_same_date(other) && other.0[at] == cells.0[at];
        self.ancestors.learn(&history, |other| [QUANTITY, NOTED].iter().all(|&at| has_same(other, at)));

        // The row before it was changed in the file: as last imported, or else as exported.
        let bases: Vec<_> = history.last().cloned().collect();
        // A spreadsheet may have written the last row's date back in another form.
        let has_latest_date = date.zip(latest).is_some_and(|(date, latest)| (date - latest).abs() < DATE_SLACK_S);
        let is_rewritten =
            |base: &Cells| has_latest_date && !base.0[UPDATED].is_empty() && base.0[QUANTITY] == cells.0[QUANTITY];
        let is_old = bases.iter().any(|base| has_same(base, QUANTITY) || is_rewritten(base));
        let is_disputed = is_disputed(supply, "quantity");
        let is_current = supply.value("quantity").is_some_and(|count| *count == quantity) && !is_disputed;
        let mut edit = Edit::default();
        if !is_old && !is_current {
            edit.set.insert("quantity".into(), quantity.into());
        }
        let is_new = |at: usize| row.has(CELLS[at]) && bases.iter().all(|base| base.0[at] != cells.0[at]);
        let changes_notes = is_new(NOTED) && !(bases.is_empty() && row.get(NOTES).is_empty());
        if changes_notes && supply.pending.iter().any(|field| field == NOTES) {
            return Err(Problem::invalid(say!("exchange.notes_on_their_way")));
        }
        let changes_notes = changes_notes || history.has_other_columns_than(row);
        let merged = notes(row, supply, &history, &bases);
        // A sheet with a blank unit does not say that there is none.
        let unit = Some(row.get("unit")).filter(|unit| is_new(UNIT) && (is_export || !unit.is_empty()));
        for (name, new) in [("unit", unit), (NOTES, changes_notes.then_some(&*merged.notes))] {
            if let Some(new) = new.filter(|new| label([*new]) != label([&*field(supply, name)])) {
                edit.set.insert(name.into(), new.into());
            }
        }

        let recounted = edit.set.contains_key("quantity").then_some(QUANTITY);
        let replaces = recounted.is_some() || (changes_notes && merged.replaces);
        let is_dated_later = date.zip(latest).is_some_and(|(date, latest)| date > latest);
        if replaces && !is_dated_later && history.was_saved_after(self.import, row, recounted) {
            return Err(Problem::invalid(say!("exchange.older_file", name = field(supply, "item"))));
        }
        let goes_back = |&at: &usize| {
            edit.set.contains_key(CELLS[at]) && history.earlier(row, at == NOTED).any(|it| has_same(it, at))
        };
        let back: Vec<_> = [UNIT, QUANTITY, NOTED].into_iter().filter(goes_back).collect();
        if !back.is_empty() && !self.ancestors.have_seen(&history) && (is_export || !self.has_new_count) {
            let values: Vec<_> =
                back.iter().map(|&at| format!("{}: {}", CELLS[at], field(supply, CELLS[at]))).collect();
            let advice = say!("exchange.supply_goes_back", item = field(supply, "item"), values = values.join(", "));
            return if self.may_wait { Ok(None) } else { Err(Problem::invalid(advice)) };
        }
        let counts = values_here(supply, "quantity");
        let later = if is_export { Vec::new() } else { self.counts_after(row, supply, &bases).await };
        // It may be the same file again, whose author has not seen the other count, or a recount that agrees with it.
        if is_old && is_disputed && !is_export && later.is_empty() {
            return Err(Problem::invalid(say!("exchange.cannot_settle")));
        }

        let is_unprecedented = history.all().all(|other| !has_same(other, QUANTITY));
        self.has_new_count |= !is_export && is_unprecedented && edit.set.contains_key("quantity");
        let mut kept = Vec::new();
        if edit.set.contains_key("quantity") {
            let is_unknown_to_the_file = |count: &&ValueView| {
                let count = text(&count.value);
                bases.iter().all(|it| it.0[QUANTITY] != digest(&count))
                    && row.get("disputed").split("; ").all(|other| other != count)
            };
            let unknown: Vec<_> = counts.iter().filter(is_unknown_to_the_file).collect();
            if is_export && !unknown.is_empty() {
                kept.extend(unknown.iter().filter_map(|count| count.by));
                self.import.remark(row.line, say!("exchange.both_counts_kept", count = text(&unknown[0].value)));
            } else if let Some(first) = later.first() {
                kept.extend(later.iter().filter_map(|count| count.by));
                self.import.remark(row.line, say!("exchange.later_count_kept", count = text(&first.value)));
            } else if !counts.is_empty() {
                let counts: Vec<_> = counts.iter().map(|count| text(&count.value)).collect();
                let remark = say!("exchange.replaces_count", item = field(supply, "item"), count = counts.join(", "));
                self.import.remark(row.line, remark);
            }
        } else if !is_current {
            self.import.remark(row.line, say!("exchange.counted_before", count = count));
        }
        if changes_notes && merged.keeps_others {
            self.import.remark(row.line, say!("exchange.later_notes_kept"));
        }
        if history.has_other_columns_than(row) {
            self.import.remark_if_not_cleared(row, &merged);
        }
        let fate = if edit.set.is_empty() { Fate::AlreadyHere } else { Fate::Changed };
        edit.set.extend(merged.said.map(|said| (SAID.into(), said)));
        if !self.import.dry_run && (!is_old || !edit.set.is_empty()) {
            remember(&mut edit, Some(supply), mark, stored(row, cells, self.import, mark, date.or(latest)));
            let mut seen = seen(supply, |name| edit.set.contains_key(name));
            seen.retain(|by| !kept.contains(by));
            edit.unset.extend(edit.set.extract_if(.., |_, value| value == "").map(|(name, _)| name));
            self.import.device.edit(supply.id, edit, seen, random_text()).await?;
        }
        Ok(Some(fate))
    }

    /// The counts that the desk has made, or changed by amounts, after a row's date or after its file was saved.
    /// A time in the future holds up no row.
    async fn counts_after<'a>(&mut self, row: &Row, supply: &'a RecordView, bases: &[Cells]) -> Vec<&'a ValueView> {
        let imports = seen(supply, |name| name == IMPORTED);
        let saved_at = self.import.saved_at.filter(|_| !row.is_exported());
        let is_after_row = |at| {
            is_dated_before(row, Some(at), self.import.now) || saved_at.is_some_and(|saved| saved + SAVED_SLACK_S <= at)
        };
        // The last amount may be as late as the record's latest update. Only the log can say, and that takes long to read.
        let device = &self.import.device;
        let changed_at = device.now().saturating_sub_unsigned(supply.age.seconds);
        let mut added_at = None;
        if has_amounts(supply) && is_after_row(changed_at) {
            added_at = device.handle.last_amount(&mut self.amounts, supply.id).await;
        }
        let is_later = |count: &&ValueView| {
            let is_as_imported = (count.counted.is_none() && count.by.is_none_or(|by| imports.contains(&by)))
                || bases.iter().any(|it| it.0[QUANTITY] == digest(&text(&count.value)));
            let at = match count.counted {
                Some(_) => added_at.map_or(changed_at, |added_at| added_at.0.max(count.at).min(changed_at)),
                None => count.at,
            };
            !is_as_imported && !count.removed && at <= self.import.now.saturating_add(DAY_S) && is_after_row(at)
        };
        values_here(supply, "quantity").iter().filter(is_later).collect()
    }

    /// The date of the latest sheet that has been imported. One that is in the future is a slip, and holds up no other.
    fn latest_date(&self, supply: &RecordView) -> Option<i64> {
        let dates = values_here(supply, IMPORTED).iter().filter_map(|imported| imported.value[1].as_i64());
        dates.filter(|&date| date <= self.import.now.saturating_add(DAY_S)).max()
    }

    async fn add(&mut self, row: &Row, quantity: i64, cells: &Cells) -> Outcome<Fate> {
        let named = ["place", "item", "unit", NOTES].into_iter().filter(|column| !row.get(column).is_empty());
        let fields = named.map(|column| (column.into(), row.get(column).into()));
        let stored = stored(row, cells, self.import, IMPORTED, date(row, self.import.now));
        let said = notes::merge(row, "", Some(Default::default()), |_| false).said.map(|said| (SAID.into(), said));
        let fields = fields.chain([("quantity".into(), quantity.into()), (IMPORTED.into(), stored)]).chain(said);
        let id = match self.import.dry_run {
            true => None,
            false => Some(self.import.device.create(Kind::Supply, None, fields.collect(), random_text()).await?.record),
        };
        self.claim(
            id.map_or_else(|| label(["place", "item", "unit"].map(|it| row.get(it))), |id| id.to_string()),
            row,
        )?;
        self.by_place.entry(label([row.get("place")])).or_default().push(Stock {
            id,
            is_ours: true,
            camp: String::new(),
            item_and_unit: Some((row.get("item").to_lowercase(), row.get("unit").to_lowercase())),
            imported: Vec::new(),
        });
        Ok(Fate::Added)
    }
}
