//! Filling and taking a USB drive.

use std::path::PathBuf;

use axum::response::Redirect;
use axum::{Extension, Form};
use maud::{Markup, html};

use super::tab;
use crate::drives::{Direction, DriveReport, Transfer, last_backup};
use crate::pages::form::{self, Typed};
use crate::problem::{Outcome, Problem};
use crate::visit::Visitor;
use crate::words::{ago, duration};

pub const ADDRESS: &str = "/drive";

pub async fn page(Extension(visit): Visitor) -> Markup {
    let (latest, plugged_in) = (visit.desk.transfer.get(&visit.device).await, visit.desk.host.drives.plugged_in());
    // A finished fill says that its drive can be unplugged, so it is not shown beside a transfer that is under way.
    let hides_backup = latest.as_ref().is_some_and(|it| it.is_backup() || it.report.is_none());
    let backup = last_backup(&visit.device).await.filter(|_| !hides_backup);
    let last_used = latest.as_ref().map(|transfer| &transfer.drive);
    let is_still_there = |folder: &&PathBuf| plugged_in.iter().any(|drive| folder.starts_with(drive));
    let likeliest = last_used.filter(is_still_there).or(plugged_in.last()).or(last_used);
    let body = html! {
        p.lead { (say!("drive.lead")) }
        div #transfer .sheet data-live role="status" { @for transfer in latest.iter().chain(&backup) { (progress(transfer, visit.device.now())) } }
        section.card.sheet {
            (form::action(ADDRESS, html! {
                label.field {
                    span.label { (say!("drive.folder")) } span.hint { (say!("drive.folder_hint")) }
                    input name="folder" value=[likeliest.map(|folder| folder.display())] list="drives" required dir="ltr" spellcheck="false";
                }
                datalist #drives { @for drive in &plugged_in { option value=(drive.display()) {} } }
                // Enter presses a form's first button, and cannot say which of the two is meant.
                input type="submit" disabled hidden;
                div.actions {
                    button.primary name="direction" value="fill" { (say!("drive.fill")) }
                    button name="direction" value="take" { (say!("drive.take")) }
                }
            }))
        }
    };
    visit.show(tab(&visit, "drive", body).live()).await
}

fn progress(Transfer { direction, drive, began, report }: &Transfer, now: i64) -> Markup {
    let (folder, seconds) = (drive.display(), u64::try_from(now - began).unwrap_or(0));
    html! {
        section.card {
            h2 { @match direction {
                Direction::Fill => (say!("drive.filling", folder = folder)),
                Direction::Take => (say!("drive.taking", folder = folder)),
            } }
            @match report {
                None => { p { (say!("drive.under_way", duration = duration(seconds))) } progress {} }
                Some(DriveReport::Done(report)) => p.notice.done.prose { span { (say!("drive.done")) "\n" bdi { (report) } } },
                Some(DriveReport::Doubtful(doubts)) => p.notice.warning.prose { span { (say!("drive.doubtful")) "\n" bdi { (doubts) } } },
                Some(DriveReport::Failed(report)) => {
                    p.notice.danger.prose { span { (say!("drive.not_done")) "\n" bdi { (report) } } }
                    p.aside { (say!("drive.options")) }
                }
            }
            @if report.is_some() { p.aside { (say!("drive.began", when = ago(seconds))) } }
        }
    }
}

pub async fn start(Extension(visit): Visitor, Form(typed): Form<Typed>) -> Outcome<Redirect> {
    let drive = PathBuf::from(typed.get("folder"));
    if !drive.is_absolute() {
        return Err(Problem::invalid(say!("drive.not_absolute")));
    }
    let direction = match typed.get("direction") {
        "fill" => Direction::Fill,
        "take" => Direction::Take,
        _ => return Err(Problem::no_such_page()),
    };
    if matches!(direction, Direction::Fill) {
        visit.desk.handle.log_acts(&visit.actor(), vec![(floodline_node::Act::FilledDrive, String::new())]).await?;
    }
    visit.desk.transfer.start(visit.device.clone(), visit.desk.host.drives.clone(), direction, drive)?;
    Ok(Redirect::to(ADDRESS))
}
