//! Rosters, supplies and people as spreadsheets.
//!
//! An import reads the file (`rows`), finds the entry that each row is about (`matching`), decides what the row does to
//! it (`merge` and `plan`), and keeps every decision (`packed`). Only then does it write
//! (`apply`). All but the last step are pure functions.

mod accounting;
mod apply;
mod cells;
mod columns;
mod doubles;
mod doubts;
pub mod export;
pub(super) mod held;
pub(super) mod left_out;
mod matching;
mod merge;
mod packed;
mod people;
mod plan;
mod rows;
mod stand_ins;
mod stay;
mod stored;
#[cfg(test)]
mod tests;
mod twins;
mod wording;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::body::Bytes;
use floodline_api::{Kind, RecordId};
use floodline_sheets::{Answers, Column, DateOrder, Flaw, Heading, Question, Sex, Sheet, Usage, comparable};
use serde::{Deserialize, Serialize};

use self::apply::Unwritten;
use self::cells::Cell;
pub(super) use self::cells::Exported;
pub(super) use self::columns::is_alarming;
pub use self::doubts::UnclearCell;
use self::left_out::Facts;
use self::packed::Plan;
pub use self::people::status_called;
use self::rows::Rows;
pub(super) use self::rows::{MAX_SHORT_NOTE_CHARS, is_withheld, is_yes_or_no};
pub use self::stand_ins::is_spent;
use self::stored::Mark;
pub use self::stored::{IMPORTED, date_of_row};
pub use self::twins::{Keyless, TwinGuest, Twins, is_keyless};
use super::understanding::Reader;
use super::{CODE_DIGITS, Fate, Import, Progress, ROWS_AHEAD, Subject, pfif, pfif_in};
use crate::device::Device;
use crate::fields::field;
use crate::problem::{Outcome, Problem};
use crate::unread::Clearing;

/// A large file is planned a few places at a time, with about this many rows, since their records take 5 KB a row.
const ROWS_A_PLAN: usize = 5000;
/// Each takes another reading of the file.
const MAX_FURTHER_TABLES: usize = 8;
/// A column of age groups must not crowd the other remarks out of the report.
const MAX_AGES_REMARKED_ON: usize = 20;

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
    pub clearing: Clearing,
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
    /// The rows that have these cells are left out until they have been answered.
    #[serde(default)]
    pub unclear: Vec<UnclearCell>,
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
    let answers = Answers { means: doubts::answers(&options.answers.means, subject)?, ..options.answers.clone() };
    let (now, shown) = (import.now, options.shown.clone().filter(|_| !import.dry_run));
    let read = tokio::task::spawn_blocking(move || {
        let first = read(&file, subject, &answers, now);
        let further = first.iter().filter(|_| subject != Subject::Supplies);
        let further = Vec::from_iter(further.flat_map(|(first, _)| further_tables(&file, first, now)));
        (blake3::hash(&file), first, further)
    });
    let (file, read, further) = read.await.expect("reading a sheet does not panic");
    let ((sheet, columns), mut plan) = (read?, Plan::default());
    let sheet = sheet.with_earliest_now(import.device.handle.time().earliest);
    describe(import, &sheet, columns)?;
    let Answers { dates, decimal, m_is, means, .. } = sheet.answers();
    plan.depends_on(format!("{file} {:?} {dates:?} {decimal:?} {m_is:?} {means:?}", sheet.positions()));
    let code = &file.to_hex()[..CODE_DIGITS];
    let reader = Reader::new(&sheet, code, &pfif::fleet_mark(&import.device));
    if is_person_finders(columns) {
        return import_person_finders(import, sheet, reader, plan, shown).await;
    }
    describe_rows(import, &sheet, subject);
    let mut facts = if subject == Subject::Supplies { Vec::new() } else { left_out::read(&sheet, &reader, import) };
    facts.extend(further.iter().flat_map(|table| left_out::read(table, &reader, import)));
    let people = || sheet.rows().filter(|_| subject != Subject::Supplies);
    let keys = |row| [stand_ins::key_of_cells(row)].into_iter().chain(stand_ins::key_of_text(row, &reader.unread(row)));
    let row_keys = Vec::from_iter(people().flat_map(|row| keys(row).map(move |key| (row.line(), key))));
    let repeats = doubles::repeated_rows(people());
    match subject {
        Subject::People => plan_people(import, sheet, &reader, options, &mut plan).await?,
        Subject::Rosters => plan_entries(import, sheet, &reader, Kind::Roster, options, &mut plan).await?,
        Subject::Supplies => plan_entries(import, sheet, &reader, Kind::Supply, options, &mut plan).await?,
    };
    doubles::remark(import, repeats, &facts, &plan.lines(|fate| fate == Some(Fate::Added))).await?;
    let (mut perhaps_erased, at_fault) =
        (plan.lines(|fate| fate == Some(Fate::PerhapsErased)), plan.lines(|fate| fate.is_none()));
    perhaps_erased
        .extend(held::of_erased_guests(&import.device, facts.iter().filter(|it| at_fault.contains(&it.line))).await?);
    let unquoted =
        |it: &Facts| if perhaps_erased.contains(&it.line) { it.clone().without_its_text() } else { it.clone() };
    let (whole_facts, facts) = (&facts, Vec::from_iter(facts.iter().map(unquoted)));
    if import.dry_run || shown.is_some() {
        let marks = left_out::honour(import, &facts, &plan.lines(Fate::is_left_out), true).await?;
        plan.depends_on(format!("{marks:?}"));
        import.progress().plan = plan.digest();
    }

    let has_changed = shown.is_some_and(|shown| shown != plan.digest());
    let is_dry = import.dry_run || has_changed;
    import.progress().dry_run = is_dry;
    let Unwritten { left_out, erased } = apply::apply(import, plan.into_decisions(), is_dry).await?;
    if !is_dry {
        let imported = row_keys.into_iter().filter(|(line, _)| !left_out.contains(line) && !erased.contains(line));
        stand_ins::withdraw(&import.device, imported.map(|(_, key)| key).collect()).await?;
        held::hold(
            &import.device,
            whole_facts
                .iter()
                .filter(|it| erased.contains(&it.line) || perhaps_erased.contains(&it.line))
                .cloned()
                .collect(),
        )
        .await?;
    }
    left_out::honour(import, &facts, &left_out, is_dry).await?.report(import);
    let progress = import.progress().clone();
    assert_eq!(progress.rows_done(), progress.rows, "every row is counted once");
    if has_changed { Err(Problem::invalid(say!("exchange.plan_has_changed"))) } else { Ok(()) }
}

