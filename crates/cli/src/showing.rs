//! Records, search results and stages, in words for people.

use std::collections::BTreeSet;

use floodline_api::{
    Coverage, Edit, EntryId, Found, Hit, Kind, Listing, PendingValues, Reading, RecordView, Scope, Stage, ValueView,
};
use floodline_desk::Seen;
use floodline_names::LIKELY;

use crate::cautions::Cautions;
use crate::output::{count, plain, span, table};

pub fn stage(stage: Stage) -> &'static str {
    match stage {
        Stage::Saved => "saved: it is on this device, and no shelter has yet vouched for it",
        Stage::Custodied => "custodied: it is on three devices, one of them a shelter",
        Stage::Lasting => "lasting: it is at three shelters in different camps, or at all that there are",
    }
}

pub fn kind(kind: Option<Kind>) -> &'static str {
    match kind {
        Some(Kind::Person) => "missing-person report",
        Some(Kind::Sighting) => "sighting",
        Some(Kind::Roster) => "roster",
        Some(Kind::Supply) => "supply",
        None => "record",
    }
}

fn age(view: &RecordView) -> String {
    ago(view.age)
}

/// When a record's person was seen, if it says, and otherwise when their status was written.
fn news_time(view: &RecordView) -> Option<(i64, Option<Seen>)> {
    let statuses = view.values("status").filter_map(|value| Some((value, view.stamp("status", value)?)));
    let (value, status) = statuses.max_by_key(|(_, stamp)| stamp.at)?;
    let seen = Seen::of(view, value).filter(|seen| seen.is_known());
    Some((seen.map_or(status.at, |seen| seen.from), seen))
}

/// When a record's person was seen, if it says, and otherwise its age.
fn when(view: &RecordView) -> String {
    match news_time(view).and_then(|(_, seen)| seen).map(Seen::day_and_time) {
        Some((day, time)) => format!("seen {day} {time}").trim().into(),
        None => age(view),
    }
}

fn local_time(at: i64) -> String {
    let (day, time) = Seen::moment(at).day_and_time();
    format!("{day} {time}")
}

fn ago(age: floodline_api::Age) -> String {
    format!("{} ago{}", span(age.seconds), if age.clock_suspect { " (by a clock that is wrong)" } else { "" })
}

fn value(value: &ValueView) -> String {
    let text = if value.removed { "(removed)".into() } else { plain(&value.value) };
    let text = value.camp.iter().fold(text, |place, camp| format!("{place} ({})", plain(&camp.as_str().into())));
    if value.revoked { text + " (from a device since revoked)" } else { text }
}

/// A line for each value, with the update that `--seen` would name.
fn pending_values(values: &PendingValues) -> Vec<String> {
    let here = values.here.iter().map(|one| match one.by {
        Some(by) => format!("{}  [{}, {by}]", value(one), one.device.as_deref().unwrap_or("?")),
        None => value(one),
    });
    let awaited = values.awaited.iter().map(|one| {
        let state = if one.lost { "not here, and its device is lost" } else { "on its way" };
        format!("({state})  [{}, {}]", one.device, one.by)
    });
    here.chain(awaited).collect()
}

/// Every value of a field on one line.
fn brief(view: &RecordView, field: &str) -> String {
    if view.pending.iter().any(|pending| pending == field) {
        return "(read the record for this)".into();
    }
    view.fields.get(field).into_iter().flatten().map(value).collect::<Vec<_>>().join(" or ")
}

pub fn changes(edit: &Edit) -> String {
    let set = edit.set.iter().map(|(field, value)| [field.clone(), plain(value)]);
    let unset = edit.unset.iter().map(|field| [field.clone(), "(removed)".into()]);
    let added = edit.add.iter().map(|(field, amount)| [field.clone(), format!("{amount:+}")]);
    table(set.chain(unset).chain(added))
}

