//! Rows of a spreadsheet become stocktakes. A row that is just as it was last imported or exported changes nothing.

use std::collections::BTreeMap;

use floodline_api::{Edit, Kind, RecordId, RecordView, ValueView};
use serde_json::{Value, json};
use tokio::sync::mpsc::Receiver;

use super::digests::{Digests, EDITED, IMPORTED, digest};
use super::sheet::Row;
use super::sheet_out::on_one_line;
use super::{Fate, Import, label};
use crate::entry::{NOTES, instant};
use crate::fields::{field, is_disputed, seen, text, values_here};
use crate::problem::{Outcome, Problem};
use crate::random_text;

/// The cells that a row's digests are of. They are stored, so their order cannot change.
pub const CELLS: [&str; 6] = ["place", "item", "unit", "quantity", "notes", "updated"];
const PLACE: usize = 0;
const ITEM: usize = 1;
const QUANTITY: usize = 3;
const NOTED: usize = 4;
const UPDATED: usize = 5;
type Cells = Digests<{ CELLS.len() }>;

const DAY_S: i64 = 24 * 60 * 60;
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
}

pub async fn import(import: &Import, mut rows: Receiver<Outcome<Row>>) -> Outcome<()> {
    let mut supplies =
        Supplies { import, by_place: BTreeMap::new(), renamed: BTreeMap::new(), counted: BTreeMap::new() };
    let mut all = import.device.every(Kind::Supply);
    while let Some(view) = all.next().await? {
        let view = import.device.filled_in(view, |field| CELLS[..QUANTITY].contains(&field)).await?;
        for cells in Cells::all_in(&view, IMPORTED) {
            if cells.0[PLACE] != digest(&field(&view, "place")) && import.is_of_this_camp(&view) {
                supplies.renamed.insert(cells.to_text(), view.id);
            }
        }
        let lower = |name| field(&view, name).trim().to_lowercase();
        let is_whole = !view.pending.iter().any(|field| field == "item" || field == "unit");
        supplies.by_place.entry(label([&*field(&view, "place")])).or_default().push(Stock {
            id: Some(view.id),
            is_ours: import.is_of_this_camp(&view),
            camp: view.camp.clone().unwrap_or_default(),
            item_and_unit: is_whole.then(|| (lower("item"), lower("unit"))),
            imported: Cells::all_in(&view, IMPORTED).collect(),
        });
    }
    while let Some(row) = rows.recv().await.transpose()? {
        import.tally(row.line, supplies.take(&row).await)?;
    }
    Ok(())
}

/// A row's `updated` in seconds since 1970, if it is an ISO 8601 date or time.
fn date(row: &Row) -> Option<i64> {
    let as_utc = |time: jiff::civil::DateTime| jiff::tz::Offset::UTC.to_timestamp(time).ok();
    instant(row.get("updated")).or_else(|| Some(as_utc(row.get("updated").parse().ok()?)?.as_second()))
}

/// A date with no time could be any time in that day.
fn is_dated_before(row: &Row, other: Option<i64>) -> bool {
    let span = if row.get("updated").contains(':') { DATE_SLACK_S } else { DAY_S };
    date(row).zip(other).is_some_and(|(date, other)| date + span <= other)
}

/// The value of `IMPORTED`: the row's digests, and its date or else that of an earlier sheet.
fn as_imported(row: &Row, cells: &Cells, earlier: Option<i64>) -> Value {
    json!([cells.to_text(), date(row).or(earlier)])
}

