//! People from a sheet. A row of an ordinary sheet is one report or one sighting, and changes no other news.
//! Person Finder's CSV has PFIF's fields and ids, so its rows are imported as PFIF is.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{
    CAMP, Edit, EntryId, IMPORT_KEY, Kind, MAX_LINKS_ASKED, RecordId, RecordView, SAME, SEEN_AT, WITHHELD, WITHHELD_AS,
};
use floodline_sheets::{Period, Row, Sheet, any_spelling, comparable, is_a_placeholder, one_line};
use serde_json::Value;

use super::cells::{is_same_note, note_parts};
use super::merge::is_marked;
use super::plan::{Decision, Fields, Write};
use super::{IMPORTED, Options, accounting, rows, stay, wording};
use crate::device::Device;
use crate::entry::rfc_3339;
use crate::exchange::Fate;
use crate::exchange::pfif::{Element, our_status};
use crate::exchange::understanding::Reader;
use crate::fields::{field, seen, text, values_here};
use crate::ids::fingerprint;
use crate::presence::Presence;
use crate::problem::{Outcome, Problem};
use crate::seen::Seen;
use crate::unread::Unread;
use crate::unscreened::SCREENED;

/// The desk's statuses, and what sheets call them. "Found" does not say whether somebody is alive, so it is not here.
pub const STATUSES: [(&str, &[&str]); 5] = [
    ("missing", &["missing", "not found", "still missing", "desaparecido", "desaparecida", "disparu", "disparue"]),
    ("alive", &["alive", "safe", "found alive", "found safe", "safe and well", "rescued", "evacuated", "vivo", "viva"]),
    ("injured", &["injured", "hurt", "hospitalised", "hospitalized", "in hospital", "herido", "herida"]),
    ("dead", &["dead", "deceased", "died", "found dead", "fallecido", "fallecida"]),
    ("reunited", &["reunited", "reunified"]),
];
/// What a row says that is not news of its person. A later list may have other texts here for the same row.
const DETAILS: [&str; 3] = ["text", "contact", "description"];

const UNNAMED: [&str; 4] = ["unknown", "unidentified", "unnamed", "desconocid"];

/// Says that an import has brought a request for "do not disclose", so that the same one does not undo a lifting.
pub const ASKED_TO_WITHHOLD: &str = "imported/asked";
/// Most rows have at most three keys to look up.
pub const ROWS_A_CHECK: usize = MAX_LINKS_ASKED / 3;
/// An id with this many digits may be a row's number, whatever the other rows have.
pub const SHORT_NUMBER_DIGITS: usize = 4;
/// No list is so long that its rows' numbers have more.
const MAX_ROW_NUMBER_DIGITS: usize = 6;
/// The columns that a row's fields are made of. A cell in any other is kept as a note.
const FIELD_COLUMNS: &str = "name|given name|middle name|family name|second family name|seen|place|camp|contact|\
    description|notes";

/// A row's decision, given that none of the file is here yet.
pub struct Planned {
    decision: Decision,
    /// Its `IMPORT_KEY`, the one that it has if its id is taken the other way, and the one that release 0.2.0 gave it.
    keys: Vec<EntryId>,
    /// The keys that it would have had with its time written more exactly or less, the likeliest first.
    /// A row that is left out has here the keys that an answer about its status could have given it.
    respellings: Vec<EntryId>,
    id: String,
    name: String,
    unread: Unread,
}

/// Stands for some of a row's fields, with `line` applied to each line of them.
fn digest(fields: &Fields, names: &[&str], line: impl Fn(&str) -> String) -> String {
    let whole = |name: &str| fields.get(name).map(text).unwrap_or_default().lines().map(&line).collect::<Vec<_>>();
    let texts: Vec<_> = names.iter().map(|name| comparable(&whole(name).join(" "))).collect();
    fingerprint(texts.iter().map(String::as_str))
}