/// What an edit took the place of, given the record as it was just before, and what it left standing.
pub fn replaced(edit: &Edit, written: &floodline_api::Written, before: Option<&RecordView>) -> String {
    let replaced = &written.replaced;
    let (mut gone, mut kept, mut unread) = (Vec::new(), Vec::new(), BTreeSet::from_iter(replaced));
    for field in edit.set.keys().chain(&edit.unset) {
        let Some(before) = before else { break };
        let awaited = before.pending_values.get(field).into_iter().flat_map(|values| &values.awaited);
        let is_replaced = |by| replaced.contains(by) && written.spared.get(field).is_none_or(|it| !it.contains(by));
        for text in awaited.filter(|text| !is_replaced(&text.by)) {
            kept.push([field.clone(), format!("a text that has not arrived  [{}, {}]", text.device, text.by)]);
        }
        for one in before.fields.get(field).into_iter().flatten() {
            let Some(by) = &one.by else { continue };
            let row = [field.clone(), format!("{}  [{}, {by}]", value(one), one.device.as_deref().unwrap_or("?"))];
            if is_replaced(by) {
                gone.push(row)
            } else {
                kept.push(row)
            }
            unread.remove(by);
        }
    }
    gone.extend(unread.into_iter().map(|by| ["what was last written by".into(), by.to_string()]));
    let lists = [("It replaced:", gone), ("These stay beside it, until an edit settles them:", kept)];
    lists
        .into_iter()
        .filter(|(_, rows)| !rows.is_empty())
        .map(|(title, rows)| format!("{title}\n{}", table(rows)))
        .collect()
}

pub fn reading(reading: &Reading, sent_for: bool) -> String {
    let advice = if sent_for { "It has been sent for." } else { "`floodline fetch` sends for it." };
    if *reading == Reading::Erased {
        return "Erased. `floodline erasures` says who ordered that.\n".into();
    }
    let Some(view) = reading.view() else {
        let mut text = format!("Unavailable here. That does not mean that it does not exist. {advice}\n");
        if let Reading::UnavailableHere { own_edits: Some(edits), own_writes } = reading {
            text += "This device's own edits to it are saved:\n";
            text += &changes(edits);
            for own in own_writes {
                text += &format!("Edit {}, written {}\n", own.update, ago(own.age));
                text.extend(own.edit.as_ref().filter(|_| own_writes.len() > 1).map(changes));
            }
        }
        return text;
    };
    let mut text =
        format!("{} {}, version {}, written {}\n", kind(view.kind), view.id, view.version.updates, age(view));
    let mut rows = Vec::from_iter(view.about.map(|about| ["about".into(), about.to_string()]));
    for (field, values) in &view.fields {
        rows.extend(values.iter().map(|one| match (values.len(), one.by) {
            (2.., Some(by)) => {
                [field.clone(), format!("{}  [{}, {by}]", value(one), one.device.as_deref().unwrap_or("?"))]
            }
            (2.., None) => [field.clone(), format!("{}  [amounts, with no number to add them to]", value(one))],
            _ => [field.clone(), value(one)],
        }));
    }
    for field in &view.pending {
        let values = view.pending_values.get(field).map_or_else(|| vec!["(on its way)".into()], pending_values);
        rows.extend(values.into_iter().map(|text| [field.clone(), text]));
    }
    text += &table(rows);
    if view.fields.values().any(|values| values.len() > 1) {
        text += "Writers disagreed, and every value is shown. `floodline edit` settles it.\n";
    }
    if view.revoked {
        text += "A device that has since been revoked has changed this record.\n";
    }
    if view.outdated {
        text += "This device has no room for a later version. `floodline release` makes room.\n";
    } else if matches!(reading, Reading::Partial(_)) {
        text += &format!("Part of this record has not arrived. {advice}\n");
    }
    text.extend(view.copy_of.iter().map(|neighbour| format!("This is {neighbour}'s copy.\n")));
    if let Some((age, device)) = view.news_age_s.zip(view.news_from.as_ref()) {
        text += &format!("The latest news from its writer's camp is {} old, and came from {device}.", span(age));
    }
    text
}