impl Supplies<'_> {
    async fn take(&mut self, row: &Row) -> Outcome<Fate> {
        row.check()?;
        let quantity = row.get("quantity").strip_suffix(".0").unwrap_or(row.get("quantity")).parse::<i64>();
        let quantity = quantity.map_err(|_| Problem::invalid(say!("exchange.not_a_number", field = "quantity")))?;
        let cells = Cells::of(CELLS.map(|cell| row.get(cell)));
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
                return Ok(Fate::AlreadyHere);
            }
            (None, [], None) => {
                if stocks.iter().any(|stock| stock.is_ours && stock.item_and_unit.is_none()) {
                    return Err(Problem::invalid(say!("exchange.stock_on_its_way")));
                }
                if let Some(other) = others.first() {
                    self.import.remark(row.line, say!("exchange.kept_apart", camp = other.camp));
                }
                return self.add(row, quantity, &cells).await;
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
        Ok(self.import.device.read(id).await?.filter(|supply| {
            let is_same = |at: usize| {
                let (cell, own) = (row.get(CELLS[at]), field(supply, CELLS[at]));
                let is_unknown = at > ITEM && (cell.is_empty() || own.is_empty());
                is_unknown
                    || label([cell]) == label([&*own])
                    || as_exported.as_ref().is_some_and(|it| it.0[at] == cells.0[at])
            };
            supply.kind == Some(Kind::Supply) && (0..QUANTITY).all(is_same)
        }))
    }

    /// A second row for one supply could be a recount or a second pile, so it is not guessed at.
    fn claim(&mut self, supply: String, row: &Row) -> Outcome<()> {
        match *self.counted.entry(supply).or_insert(row.line) {
            line if line == row.line => Ok(()),
            line => Err(Problem::invalid(say!("exchange.counted_twice", line = line))),
        }
    }

    async fn count(
        &self,
        row: &Row,
        quantity: i64,
        cells: &Cells,
        supply: &RecordView,
        as_exported: Option<Cells>,
    ) -> Outcome<Fate> {
        let mark = if as_exported.is_some() { EDITED } else { IMPORTED };
        // The row before it was changed in the file: as last imported, or else as exported.
        let mut bases = match &as_exported {
            Some(_) => Cells::edits_in(row.get("version"), supply, mark),
            None => Cells::all_in(supply, mark).collect(),
        };
        bases.extend(as_exported.clone().filter(|_| bases.is_empty()));
        let is_as_before = |at: usize| bases.iter().any(|it| it.0[at] == cells.0[at]);
        let is_put_back = |at: usize| as_exported.as_ref().is_some_and(|it| it.0[at] == cells.0[at]);
        // Counts that differ can be settled by counting again, even if the answer is one of them.
        let is_disputed = is_disputed(supply, "quantity");
        let later = if as_exported.is_none() { self.counts_after(row, supply, &bases) } else { Vec::new() };
        let could_settle = is_disputed && later.is_empty();
        let is_old = is_as_before(QUANTITY) && (as_exported.is_some() || (is_as_before(UPDATED) && !could_settle));
        let is_current = supply.value("quantity").is_some_and(|count| *count == quantity) && !is_disputed;
        let (count, latest) = (field(supply, "quantity"), self.latest_date(supply));
        if as_exported.is_none() && is_dated_before(row, latest) {
            self.import.remark(row.line, say!("exchange.older_count", count = count));
            return Ok(Fate::AlreadyHere);
        }

        let (mut edit, mut kept) = (Edit::default(), Vec::new());
        if !is_old && !is_current {
            edit.set.insert("quantity".into(), quantity.into());
            let is_unknown_to_the_file = |count: &&ValueView| {
                let count = text(&count.value);
                bases.iter().all(|it| it.0[QUANTITY] != digest(&count))
                    && row.get("disputed").split("; ").all(|other| other != count)
            };
            let unknown: Vec<_> = values_here(supply, "quantity").iter().filter(is_unknown_to_the_file).collect();
            let imports = seen(supply, |name| name == IMPORTED);
            if as_exported.is_some() && !unknown.is_empty() {
                kept.extend(unknown.iter().filter_map(|count| count.by));
                self.import.remark(row.line, say!("exchange.both_counts_kept", count = text(&unknown[0].value)));
            } else if let Some(first) = later.first() {
                kept.extend(later.iter().filter_map(|count| count.by));
                self.import.remark(row.line, say!("exchange.later_count_kept", count = text(&first.value)));
            } else if !bases.is_empty() && unknown.iter().any(|it| it.by.is_some_and(|by| !imports.contains(&by))) {
                self.import.remark(row.line, say!("exchange.replaces_count", count = count));
            }
        } else if !is_current {
            self.import.remark(row.line, say!("exchange.counted_before", count = count));
        }
        for (at, name) in CELLS.into_iter().enumerate().filter(|(_, name)| ["unit", NOTES].contains(name)) {
            if row.get(name).is_empty() || is_as_before(at) {
                continue;
            }
            let new = if name == NOTES { self.notes(row, supply, &bases) } else { row.get(name).into() };
            if label([&*new]) != label([&*field(supply, name)]) {
                edit.set.insert(name.into(), new.into());
            }
        }
        if (0..CELLS.len()).any(|at| edit.set.contains_key(CELLS[at]) && is_put_back(at)) {
            self.import.remark(row.line, say!("exchange.put_back"));
        }
        let fate = if edit.set.is_empty() { Fate::AlreadyHere } else { Fate::Changed };
        if !self.import.dry_run && (!is_old || !edit.set.is_empty()) {
            let remembered =
                as_exported.map_or_else(|| as_imported(row, cells, latest), |_| cells.as_edit_of(row.get("version")));
            edit.set.insert(mark.into(), remembered);
            let mut seen = seen(supply, |name| edit.set.contains_key(name));
            seen.retain(|by| !kept.contains(by));
            self.import.device.edit(supply.id, edit, seen, random_text()).await?;
        }
        Ok(fate)
    }

    /// What a row makes of a supply's notes. Of several values, it settles only those that its export showed.
    fn notes(&self, row: &Row, supply: &RecordView, bases: &[Cells]) -> String {
        let flat = |notes: &str| on_one_line([notes.into()]);
        let was_in_file =
            |notes: &str| bases.iter().any(|it| [digest(notes), digest(&flat(notes))].contains(&it.0[NOTED]));
        let disputed = format!("; {}; ", row.get("disputed"));
        let values = values_here(supply, NOTES).iter().map(|notes| text(&notes.value));
        let mut present: Vec<_> =
            values.filter(|notes| !notes.is_empty() && !disputed.contains(&format!("; {}; ", flat(notes)))).collect();
        present.dedup();
        let notes = row.notes_over(&present.join("; "), was_in_file);
        if row.is_exported() && notes != row.get(NOTES) {
            self.import.remark(row.line, say!("exchange.later_notes_kept"));
        }
        notes
    }

    /// The counts that came from no sheet, and were made after a row's date. A time in the future holds up no row.
    fn counts_after<'a>(&self, row: &Row, supply: &'a RecordView, bases: &[Cells]) -> Vec<&'a ValueView> {
        let imports = seen(supply, |name| name == IMPORTED);
        let is_later = |count: &&ValueView| {
            count.by.is_some_and(|by| !imports.contains(&by))
                && !count.removed
                && bases.iter().all(|it| it.0[QUANTITY] != digest(&text(&count.value)))
                && count.at <= self.import.now.saturating_add(DAY_S)
                && is_dated_before(row, Some(count.at))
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
        let fields =
            fields.chain([("quantity".into(), quantity.into()), (IMPORTED.into(), as_imported(row, cells, None))]);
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