/// A row's time as it counts in its `IMPORT_KEY`, which must stay as earlier releases make it.
fn time_as_written(row: Row) -> String {
    let text = |date: Period| if date.has_clock { rfc_3339(date.first) } else { date.day.to_string() };
    rows::recent_date(row, "seen").map(text).unwrap_or_default()
}

/// A row's time as a spreadsheet may write it back: without its seconds, or without a time of midnight.
fn time_as_resaved(row: Row) -> String {
    let to_the_minute = |date: Period| date_text(Period { first: date.first - date.first.rem_euclid(60), ..date });
    rows::recent_date(row, "seen").map(to_the_minute).unwrap_or_default()
}

/// Every other time from which a spreadsheet could have made this row's.
fn times_before_resaving(row: Row) -> Vec<String> {
    let Some(date) = rows::recent_date(row, "seen").filter(|date| date.first % 60 == 0) else { return Vec::new() };
    let seconds = if date.last - date.first > 60 { 0..1 } else { 1..60 };
    seconds.map(|second| rfc_3339(date.first + second)).collect()
}

fn key(identity: &str, nth: u32) -> String {
    fingerprint(["row", identity, &nth.to_string()])
}

/// The key of the next of a file's rows that have this identity.
fn next_key(identity: String, alike: &mut BTreeMap<String, u32>) -> String {
    key(&identity, *alike.entry(identity.clone()).and_modify(|nth| *nth += 1).or_default())
}

/// What two rows must share to be one record. `time` stands for the row's `SEEN_AT`.
fn identity(row: Row, fields: &Fields, tag: &str, time: &str) -> String {
    let mut fields = std::borrow::Cow::Borrowed(fields);
    if fields.get(SEEN_AT).is_some_and(|own| own != time) {
        fields.to_mut().insert(SEEN_AT.into(), time.into());
    }
    let fields = &*fields;
    // An age that comes from a date of birth changes every year.
    let born = row.date("born").filter(|_| row.text("age").is_empty());
    let age = born.map_or_else(|| digest(fields, &["age"], str::to_owned), |born| born.day.to_string());
    let mark = if row.is_literal() { WITHHELD } else { "" };
    let news = digest(fields, &["name", "sex", "status", "place", CAMP, SEEN_AT, mark], str::to_owned);
    // Two bodies called "Unknown", or two families' reports that give only a common name, are not one person.
    let is_vague = !fields.contains_key("age") || is_unnamed(row) || !text(&fields["name"]).contains(' ');
    let line = |line: &str| match note_parts(line).1 {
        _ if is_a_number_tag(line) => String::new(),
        _ if row.is_literal() => line.into(),
        cell => line[..line.len() - cell.len()].to_owned() + &any_spelling(cell),
    };
    age + &news + tag + &if is_vague { digest(fields, &DETAILS, line) } else { String::new() }
}

/// The keys that a row has with each status that an answer could give it.
fn keys_if_answered(row: Row, digits: usize, now: i64) -> Vec<EntryId> {
    let tag = if has_row_number(row, digits) { "" } else { row.text("id") };
    let records =
        STATUSES.iter().filter(|_| row.flaw().is_none()).filter_map(|(status, _)| record_as(row, status, now).ok());
    records
        .map(|(fields, _)| EntryId::imported_as(&key(&identity(row, &fields, tag, &time_as_written(row)), 0)))
        .collect()
}