/// PFIF's importer streams, and so has no plan to keep. A dry run of it shows whether it would still do what was `shown`.
async fn import_person_finders(
    import: &Import,
    sheet: Sheet,
    reader: Reader,
    mut plan: Plan,
    shown: Option<String>,
) -> Outcome<()> {
    let sheet = Arc::new((sheet, reader));
    let mut digest = |check: &Import| {
        let Progress { added, changed, already_here, expired, bad, bad_rows, remarks, unread, .. } =
            check.progress().clone();
        plan.depends_on(format!(
            "{added} {changed} {already_here} {expired} {bad} {bad_rows:?} {remarks:?} {unread:?}"
        ));
        check.progress().plan = plan.digest();
    };
    if let Some(shown) = shown {
        let (device, clearing) = (import.device.clone(), import.clearing.clone());
        let check = Import { latest: Default::default(), device, dry_run: true, now: import.now, clearing };
        *check.progress() = Progress { dry_run: true, ..import.progress().clone() };
        as_pfif(&check, sheet.clone()).await?;
        digest(&check);
        if check.progress().plan != shown {
            *import.progress() = check.progress().clone();
            return Err(Problem::invalid(say!("exchange.plan_has_changed")));
        }
    }
    as_pfif(import, sheet).await?;
    if import.dry_run {
        digest(import);
    }
    Ok(())
}

fn is_person_finders(columns: &[Column]) -> bool {
    columns[0].name == columns::PERSON_FINDER[0].name
}

async fn plan_people(import: &Import, sheet: Sheet, reader: &Reader, options: Options, plan: &mut Plan) -> Outcome<()> {
    if !sheet.has("seen") && options.status.as_deref() != Some("missing") {
        import.remark(1, say!("exchange.undated_sightings"));
    }
    if let Some(row) = sheet.rows().find(|&row| people::has_row_number(row, people::SHORT_NUMBER_DIGITS)) {
        import.remark(row.line(), say!("exchange.row_numbers", heading = row.heading("id").unwrap_or_default()));
    }
    let literal = sheet.literal();
    let (mut rows, mut claimed) =
        (people::plan(&sheet, &literal, reader, &options, import.now).peekable(), BTreeSet::new());
    while rows.peek().is_some() {
        let part = rows.by_ref().take(people::ROWS_A_CHECK).collect();
        let part = people::check(&import.device, part, &mut claimed, &options).await?;
        part.into_iter().for_each(|decision| plan.push(decision));
    }
    Ok(())
}

