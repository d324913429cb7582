//! Rosters, supplies and people as spreadsheets.
//!
//! An import reads the file (`rows`), finds the entry that each row is about (`matching`), decides what the row does to
//! it (`merge` and `plan`), and only then writes (`apply`). All but the last step are pure functions.

mod apply;
mod cells;
mod columns;
pub mod export;
mod matching;
mod merge;
mod people;
mod plan;
mod refusals;
mod rows;
mod stored;
#[cfg(test)]
mod tests;
mod twins;
mod wording;

use std::collections::{BTreeMap, BTreeSet};

use axum::body::Bytes;
use floodline_api::{Kind, RecordId};
use floodline_sheets::{Answers, Column, Heading, Question, Sheet, Usage, comparable};
use serde::{Deserialize, Serialize};

use self::cells::Cell;
use self::rows::Rows;
use self::stored::Mark;
pub use self::stored::{IMPORTED, date_of_row};
pub use self::twins::Twins;
use super::{Import, Progress, ROWS_AHEAD, Subject, pfif, pfif_in};
use crate::device::Device;
use crate::fields::field;
use crate::problem::{Outcome, Problem};

/// A large file is planned a few places at a time, with about this many rows, since their records take 5 KB a row.
const ROWS_A_PLAN: usize = 5000;

/// What a person has said about a sheet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Options {
    #[serde(flatten)]
    pub answers: Answers,
    /// The file is the latest word, so its values replace any that differ. It is off unless a person asks, because an
    /// old file would then undo later work. See `journal/imports-that-do-not-guess.md`.
    pub replace: bool,
    pub namesakes: Option<Namesakes>,
    /// For people: the status of the rows that give none.
    pub status: Option<String>,
    /// The `plan` of the check that the person has seen. Nothing is written unless the file still has that plan.
    pub shown: Option<String>,
}

/// Who a row is, if it has a guest's name and too little else in common with them to be sure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Namesakes {
    Same,
    New,
}

/// How a sheet was read, for the person to check.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    pub columns: Vec<Heading>,
    /// The names of all the columns that this kind of sheet may have.
    pub wanted: Vec<String>,
    /// The position among `columns` of each of those that it has. The plan, its form and the import all go by this.
    #[serde(default)]
    pub positions: BTreeMap<String, usize>,
    /// The first lines, any of which could have the headings.
    #[serde(default)]
    pub top: Vec<(u64, String)>,
    /// The person's answers, and the conventions that the file itself has shown.
    pub answers: Answers,
    /// Nothing is written until these have been answered.
    pub questions: Vec<Question>,
}

/// What a plan depends on, besides the rows and the records.
struct Context {
    /// `Roster` or `Supply`.
    kind: Kind,
    options: Options,
    /// The importing device's camp, and its fleet's mark.
    camp: String,
    fleet: String,
    now: i64,
}

pub(super) async fn import(import: &Import, subject: Subject, file: Bytes, options: Options) -> Outcome<()> {
    if let Some(shown) = options.shown.as_ref().filter(|_| !import.dry_run) {
        let check =
            Import { latest: Default::default(), device: import.device.clone(), dry_run: true, now: import.now };
        plan_and_apply(&check, subject, file.clone(), options.clone()).await?;
        let checked = check.progress().clone();
        if checked.plan != *shown {
            *import.progress() = Progress { running: true, dry_run: true, ..checked };
            return Err(Problem::invalid(say!("exchange.plan_has_changed")));
        }
    }
    plan_and_apply(import, subject, file, options).await
}

