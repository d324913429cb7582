//! Importing and exporting. The command line uses the same addresses.

use axum::body::Body;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use maud::{Markup, html};

use super::Path;
use super::frame::Page;
use super::icons::icon;
use crate::exchange::{self, BadRow, Exported, Progress, Subject};
use crate::fingerprint;
use crate::guard::{Visit, Visitor};
use crate::problem::{Outcome, Problem};
use crate::words::term;

const SUBJECTS: [&str; 3] = ["people", "rosters", "supplies"];

pub async fn page(Extension(visit): Visitor) -> Markup {
    let body = html! {
        h1 { (say!("exchange.title")) }
        p.lead { (say!("exchange.lead")) }
        div.columns.even {
            div {
                section.card.sheet {
                    h2 { (say!("exchange.import")) }
                    noscript { p.notice.warning { (say!("exchange.no_script")) } }
                    form #import {
                        fieldset.field.choices {
                            legend { span.label { (say!("exchange.holds")) } }
                            @for subject in SUBJECTS {
                                label { input type="radio" name="subject" value=(subject) required; (term("subject", subject)) }
                            }
                        }
                        label.field { span.label { (say!("exchange.file")) } input type="file" name="file" required; }
                        div.actions {
                            button name="dry_run" value="true" { (say!("exchange.dry_run")) }
                            button.primary name="dry_run" value="false" { (say!("exchange.import")) }
                        }
                        progress hidden aria-label=(say!("exchange.progress")) {}
                    }
                }
                div #outcome role="status" {}
            }
            section.card.sheet {
                h2 { (say!("exchange.export")) }
                div.deeds { @for subject in SUBJECTS {
                    a.button href={ "/exchange/" (subject) } download { (icon("download")) (term("subject", subject)) }
                } }
                div #exported data-live {
                    @for lack in visit.desk.exports.get(&ticket(&visit)).unwrap_or_default().lacks { p.notice.warning { (lack) } }
                }
                p.aside { (say!("exchange.export_care")) }
            }
        }
    };
    visit.show(Page::new("exchange", say!("exchange.title"), body).live()).await
}

pub async fn progress(Extension(visit): Visitor) -> Json<Progress> {
    Json(Progress { bad_rows: Vec::new(), remarks: Vec::new(), ..exchange::progress(&visit.desk).clone() })
}

pub async fn import(
    Extension(visit): Visitor,
    Path(subject): Path<Subject>,
    headers: HeaderMap,
    file: Body,
) -> Outcome<Response> {
    let (dry_run, age) = (visit.query().get("dry_run") == "true", visit.query().get("file_age_s").parse().ok());
    let progress = exchange::import(visit.desk, visit.device, subject, dry_run, age, file).await?;
    let wants_html = headers.get(header::ACCEPT).is_some_and(|accept| accept == "text/html");
    Ok(if wants_html { outcome(&progress).into_response() } else { Json(progress).into_response() })
}

fn outcome(progress: &Progress) -> Markup {
    let Progress { added, changed, already_here, expired, bad, .. } = *progress;
    let counts =
        [("added", added), ("changed", changed), ("already_here", already_here), ("expired", expired), ("bad", bad)];
    html! {
        section.card {
            h2 {
                @if progress.dry_run { (say!("exchange.checked")) }
                @else if progress.stopped.is_some() { (say!("exchange.stopped")) }
                @else { (say!("exchange.imported")) }
            }
            @if let Some(why) = &progress.stopped { p.notice.danger { (why) } }
            dl.figures {
                @for (name, count) in counts.into_iter().filter(|count| count.1 > 0 || count.0 == "added") {
                    div data-count=(name) { dt { (term("fate", name)) } dd { (count) } }
                }
            }
            (lines(say!("exchange.reason"), &progress.bad_rows))
            (lines(say!("exchange.remark"), &progress.remarks))
        }
    }
}

fn lines(heading: String, rows: &[BadRow]) -> Markup {
    html! {
        @if !rows.is_empty() {
            table {
                thead { tr { th { (say!("exchange.line")) } th { (heading) } } }
                tbody { @for row in rows { tr { th scope="row" { (row.line) } td { (row.reason) } } } }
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
    let body = exchange::export(visit.desk.clone(), visit.device.clone(), subject, ticket(&visit)).await?;
    Ok(([(header::CONTENT_TYPE, kind), (header::CONTENT_DISPOSITION, file)], body))
}
