//! Importing and exporting. The command line uses the same addresses.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::extract::Query;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use floodline_sheets::{Question, Usage};
use maud::{Markup, html};
use serde_json::{Map, Value};

use super::frame::Page;
use super::icons::icon;
use super::unread::{self, CLEAR_COLUMN, CLEAR_LINE};
use crate::address::Path;
use crate::exchange::{self, BadRow, Exported, Layout, Options, Progress, Subject, UnclearCell};
use crate::ids::fingerprint;
use crate::problem::{Outcome, Problem};
use crate::unread::Clearing;
use crate::visit::{Visit, Visitor};
use crate::words::term;

const SUBJECTS: [&str; 3] = ["people", "rosters", "supplies"];
/// The value of a choice that the person has not made.
const UNANSWERED: &str = "?";
const MEANS: &str = "means.";

pub async fn page(Extension(visit): Visitor) -> Markup {
    let body = html! {
        h1 { (say!("exchange.title")) }
        p.lead { (say!("exchange.lead")) }
        div.columns.even {
            div {
                section.card.sheet {
                    h2 { (say!("exchange.import")) }
                    noscript { p.notice.warning { (say!("exchange.no_script")) } }
                    form #import data-changed=(say!("exchange.choose_again")) {
                        fieldset.field.choices {
                            legend { span.label { (say!("exchange.holds")) } }
                            @for subject in SUBJECTS {
                                label { input type="radio" name="subject" value=(subject) required; (term("import_subject", subject)) }
                            }
                        }
                        label.field { span.label { (say!("exchange.file")) } input type="file" name="file" required; }
                        div.actions {
                            button.primary name="dry_run" value="true" { (say!("exchange.dry_run")) }
                            button name="dry_run" value="false" { (say!("exchange.import")) }
                        }
                        progress hidden aria-label=(say!("exchange.progress")) {}
                    }
                    p.way-out { a href=(unread::ADDRESS) { (say!("unread.title")) } }
                }
                div #outcome role="status" {}
            }
            section.card.sheet {
                h2 { (say!("exchange.export")) }
                div.deeds { @for subject in SUBJECTS {
                    a.button href={ "/exchange/" (subject) } download { (icon("download")) (term("subject", subject)) }
                } }
                div #exported data-live {
                    @let Exported { lacks, withheld, waiting, .. } = visit.desk.exports.get(&ticket(&visit)).unwrap_or_default();
                    @for lack in lacks { p.notice.warning { (lack) } }
                    @if withheld > 0 { p.notice { (say!("exchange.withheld", n = withheld)) } }
                    @if waiting > 0 { p.notice.warning { (say!("unread.not_exported", n = waiting)) } }
                }
                p.aside { (say!("exchange.export_care")) }
            }
        }
    };
    visit.show(Page::new("exchange", say!("exchange.title"), body).live()).await
}

pub async fn progress(Extension(visit): Visitor) -> Json<Progress> {
    let (bad_rows, remarks, additions, layout, unread) = Default::default();
    Json(Progress { bad_rows, remarks, additions, layout, unread, ..visit.desk.import.progress().clone() })
}

pub async fn import(
    Extension(visit): Visitor,
    Path(subject): Path<Subject>,
    Query(query): Query<BTreeMap<String, String>>,
    headers: HeaderMap,
    file: Body,
) -> Outcome<Response> {
    let (dry_run, options) = (visit.query().get("dry_run") == "true", options(query)?);
    let progress =
        exchange::import(visit.desk.import.clone(), visit.device, subject, dry_run, options.clone(), file).await?;
    let wants_html = headers.get(header::ACCEPT).is_some_and(|accept| accept == "text/html");
    Ok(if wants_html { outcome(&progress, subject, &options).into_response() } else { Json(progress).into_response() })
}

/// Each option is a parameter of the query, a column's is `column.NAME`, and a cell's is `means.CELL`. Others are passed over.
fn options(query: BTreeMap<String, String>) -> Outcome<Options> {
    let (mut options, mut columns, mut means) = (Map::new(), Map::new(), Map::new());
    let ticked = |prefix| query.iter().filter(|it| it.1 == "true").filter_map(move |it| it.0.strip_prefix(prefix));
    let clearing = Clearing {
        all: query.get("clear").is_some_and(|it| it == "true"),
        columns: ticked(CLEAR_COLUMN).map(String::from).collect(),
        lines: ticked(CLEAR_LINE).filter_map(|line| line.parse().ok()).collect(),
    };
    for (name, value) in query.into_iter().filter(|(_, value)| value != UNANSWERED) {
        match name.strip_prefix("column.") {
            Some(column) => columns.insert(column.into(), value.into()),
            None if name.starts_with(MEANS) => means.insert(name[MEANS.len()..].into(), value.into()),
            None if name == "replace" => options.insert(name, (value == "true").into()),
            None if name == "headings" => options.insert(name, value.parse::<u64>().map_or(value.into(), Value::from)),
            None => options.insert(name, value.into()),
        };
    }
    options.insert("clearing".into(), serde_json::json!(clearing));
    options.insert("means".into(), means.into());
    options.insert("columns".into(), columns.into());
    serde_json::from_value(options.into()).map_err(|error| Problem::invalid(say!("problem.refused", reason = error)))
}