async fn plan_and_apply(import: &Import, subject: Subject, file: Bytes, options: Options) -> Outcome<()> {
    let (answers, now) = (options.answers.clone(), import.now);
    let read = tokio::task::spawn_blocking(move || read(&file, subject, &answers, now));
    let (sheet, columns) = read.await.expect("reading a sheet does not panic")?;
    describe(import, &sheet, columns)?;
    if is_person_finders(columns) {
        return as_pfif(import, sheet).await;
    }
    let refusals = if subject == Subject::Supplies { Vec::new() } else { refusals::read(&sheet, now) };
    let left_out = match subject {
        Subject::People => import_people(import, sheet, options).await?,
        Subject::Rosters => import_entries(import, sheet, Kind::Roster, options).await?,
        Subject::Supplies => import_entries(import, sheet, Kind::Supply, options).await?,
    };
    refusals::honour(import, refusals, &left_out).await?;
    let progress = import.progress().clone();
    assert_eq!(progress.rows_done(), progress.rows, "every row is counted once");
    Ok(())
}

fn is_person_finders(columns: &[Column]) -> bool {
    columns[0].name == columns::PERSON_FINDER[0].name
}

/// Gives the lines of the rows that were left out.
async fn import_people(import: &Import, sheet: Sheet, options: Options) -> Outcome<BTreeSet<u64>> {
    if !sheet.has("seen") && options.status.as_deref() != Some("missing") {
        import.remark(1, say!("exchange.undated_sightings"));
    }
    if let Some(row) = sheet.rows().find(|&row| people::has_row_number(row, people::SHORT_NUMBER_DIGITS)) {
        import.remark(row.line(), say!("exchange.row_numbers", heading = row.heading("id").unwrap_or_default()));
    }
    let (literal, mut left_out) = (sheet.literal(), BTreeSet::new());
    let (mut plan, mut claimed) = (people::plan(&sheet, &literal, &options, import.now).peekable(), BTreeSet::new());
    while plan.peek().is_some() {
        let part = plan.by_ref().take(people::ROWS_A_CHECK).collect();
        let part = people::check(&import.device, part, &mut claimed, options.replace).await?;
        left_out.extend(apply::apply(import, part.into_iter()).await?);
    }
    Ok(left_out)
}

/// The same for guests or supplies.
async fn import_entries(import: &Import, sheet: Sheet, kind: Kind, options: Options) -> Outcome<BTreeSet<u64>> {
    let (now, mut left_out) = (import.now, BTreeSet::new());
    let (camp, fleet) = (import.device.camp().into(), pfif::fleet_mark(&import.device));
    let mut context = Context { kind, options, camp, fleet, now };
    let rows = rows::read(&sheet, kind, &context.fleet, now);
    drop(sheet);
    if let Some(row) = rows.good.iter().find(|row| row.version.is_none() && !row.texts[Cell::Id].is_empty()) {
        import.remark(row.line, say!("exchange.ids_are_not_kept"));
    }
    if let Some(row) = rows.good.iter().find(|row| row.as_of.is_none() && !row.texts[Cell::Updated].is_empty()) {
        import.remark(row.line, say!("exchange.date_is_unused", date = row.texts[Cell::Updated]));
    }
    let records = records_by_place(&import.device, &rows, kind).await?;
    for rows in rows.split_by_place(ROWS_A_PLAN) {
        let ids: BTreeSet<_> = rows.good.iter().filter_map(|row| records.get(&row.place_key())).flatten().collect();
        let mut views = Vec::new();
        for &id in ids {
            // Going on without a record that is known to exist could write a second one.
            views.push(import.device.read(id).await?.ok_or_else(Problem::no_answer)?);
        }
        // A record's age is as of when it was read, so an earlier time would make its last change seem earlier than it was.
        context.now = import.device.now();
        if kind == Kind::Supply {
            let (twins, _) = Twins::among(views.iter(), context.now);
            views.iter_mut().for_each(|view| twins.add_amounts(view, context.now));
        }
        left_out.extend(apply::apply(import, plan::plan(rows, &views, &context)).await?);
    }
    Ok(left_out)
}

fn read(file: &[u8], subject: Subject, answers: &Answers, now: i64) -> Outcome<(Sheet, &'static [Column])> {
    let now =
        jiff::ZonedDateTime::new(jiff::Timestamp::from_second(now).unwrap_or_default(), jiff::tz::TimeZone::system());
    let read = |columns| floodline_sheets::read(file, columns, answers, &now).map(|sheet| (sheet, columns));
    let sheet = match subject {
        Subject::Rosters => read(columns::GUESTS),
        Subject::Supplies => read(columns::SUPPLIES),
        Subject::People => match read(columns::PERSON_FINDER) {
            Ok((sheet, columns)) if sheet.has(columns[0].name) => Ok((sheet, columns)),
            _ => read(columns::PEOPLE),
        },
    };
    sheet.map_err(|cause| Problem::invalid(wording::unreadable(cause)))
}