pub fn found(found: &Found, cautions: &Cautions) -> String {
    let row = |hit: &Hit| {
        let (name, record) = (hit.name.clone(), hit.record.to_string());
        let Some(view) = &hit.summary else {
            return [name, "a lead: fetch it".into(), String::new(), String::new(), String::new(), record];
        };
        let (status, years) = match view.value(&hit.field).filter(|_| view.kind == Some(Kind::Roster)) {
            Some(guest) => {
                let is_disputed = view.fields[&hit.field].iter().any(|one| one.removed);
                let status = if is_disputed { "on a roster or checked out" } else { "on a roster" };
                (status.into(), guest.get("age").map(plain).unwrap_or_default())
            }
            None if view.departed.contains_key(&hit.field) => {
                let age = view.left_as.get(&hit.field).and_then(|values| values.first()?.get("age"));
                ("checked out".into(), age.map(plain).unwrap_or_default())
            }
            None if view.kind == Some(Kind::Roster) => ("on a roster".into(), String::new()),
            None => (brief(view, "status"), brief(view, "age")),
        };
        let entry = EntryId::of_field(hit.record, &hit.field);
        let noted = floodline_desk::noted_statuses(view, &entry).join(" or ").replace('_', " ");
        let status = cautions.add_to(if noted.is_empty() { status } else { noted }, view, &entry);
        [
            name,
            status,
            format!("{years} {}", brief(view, "sex")).trim().into(),
            brief(view, "place"),
            view.departed.get(&hit.field).map_or_else(|| when(view), |left| format!("left {}", local_time(left.at))),
            record,
        ]
    };
    let time = |hit: &Hit| {
        let view = hit.summary.as_ref()?;
        news_time(view).map(|(at, _)| at).or_else(|| view.values(&hit.field).map(|value| value.at).max())
    };
    let mut hits: Vec<_> = found.hits.iter().collect();
    hits.sort_by(|a, b| b.score.total_cmp(&a.score).then_with(|| time(b).cmp(&time(a))));
    let (likely, unlike): (Vec<_>, Vec<_>) = hits.into_iter().partition(|hit| hit.score >= LIKELY);
    let mut text = match likely.is_empty() {
        true => "No match here yet. That does not mean that they have not been found.\n".into(),
        false => table(likely.into_iter().map(row)),
    };
    if !unlike.is_empty() {
        text += &format!("Names that are less alike:\n{}", table(unlike.into_iter().map(row)));
    }
    if found.more {
        text += &format!("There may be more than these {}: raise --limit to see them.\n", found.hits.len());
    }
    if found.sent_out {
        text += "The search is on its way to a shelter. Search again after a vehicle has been there and back.\n";
    }
    text + cautions.caveat() + &coverage(&found.coverage)
}

pub fn listing(listing: &Listing, cautions: &Cautions) -> String {
    let row = |view: &RecordView| {
        let (what, state) = match view.kind {
            Some(Kind::Roster) => (String::new(), count(view.guests() as u64, "guest")),
            Some(Kind::Supply) => (brief(view, "item"), brief(view, "quantity")),
            _ => (brief(view, "name"), cautions.add_to(brief(view, "status"), view, &view.id.into())),
        };
        [what, state, brief(view, "place"), when(view), view.id.to_string()]
    };
    let mut text =
        if listing.records.is_empty() { "None here yet.\n".into() } else { table(listing.records.iter().map(row)) };
    text.extend(listing.next.map(|next| format!("For more, add --after {next}\n")));
    text + cautions.caveat() + &coverage(&listing.coverage)
}

fn coverage(coverage: &Coverage) -> String {
    let scope = match coverage.scope {
        Scope::AllArrived => "every record that has reached this camp",
        Scope::Recent => "only recent records, and this camp's own",
        Scope::OwnRecords => "only the records that this device wrote, or has shown lately",
    };
    let by = coverage.copy_of.as_ref().map(|neighbour| format!(", as {neighbour} has them")).unwrap_or_default();
    let mut text = format!("This covers {scope}{by}.");
    if let Some(held) = &coverage.held_back {
        let awaited = held.waits_for.join(", ");
        text += &format!(" It leaves out news that is held back until earlier news from {awaited} arrives.");
    }
    let dated = coverage.news.iter().filter_map(|news| Some((news.age_s?, &news.camp, news.device.as_ref()?)));
    if let Some((age, camp, device)) = dated.max() {
        text += &format!(" The oldest news, from {device} of {camp}, is {} old.", span(age));
    }
    for news in coverage.news.iter().filter(|news| news.clock_suspect) {
        text += &format!(" Some news from {} cannot be dated, since a clock is wrong.", news.camp);
    }
    match coverage
        .news
        .iter()
        .filter(|news| news.age_s.is_none() && !news.clock_suspect)
        .map(|news| &*news.camp)
        .collect::<Vec<_>>()[..]
    {
        [] => text,
        ref camps @ ([_] | [_, _] | [_, _, _]) => {
            format!("{text} The news of {} as a whole has not arrived.", camps.join(", "))
        }
        ref camps => format!("{text} The news of {} camps as a whole has not arrived.", camps.len()),
    }
}