/// `literal` is `sheet.literal()`.
pub fn plan<'a>(
    sheet: &'a Sheet,
    literal: &'a Sheet,
    reader: &'a Reader,
    options: &'a Options,
    now: i64,
) -> impl Iterator<Item = Planned> + 'a {
    let mut alike: [BTreeMap<String, u32>; 3] = Default::default();
    let (digits, mut alike_if_resaved) = (row_number_digits(sheet), BTreeMap::new());
    sheet.rows().zip(literal.rows()).map(move |(row, literal)| {
        let (mut fields, what) = match row.flaw().map_or_else(|| record(row, options, now), |it| Err(wording::flaw(it)))
        {
            Ok(record) => record,
            Err(reason) => {
                return Planned {
                    decision: Decision::left_out(row.line(), reason),
                    keys: Vec::new(),
                    respellings: keys_if_answered(row, digits, now),
                    id: String::new(),
                    name: String::new(),
                    unread: Unread::default(),
                };
            }
        };
        let id = row.text("id");
        let tag = if has_row_number(row, digits) { "" } else { id };
        let other_tag = if tag.is_empty() || id.parse::<f64>().is_err() { id } else { "" };
        let literal_tag = Some(literal.text("id")).filter(|id| id.parse::<f64>().is_err()).unwrap_or_default();
        let former = record(literal, options, now)
            .ok()
            .map(|(fields, _)| identity(literal, &fields, literal_tag, &time_as_written(literal)));
        let (written, resaved) = (time_as_written(row), time_as_resaved(row));
        let identities = [tag, other_tag].map(|tag| identity(row, &fields, tag, &written)).into_iter().chain(former);
        let keys: Vec<_> = identities.zip(&mut alike).map(|(identity, alike)| next_key(identity, alike)).collect();
        let alias =
            (resaved != written).then(|| next_key(identity(row, &fields, tag, &resaved), &mut alike_if_resaved));
        let alias = alias.map(|key| EntryId::imported_as(&key));
        // Release 0.3.0 wrote no alias, so its rows are found only by trying each second. That is worth it for the dead.
        let earlier = if fields["status"] == "dead" { times_before_resaving(row) } else { Vec::new() };
        let earlier = earlier.iter().map(|time| EntryId::imported_as(&key(&identity(row, &fields, tag, time), 0)));
        let respellings = alias.iter().cloned().chain(earlier).collect();
        let mark = format!("{IMPORTED}/{}", &digest(&fields, &DETAILS, str::to_owned)[..8]);
        fields.extend([(IMPORT_KEY.into(), keys[0].clone().into()), (mark, SCREENED.into())]);
        fields.extend(rows::is_withheld(row).then(|| (ASKED_TO_WITHHOLD.into(), true.into())));
        fields.extend(alias.map(|alias| (format!("{SAME}{alias}"), true.into())));
        date_by_death(row, &mut fields, now);
        fields.extend(Seen::zone_note(&fields));
        let kind = if fields["status"] == "missing" { Kind::Person } else { Kind::Sighting };
        let what = [what].into_iter().chain(details(&fields)).collect::<Vec<_>>().join("; ");
        let (name, write) = (text(&fields["name"]), Some(Write::Create(kind, fields)));
        Planned {
            decision: Decision {
                line: row.line(),
                fate: Ok(Fate::Added),
                remark: Some(what),
                write,
                waits: None,
                subject: None,
            },
            name,
            unread: reader.unread(row),
            keys: keys.iter().map(|key| EntryId::imported_as(key)).collect(),
            respellings,
            id: id.into(),
        }
    })
}

/// What a new record will hold besides its name, age, sex, status and place, for the plan to show.
fn details(fields: &Fields) -> impl Iterator<Item = String> {
    let shown = [CAMP, SEEN_AT, "contact", "description", "text"].into_iter();
    let texts =
        shown.filter_map(|field| Some((field, one_line(&text(fields.get(field)?))))).filter(|it| !it.1.is_empty());
    let mark = fields.contains_key(WITHHELD).then(|| say!("record.withheld"));
    mark.into_iter().chain(texts.map(|(field, text)| format!("{}: {text}", crate::words::term("field", field))))
}

/// Whether a text has the same lines as an earlier one, as a spreadsheet would write them back.
fn is_same_text(earlier: &str, later: &str) -> bool {
    let says_something =
        |line: &&str| !is_a_number_tag(line) && (later.contains(line) || !is_a_placeholder(note_parts(line).1));
    let [earlier, later] = [earlier, later].map(|text| Vec::from_iter(text.lines().filter(says_something)));
    earlier.len() == later.len() && later.iter().all(|line| earlier.iter().any(|it| is_same_note(it, line)))
}