/// Reports how the sheet was read. It fails if there are questions.
fn describe(import: &Import, sheet: &Sheet, columns: &[Column]) -> Outcome<()> {
    let mut headings = sheet.headings().to_vec();
    for heading in headings.iter_mut().filter(|it| is_person_finders(columns) && it.usage == Usage::Other) {
        let field = people::pfif_field(&heading.text, false).or(people::pfif_field(&heading.text, true));
        heading.usage = field.map_or(Usage::Unused, |field| Usage::As(field.into()));
        if field.is_none() {
            import.remark(1, say!("exchange.unknown_field", field = heading.text));
        }
    }
    import.progress().layout = Some(Layout {
        columns: headings,
        positions: sheet.positions(),
        top: sheet.top().to_vec(),
        wanted: columns.iter().map(|column| column.name.into()).collect(),
        answers: sheet.answers().clone(),
        questions: sheet.questions().to_vec(),
    });
    if !sheet.questions().is_empty() {
        return Err(Problem::invalid(sheet.questions().iter().map(wording::question).collect::<Vec<_>>().join(" ")));
    }
    import.progress().rows = sheet.rows().len() as u64;
    import.progress().passed_over = sheet.lines_that_are_not_data().len() as u64;
    sheet.remarks().iter().for_each(|(line, remark)| import.remark(*line, wording::remark(remark)));
    if !sheet.unread_sheets().is_empty() {
        import.remark(1, say!("exchange.unread_sheets", names = sheet.unread_sheets().join(", ")));
    }
    Ok(())
}

async fn as_pfif(import: &Import, sheet: Sheet) -> Outcome<()> {
    let (sender, elements) = tokio::sync::mpsc::channel(ROWS_AHEAD);
    tokio::task::spawn_blocking(move || {
        sheet.rows().flat_map(people::elements).all(|it| sender.blocking_send(Ok(it)).is_ok())
    });
    pfif_in::import(import, elements).await
}

/// For each of the file's places, the records that its rows could be about: those that they name, and those that have or
/// once had that place or those rows.
async fn records_by_place(device: &Device, rows: &Rows, kind: Kind) -> Outcome<BTreeMap<String, BTreeSet<RecordId>>> {
    let named: BTreeSet<_> =
        rows.good.iter().filter_map(|row| Some((row.entry_id()?.record, row.place_key()))).collect();
    let by_digest: BTreeMap<_, _> = rows.good.iter().map(|row| (row.digests[Cell::Place], row.place_key())).collect();
    let by_source: BTreeMap<_, _> = rows.good.iter().map(|row| (row.source[0], row.digests[Cell::Place])).collect();
    let mut records: BTreeMap<_, BTreeSet<_>> =
        by_digest.values().map(|place| (place.clone(), BTreeSet::new())).collect();
    let mut all = device.every(kind);
    while let Some(summary) = all.next().await? {
        let view = device.filled_in(summary, |field| field == "place").await?;
        let naming =
            named.range((view.id, String::new())..).take_while(|(id, _)| *id == view.id).map(|(_, place)| place);
        let marks = view.fields.iter().flat_map(|(field, values)| values.iter().filter_map(|it| Mark::read(field, it)));
        let places =
            |mark: Mark| [Some(mark.digests[Cell::Place]), mark.source.and_then(|it| by_source.get(&it).copied())];
        let former = marks.flat_map(places).filter_map(|place| by_digest.get(&place?));
        for place in naming.chain(former).chain([&comparable(&field(&view, "place"))]) {
            records.get_mut(place).map(|ids| ids.insert(view.id));
        }
    }
    Ok(records)
}