fn outcome(progress: &Progress, subject: Subject, options: &Options) -> Markup {
    let Progress { added, changed, disputed, already_here, expired, erased, bad, .. } = *progress;
    let counts = [
        ("added", added),
        ("changed", changed - disputed),
        ("disputed", disputed),
        ("already_here", already_here),
        ("expired", expired),
        ("erased", erased),
        ("bad", bad),
    ];
    let has_questions = progress.layout.as_ref().is_some_and(|layout| !layout.questions.is_empty());
    html! {
        section.card {
            h2 {
                @if has_questions { (say!("exchange.needs_answers")) }
                @else if progress.dry_run { (say!("exchange.checked")) }
                @else if progress.stopped.is_some() { (say!("exchange.stopped")) }
                @else { (say!("exchange.imported")) }
            }
            @if let Some(why) = &progress.stopped { p.notice.warning[has_questions].danger[!has_questions] { (why) } }
            @if !has_questions {
                dl.figures {
                    @for (name, count) in counts.into_iter().filter(|count| count.1 > 0 || count.0 == "added") {
                        div data-count=(name) { dt { (term("fate", name)) } dd { (count) } }
                    }
                }
            }
            (lines(say!("exchange.reason"), &progress.bad_rows))
            (lines(say!("exchange.remark"), &progress.remarks))
            (lines(say!("exchange.first_additions"), &progress.additions))
        }
        (unread::in_report(progress, &options.clearing))
        @if let Some(layout) = &progress.layout {
            section.card.sheet {
                (unclear_cells(&layout.unclear))
                (choices(layout, subject, options))
                @if progress.dry_run && !has_questions {
                    div.actions { button.primary form="import" name="dry_run" value="false" data-shown=(progress.plan) { (say!("exchange.import_as_shown")) } }
                }
            }
        }
    }
}

/// How the sheet was read, as more controls of the form. Changing one checks the file again.
fn choices(layout: &Layout, subject: Subject, options: &Options) -> Markup {
    let Layout { columns, wanted, positions, top, answers, questions, .. } = layout;
    let text = |value: serde_json::Result<Value>| value.ok().and_then(|it| Some(it.as_str()?.to_owned()));
    let asks = |is_it: fn(&Question) -> bool| questions.iter().any(is_it);
    let worded = |name: &str, chosen: Option<String>, values: &[&str]| {
        let values = values.iter().map(|&value| (value.into(), term("import_answer", value)));
        select(name, &term("import_option", name), chosen, values.collect())
    };
    let column = |name: &String| {
        let is_asked = questions.iter().any(|question| question.is_about(name));
        let at = positions.get(name);
        let chosen = (!is_asked).then(|| at.map(|at| (at + 1).to_string()).unwrap_or_default());
        let headings = (1..).zip(columns).map(|(number, column): (usize, _)| (number.to_string(), column.text.clone()));
        let values = [(String::new(), say!("exchange.no_column"))].into_iter().chain(headings).collect();
        (is_asked || at.is_some(), select(&format!("column.{name}"), &term("import_column", name), chosen, values))
    };
    // The columns depend on the sheet and on its headings, so they are not offered until those are known.
    let has_table = !asks(|it| matches!(it, Question::Sheet { .. } | Question::Headings { .. }));
    let lines =
        top.iter().map(|(line, text)| (line.to_string(), say!("exchange.numbered_line", line = line, text = text)));
    let lines = lines.chain([("0".into(), say!("exchange.no_headings"))]).collect();
    let (used, unused): (Vec<_>, Vec<_>) =
        wanted.iter().filter(|_| has_table).map(column).partition(|(is_used, _)| *is_used);
    let others =
        |usage: Usage| columns.iter().filter(|it| it.usage == usage).map(|it| &*it.text).collect::<Vec<_>>().join(", ");
    let (notes, metadata) = (others(Usage::Other), others(Usage::FormMetadata));
    html! {
        h2 { (say!("exchange.how_it_is_read")) }
        div.fields.plan {
            @if let Some(Question::Sheet { names }) = questions.first() {
                (select("sheet", &term("import_option", "sheet"), None, names.iter().map(|it| (it.clone(), it.clone())).collect()))
            } @else if let Some(sheet) = &answers.sheet {
                input type="hidden" form="import" name="sheet" value=(sheet);
            }
            @if !asks(|it| matches!(it, Question::Sheet { .. })) {
                (select("headings", &term("import_option", "headings"), answers.headings.filter(|_| has_table).map(|it| it.to_string()), lines))
            }
            @for (_, control) in used { (control) }
            @if answers.dates.is_some() || asks(|it| matches!(it, Question::Dates { .. })) {
                (worded("dates", text(serde_json::to_value(answers.dates)), &["day_first", "month_first", "year_first"]))
            }
            @if answers.decimal.is_some() || asks(|it| matches!(it, Question::Decimal { .. })) {
                (worded("decimal", text(serde_json::to_value(answers.decimal)), &["point", "comma"]))
            }
            @if answers.m_is.is_some() || asks(|it| matches!(it, Question::MIs { .. })) {
                (worded("m_is", text(serde_json::to_value(answers.m_is)), &["male", "female"]))
            }
        }
        @if !notes.is_empty() { p.aside { (say!("exchange.kept_as_notes", columns = notes)) } }
        @if !metadata.is_empty() { p.aside { (say!("exchange.form_metadata", columns = metadata)) } }
        details { summary { (say!("exchange.other_columns")) } div.fields.plan { @for (_, control) in unused { (control) } } }
        @if subject == Subject::People {
            (worded("status", options.status.clone(), &["missing", "alive", "injured", "dead"]))
        } @else {
            (worded("replace", Some(options.replace.to_string()), &["false", "true"]))
        }
        @if subject != Subject::People { (worded("namesakes", text(serde_json::to_value(options.namesakes)), &["same", "new"])) }
    }
}