/// The decision for a row whose record is here. Details that no import has brought before stand beside the record's.
fn plan_again(decision: Decision, view: &RecordView, replace: bool) -> Decision {
    let Some(Write::Create(_, mut set)) = decision.write else { return decision };
    let is_asked = set.remove(ASKED_TO_WITHHOLD).is_some() && (replace || !view.fields.contains_key(ASKED_TO_WITHHOLD));
    let is_known = set.keys().any(|field| field.starts_with(IMPORTED) && view.fields.contains_key(field));
    set.retain(|field, new| {
        let is_new = DETAILS.contains(&&**field)
            && values_here(view, field).iter().all(|it| !is_same_text(&text(&it.value), &text(new)));
        is_new || field.starts_with(IMPORTED)
    });
    let changes: Vec<_> = DETAILS.iter().filter_map(|&field| set.get(field).map(text)).collect();
    let (name, replaced) = (field(view, "name"), seen(view, |field| set.contains_key(field)));
    let (mut fate, mut remarks) = match changes.join(", ") {
        changes if changes.is_empty() || (is_known && !replace) => {
            set.clear();
            (Fate::AlreadyHere, Vec::new())
        }
        changes if replace || replaced.is_empty() => {
            (Fate::Changed, vec![say!("exchange.changes", name = name, changes = changes)])
        }
        changes => (Fate::Disputed, vec![say!("exchange.disputes", name = name, changes = changes)]),
    };
    let mut replaced = if replace { replaced } else { Vec::new() };
    if is_asked && !is_marked(view, WITHHELD) {
        set.extend([WITHHELD, ASKED_TO_WITHHOLD].map(|mark| (mark.into(), true.into())));
        set.insert(WITHHELD_AS.into(), vec![name.clone()].into());
        replaced.extend(seen(view, |field| field.starts_with(WITHHELD)));
        remarks.push(say!("exchange.changes", name = name, changes = say!("record.withheld")));
        fate = if fate == Fate::AlreadyHere { Fate::Changed } else { fate };
    }
    let edit = Edit { set, seen: Some(replaced), version: Some(view.version), ..Edit::default() };
    let write = (!edit.set.is_empty()).then_some(Write::Edit(view.id, edit));
    Decision {
        line: decision.line,
        fate: Ok(fate),
        remark: write.is_some().then(|| remarks.join(" ")),
        write,
        waits: None,
        subject: Some(view.id.into()),
    }
}

fn is_unnamed(row: Row) -> bool {
    let name = comparable(&rows::name(row).unwrap_or_default());
    UNNAMED.iter().any(|word| name.contains(word))
}

/// The most digits that this sheet's row numbers can have. Longer numbers count its rows only if they are nearly
/// consecutive, and, under the heading "ID", only if they go on from short ones.
fn row_number_digits(sheet: &Sheet) -> usize {
    let numbers: BTreeSet<usize> = sheet.rows().filter_map(|row| row.text("id").parse().ok()).collect();
    let Some((first, last)) = numbers.first().zip(numbers.last()) else { return SHORT_NUMBER_DIGITS };
    let [fewest, most] = [first, last].map(|number| number.to_string().len());
    let is_a_count = (last - first) / 2 < numbers.len()
        && (fewest <= SHORT_NUMBER_DIGITS || !sheet.rows().take(1).any(is_called_id));
    if is_a_count { most.clamp(SHORT_NUMBER_DIGITS, MAX_ROW_NUMBER_DIGITS) } else { SHORT_NUMBER_DIGITS }
}

fn is_called_id(row: Row) -> bool {
    row.heading("id").is_some_and(|it| comparable(it).contains("id"))
}