/// For guests or supplies.
async fn plan_entries(
    import: &Import,
    sheet: Sheet,
    reader: &Reader,
    kind: Kind,
    options: Options,
    plan: &mut Plan,
) -> Outcome<()> {
    let now = import.now;
    let (camp, fleet) = (import.device.camp().into(), pfif::fleet_mark(&import.device));
    let mut context = Context { kind, options, camp, fleet, now };
    let mut rows = rows::read(&sheet, kind, &context.fleet, now);
    for from in sheet.rows().filter(|_| kind == Kind::Roster) {
        if let Ok(at) = rows.good.binary_search_by_key(&from.line(), |row| row.line) {
            rows.good[at].unread = reader.unread(from);
        }
    }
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
            views.iter_mut().for_each(|view| twins.add_amounts(view));
        }
        for decision in plan::plan(rows, &views, &context) {
            plan.push(decision);
            tokio::task::coop::consume_budget().await;
        }
    }
    Ok(())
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

/// The tables under a sheet's first, as lists of people. Their rows are left out, so they are read only for their facts.
fn further_tables(file: &[u8], first: &Sheet, now: i64) -> Vec<Sheet> {
    let start =
        |row: floodline_sheets::Row| if let Some(Flaw::OtherTable { line }) = row.flaw() { Some(line) } else { None };
    let starts: BTreeSet<_> =
        if first.questions().is_empty() { first.rows().filter_map(start).collect() } else { [].into() };
    let table = |line| {
        let mut answers = Answers { headings: Some(line), columns: BTreeMap::new(), ..first.answers().clone() };
        let (sheet, _) = read(file, Subject::People, &answers, now).ok()?;
        // Nobody is asked about such a table, so whatever is in doubt is not understood.
        for question in sheet.questions() {
            if let Question::Column { column, .. } = question {
                answers.columns.insert(column.clone(), String::new());
            }
        }
        (answers.dates, answers.m_is) = (Some(DateOrder::DayFirst), answers.m_is.or(Some(Sex::Other)));
        let (sheet, columns) = read(file, Subject::People, &answers, now).ok()?;
        (sheet.questions().is_empty() && !is_person_finders(columns)).then_some(sheet)
    };
    starts.into_iter().take(MAX_FURTHER_TABLES).filter_map(table).collect()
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
        unclear: Vec::new(),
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

/// Reports the cells that need an answer, and the ages that cannot be read.
fn describe_rows(import: &Import, sheet: &Sheet, subject: Subject) {
    let unclear = doubts::list(sheet, subject, import.now);
    if let Some(layout) = &mut import.progress().layout {
        layout.unclear = unclear;
    }
    let people = sheet.rows().filter(|row| subject != Subject::Supplies && row.flaw().is_none());
    let mut ages = people.filter_map(|row| Some((row.line(), rows::unclear_age(row, import.now)?)));
    for (line, age) in ages.by_ref().take(MAX_AGES_REMARKED_ON) {
        import.remark(line, say!("exchange.unclear_age", cell = age));
    }
    if let Some((line, _)) = ages.next() {
        import.remark(line, say!("exchange.more_unclear_ages", count = 1 + ages.count()));
    }
}

async fn as_pfif(import: &Import, file: Arc<(Sheet, Reader)>) -> Outcome<()> {
    let (sheet, code) = (&file.0, file.1.import.clone());
    let (facts, lines) = (left_out::read_person_finders(sheet), sheet.rows().map(|row| row.line()).collect());
    let (sender, elements) = tokio::sync::mpsc::channel(ROWS_AHEAD);
    let sending = tokio::task::spawn_blocking(move || {
        let (sheet, reader) = &*file;
        let around = || reader.around().map(|(label, text)| (label.into(), text.into()));
        let elements = sheet.rows().flat_map(people::elements).map(|mut element| {
            element.unknown.extend(around().filter(|_| element.flaw.is_none()).collect::<Vec<_>>());
            element
        });
        elements.map_while(|it| sender.blocking_send(Ok(it)).ok()).count()
    });
    pfif_in::import(import, elements, &code).await?;
    let (sent, done) = (sending.await.expect("reading rows does not panic"), import.progress().rows_done());
    assert_eq!(done, sent as u64, "every person and every note is counted once");
    left_out::honour(import, &facts, &lines, import.dry_run).await?.report(import);
    Ok(())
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
    let by_place = BTreeMap::from_iter(rows.good.iter().map(|row| (row.place_key(), row)));
    let mut all = device.every(kind);
    while let Some(summary) = all.next().await? {
        let view = device.filled_in(summary, |field| field == "place").await?;
        // An erased guest has no marks, and may have been all that their renamed roster had of the file.
        if !view.erased.is_empty() {
            let (keys, camp) = (Twins::record_keys(&view), floodline_api::Place::of(&view).camp);
            let was_there = |row| twins::roster_keys(row, &camp).iter().any(|key| keys.contains(key));
            for (place, _) in by_place.iter().filter(|(_, row)| was_there(row)) {
                records.entry(place.clone()).or_default().insert(view.id);
            }
        }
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