fn unclear_cells(cells: &[UnclearCell]) -> Markup {
    html! {
        @if !cells.is_empty() { h2 { (say!("exchange.what_cells_mean")) } }
        @for UnclearCell { line, cell, meanings, answer } in cells {
            @let values = meanings.iter().map(|it| (it.clone(), term("import_answer", it))).collect();
            (select(&format!("{MEANS}{cell}"), &say!("exchange.numbered_line", line = line, text = cell), answer.clone(), values))
        }
    }
}

/// A reason names, in brackets, the command's flag for the choice that it describes. The page has a control instead.
fn without_flags(reason: &str) -> String {
    let flag = |name: &&str| {
        let (before, rest) = reason.split_once(&format!(" (--{name}"))?;
        Some(before.to_owned() + rest.split_once(')')?.1)
    };
    ["column", "headings", "means", "namesakes", "replace", "status"].iter().find_map(flag).unwrap_or(reason.into())
}

fn select(name: &str, label: &str, chosen: Option<String>, values: Vec<(String, String)>) -> Markup {
    html! {
        label.field {
            span.label { (label) }
            select form="import" name=(name) {
                @if chosen.is_none() { option value=(UNANSWERED) { (say!("exchange.choose")) } }
                @for (value, text) in values { option value=(value) selected[chosen.as_ref() == Some(&value)] { (text) } }
            }
        }
    }
}

fn lines(heading: String, rows: &[BadRow]) -> Markup {
    html! {
        @if !rows.is_empty() {
            table {
                thead { tr { th { (say!("exchange.line")) } th { (heading) } } }
                tbody { @for row in rows { tr { th scope="row" { (row.line) } td { (without_flags(&row.reason)) } } } }
            }
        }
    }
}

/// Names an export's outcome: by what the command line chose, or else by the browser's sign-in.
fn ticket(visit: &Visit) -> String {
    fingerprint([visit.query().get("ticket"), visit.token.as_deref().unwrap_or_default()])
}

pub async fn exported(Extension(visit): Visitor) -> Outcome<Json<Exported>> {
    visit.desk.exports.get(&ticket(&visit)).map(Json).ok_or_else(Problem::no_such_page)
}

pub async fn export(Extension(visit): Visitor, Path(subject): Path<Subject>) -> Outcome<impl IntoResponse> {
    let (kind, file) = match subject {
        Subject::People => ("application/xml; charset=utf-8", "attachment; filename=people.pfif.xml"),
        Subject::Rosters => ("text/csv; charset=utf-8", "attachment; filename=rosters.csv"),
        Subject::Supplies => ("text/csv; charset=utf-8", "attachment; filename=supplies.csv"),
    };
    // An answer is never cut into pages, so a client that pages through it would get the same people for ever.
    if ["skip", "max_results"].iter().any(|name| !matches!(visit.query().get(name), "" | "0")) {
        return Err(Problem::invalid(say!("exchange.no_pages")));
    }
    let feed = match visit.query().0.get("min_entry_date") {
        None => None,
        Some(_) if subject != Subject::People || !visit.is_at_a_shelter() => {
            return Err(Problem::invalid(say!("exchange.no_feed")));
        }
        Some(date) => {
            let date = crate::entry::instant(date).ok_or_else(|| Problem::invalid(say!("exchange.bad_entry_date")))?;
            Some(visit.desk.entry_dates.begin(date, || visit.device.now()).await?)
        }
    };
    let body =
        exchange::export(visit.desk.exports.clone(), visit.device.clone(), subject, feed, ticket(&visit)).await?;
    Ok(([(header::CONTENT_TYPE, kind), (header::CONTENT_DISPOSITION, file)], body))
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_reason_on_the_page_names_a_flag_of_the_command() {
        let section = crate::ENGLISH.split("\n[exchange]\n").nth(1).unwrap().split("\n[").next().unwrap();
        let reasons: Vec<_> = section.lines().filter(|line| line.contains("--")).collect();
        assert!(!reasons.is_empty());
        for reason in reasons {
            assert!(!super::without_flags(reason.trim_end_matches('"')).contains("--"), "{reason}");
        }
    }
}