/// Whether a row's id is only its place in a list that may be numbered afresh. Under the heading "ID", even a short number
/// can be all that tells two bodies apart.
pub fn has_row_number(row: Row, digits: usize) -> bool {
    let id = row.text("id");
    let is_short = id.len() <= digits && id.parse::<f64>().is_ok();
    let is_a_count = || id.parse::<f64>().is_ok_and(|number| number <= row.line() as f64);
    let is_dead =
        || STATUSES.iter().any(|(ours, words)| *ours == "dead" && words.contains(&&*comparable(row.text("status"))));
    let is_one_word = || !rows::name(row).unwrap_or_default().contains(' ');
    is_short
        && if is_unnamed(row) || (is_one_word() && is_dead()) {
            is_a_count() && !is_called_id(row)
        } else {
            is_a_count() || !is_dead()
        }
}

/// Whether a line of a record's text has an id that is a number.
fn is_a_number_tag(line: &str) -> bool {
    line.strip_prefix("id: ").is_some_and(|id| id.parse::<f64>().is_ok())
}

/// The desk's status for a word that plainly means one, such as "deceased".
pub fn status_called(word: &str) -> Option<&'static str> {
    let word = comparable(word).replace('_', " ");
    let listed = STATUSES.iter().find(|(_, words)| words.contains(&&*word)).map(|(ours, _)| *ours);
    listed.or(Some(our_status(&word.replace(' ', "_"))).filter(|&ours| ours != "unknown"))
}

/// The status that a row gives, if any. The error is the column of a cell that is not understood.
pub fn status(row: Row, now: i64) -> Result<Option<&'static str>, &'static str> {
    let said = |column| status_called(row.text(column)).or_else(|| status_called(row.meaning(column)?));
    let died = match stay::died(row, None, now) {
        Ok(saying) => saying.is_some_and(|it| it.presence == Presence::Dead),
        Err(_) => said("died").ok_or("died")? == "dead",
    };
    match row.text("status") {
        _ if died => Ok(Some("dead")),
        cell if comparable(cell).is_empty() => Ok(None),
        _ => said("status").map(Some).ok_or("status"),
    }
}

/// The value for `SEEN_AT`.
fn date_text(date: Period) -> String {
    if date.last - date.first > 60 { date.day.to_string() } else { rfc_3339(date.first) }
}

/// Dates a row by its death, unless `seen` is as late. An earlier `seen` becomes a note. The row's keys and mark are made before this,
/// so that they are those of earlier releases.
fn date_by_death(row: Row, fields: &mut Fields, now: i64) {
    let death = stay::died(row, None, now).ok().flatten().filter(|it| it.presence == Presence::Dead);
    if let Some(died) = death.and_then(|it| it.date)
        && rows::recent_date(row, "seen").is_none_or(|seen| seen.last < died.last)
        && fields.insert(SEEN_AT.into(), date_text(died).into()).is_some()
    {
        let notes =
            format!("{}\nseen: {}", fields.get("text").map(text).unwrap_or_default(), one_line(row.text("seen")));
        fields.insert("text".into(), notes.trim().into());
    }
}

/// A row's fields, and how to describe it.
fn record(row: Row, options: &Options, now: i64) -> Result<(Fields, String), String> {
    let status = status(row, now).map_err(|column| say!("exchange.unclear_status", cell = row.text(column)))?;
    let status =
        status.or_else(|| status_called(options.status.as_ref()?)).ok_or_else(|| say!("exchange.no_status"))?;
    record_as(row, status, now)
}

fn record_as(row: Row, status: &'static str, now: i64) -> Result<(Fields, String), String> {
    let seen_at = match rows::recent_date(row, "seen").filter(|date| date.first <= now) {
        // Without it, old news would be shown as today's.
        None if !row.text("seen").is_empty() => return Err(say!("exchange.unclear_date", cell = row.text("seen"))),
        None => String::new(),
        Some(date) => date_text(date),
    };
    let (name, age, sex) = (rows::name(row)?, rows::age(row, now), rows::sex(row));
    let is_spare = |&(column, cell): &(&str, &str)| match column {
        "id" => !has_row_number(row, SHORT_NUMBER_DIGITS),
        "sex" => sex.is_empty(),
        "status" => status_called(cell) != Some(status),
        "do not disclose" | "consent" => !rows::is_yes_or_no(cell),
        _ => !FIELD_COLUMNS.split('|').any(|used| used == column),
    };
    // The notes are part of what a row is known again by, and earlier releases kept this one under the file's heading.
    let heading = |column: &'static str| row.heading(column).filter(|_| column == "died").unwrap_or(column);
    let others =
        row.others().chain(rows::spare_cells(row, &age).filter(is_spare).map(|(column, cell)| (heading(column), cell)));
    let mut text: Vec<_> = others.map(|(heading, cell)| format!("{heading}: {}", one_line(cell))).collect();
    text.sort();
    text.insert(0, row.text("notes").into());

    let what = [&*name, &age, sex, &crate::words::term("status", status), row.text("place")].map(one_line);
    let what = what.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join(", ");
    let texts = [
        ("name", name),
        ("sex", sex.into()),
        ("status", status.into()),
        (SEEN_AT, seen_at),
        ("text", text.join("\n").trim().into()),
    ];
    let copied = ["place", CAMP, "contact", "description"].map(|column| (column, one_line(row.text(column))));
    let filled = texts.into_iter().chain(copied).filter(|(_, text)| !text.is_empty());
    let mut fields: Fields = filled.map(|(field, text)| (field.into(), text.into())).collect();
    fields.extend((!age.is_empty()).then(|| ("age".into(), age.parse::<u32>().map_or(age.into(), Value::from))));
    fields.extend(rows::is_withheld(row).then(|| (WITHHELD.into(), true.into())));
    if fields.contains_key("place") {
        // A list's places may be anywhere, so they are not taken to be in the importer's camp.
        fields.entry(CAMP.into()).or_insert("".into());
    }
    let kept: Vec<_> = fields.values().map(crate::fields::text).collect();
    accounting::check(row, kept.iter().map(String::as_str), |column| match column {
        "id" | "sex" | "status" | "do not disclose" | "consent" => !is_spare(&(column, row.text(column))),
        "seen" => fields.contains_key(SEEN_AT),
        "age" => fields.get("age").is_some_and(Value::is_number),
        _ => false,
    })?;
    Ok((fields, what))
}

/// Looks up which of at most `ROWS_A_CHECK` rows have been imported before, anywhere, and decides those again. `claimed`
/// has the records that the file's earlier rows are about.
pub async fn check(
    device: &Device,
    rows: Vec<Planned>,
    claimed: &mut BTreeSet<RecordId>,
    options: &Options,
) -> Outcome<Vec<Decision>> {
    let (mut imported, mut checked) = (BTreeMap::new(), Vec::new());
    look_up(device, rows.iter().flat_map(|row| row.keys.clone()).collect(), &mut imported).await?;
    let new = rows.iter().filter(|row| !row.keys.iter().any(|key| imported.contains_key(key)));
    look_up(device, new.flat_map(|row| row.respellings.clone()).collect(), &mut imported).await?;
    for Planned { decision, keys, respellings, id, name, unread } in rows {
        let records =
            Vec::from_iter(keys.iter().chain(&respellings).filter_map(|key| imported.get(key)).flatten().copied());
        if decision.fate.is_err() {
            let mut is_erased = false;
            for record in records {
                is_erased |= device.read_unless_erased(&record.into()).await.is_err_and(|problem| problem.is_erased());
            }
            checked.push(if is_erased { Decision { fate: Ok(Fate::Erased), ..decision } } else { decision });
            continue;
        }
        let unclaimed = records.into_iter().find(|record| !claimed.contains(record));
        let view = match unclaimed {
            Some(record) => match device.read_unless_erased(&record.into()).await {
                Err(problem) if problem.is_erased() => {
                    claimed.insert(record);
                    checked.push(Decision { fate: Ok(Fate::Erased), remark: None, write: None, ..decision });
                    continue;
                }
                view => Some(view?.ok_or_else(Problem::no_answer)?),
            },
            None => None,
        };
        let view = view.filter(|view| imported.contains_key(&keys[0]) || !has_other_tag(view, &id));
        let mut decision = match &view {
            Some(view) => {
                claimed.insert(view.id);
                plan_again(decision, view, options.replace)
            }
            None => decision,
        };
        let (marks, waits) = unread.marks(&RecordId::default().into(), view.as_ref(), &options.clearing);
        match (&mut decision.write, view) {
            (Some(Write::Create(_, set) | Write::Edit(_, Edit { set, .. })), _) => set.extend(marks),
            (write, Some(view)) if !marks.is_empty() => {
                *write = Some(Write::Edit(view.id, Edit { set: marks, ..Edit::default() }));
            }
            _ => {}
        }
        checked.push(Decision { waits: waits.map(|unread| (name, unread)), ..decision });
    }
    Ok(checked)
}

/// Adds the records that have each of these keys, as its own or as an alias.
async fn look_up(
    device: &Device,
    keys: BTreeSet<EntryId>,
    imported: &mut BTreeMap<EntryId, Vec<RecordId>>,
) -> Outcome<()> {
    for keys in Vec::from_iter(keys).chunks(MAX_LINKS_ASKED) {
        let links = device.links(keys.to_vec()).await?;
        if links.cut_short {
            return Err(Problem::no_answer());
        }
        links.pairs.into_iter().for_each(|(key, entry)| imported.entry(key).or_default().push(entry.record));
    }
    Ok(())
}

fn has_other_tag(view: &RecordView, id: &str) -> bool {
    view.values("text").any(|it| text(&it.value).lines().any(|line| is_a_number_tag(line) && note_parts(line).1 != id))
}

/// The field of a person or of a note that a heading of Person Finder's CSV stands for.
pub fn pfif_field(heading: &str, is_note: bool) -> Option<&'static str> {
    let (heading, prefix) = (comparable(heading).replace(' ', "_"), if is_note { "note_" } else { "person_" });
    Element { is_note, ..Element::default() }.known_as(heading.strip_prefix(prefix).unwrap_or(&heading))
}

/// A row of Person Finder's CSV is a person, a note, or both. In a file of both, each heading begins `person_` or `note_`.
pub fn elements(row: Row) -> Vec<Element> {
    let flaw =
        row.flaw().map(wording::flaw).or_else(|| rows::is_withheld(row).then(|| say!("exchange.pfif_has_no_mark")));
    let element = |is_note: bool| {
        let mut element = Element { line: row.line(), is_note, flaw: flaw.clone(), ..Element::default() };
        for (heading, cell) in row.others() {
            pfif_field(heading, is_note).into_iter().for_each(|field| element.set(field, cell));
            if pfif_field(heading, false).or(pfif_field(heading, true)).is_none() {
                element.unknown.insert(heading.into(), cell.into());
            }
        }
        element.set("person_record_id", row.text("person_record_id"));
        element.set("note_record_id", if is_note { row.text("note_record_id") } else { "" });
        element
    };
    let (person, has_note) = (element(false), !row.text("note_record_id").is_empty());
    // A note's cells with no id make a note that is left out for that reason, and not in silence.
    let is_a_notes = |(heading, _)| pfif_field(heading, false).is_none() && pfif_field(heading, true).is_some();
    let has_person =
        !has_note || ["full_name", "given_name", "family_name"].iter().any(|it| !person.get(it).is_empty());
    has_person
        .then_some(person)
        .into_iter()
        .chain((has_note || row.others().any(is_a_notes)).then(|| element(true)))
        .collect()
}
