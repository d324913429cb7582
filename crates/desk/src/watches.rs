//! Standing searches. They stay on this device, and run again whenever news arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use floodline_api::{Reading, RecordId, RecordView, Scope};
use floodline_node::Event;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep};

use crate::Desk;
use crate::device::Device;
use crate::entry::{Entry, EntryId, Source, Verdict};
use crate::fields::{text, values_here};
use crate::people::{Graph, YEARS_OUT_FOR_A_STRANGER};
use crate::problem::Outcome;

/// A common name has many matches at once, and passes are too short to send for them all.
const FETCHES_A_ROUND: usize = 10;
/// A handheld hears no news unless it asks its hub, and a round that failed has to be made again.
const ASK_ANYWAY: Duration = Duration::from_secs(20);
/// The searches take at most one part in this many of the device's time.
const SHARE_OF_TIME: u32 = 4;

const WATCH: &str = "watch/";
/// The name that each watch with undecided matches is for. Every page shows these, so they are kept apart.
const ALERT: &str = "alert/";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    pub name: String,
    pub age: Option<u32>,
    pub sex: String,
    pub report: Option<RecordId>,
    /// Who is waiting, and how to reach them.
    pub family: String,
    pub since: i64,
    /// The latest to arrive first.
    pub matches: Vec<Match>,
    /// Its report says so. The search rests, and goes on if that is taken back.
    #[serde(default)]
    pub is_reunited: bool,
    /// The names that have been put to a shelter, or sent out to one, for the news from before it began.
    #[serde(default)]
    pub asked_names: BTreeSet<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Match {
    pub entry: EntryId,
    pub verdict: Option<bool>,
    /// What the entry last said. If a confirmed one says something else, it calls for attention again.
    #[serde(default)]
    pub news: Option<String>,
    #[serde(default)]
    pub record: Sending,
}

/// How far a match's whole record has got.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Sending {
    #[default]
    NotAsked,
    Asked,
    Whole,
}

impl Watch {
    /// Takes on any corrections to its report.
    pub fn follow(&mut self, view: &RecordView, report: &Entry) {
        if !report.name.is_empty() {
            self.name.clone_from(&report.name);
        }
        (self.age, self.sex) = (report.age, report.sex.clone());
        if !view.pending.iter().any(|field| field == "contact") {
            let contacts = values_here(view, "contact").iter().map(|contact| text(&contact.value));
            self.family = contacts.filter(|it| !it.is_empty()).collect::<Vec<_>>().join(" / ");
        }
    }

    /// The matches whose turn it is to be sent for.
    fn awaited(&self) -> impl Iterator<Item = &Match> {
        let is_wanted = |found: &&Match| found.record != Sending::Whole && found.verdict != Some(false);
        self.matches.iter().filter(is_wanted).take(if self.is_reunited { 0 } else { FETCHES_A_ROUND })
    }

    pub fn undecided(&self) -> usize {
        self.matches.iter().filter(|found| found.verdict.is_none()).count()
    }
}

pub async fn all(device: &Device) -> Outcome<Vec<(String, Watch)>> {
    device.rows(|rows| Ok(rows.all(WATCH))).await
}

pub async fn alerts(device: &Device) -> Outcome<Vec<String>> {
    device.rows(|rows| Ok(rows.all(ALERT).into_iter().map(|alert| alert.1).collect())).await
}

/// Starting the same one again changes nothing.
pub async fn start(desk: &Desk, device: &Device, id: String, watch: Watch) -> Outcome<()> {
    change(device, id, |old| *old = old.take().or(Some(watch))).await?;
    desk.watches_changed.notify_one();
    Ok(())
}

pub async fn stop(device: &Device, id: String) -> Outcome<()> {
    change(device, id, |watch| *watch = None).await
}

pub async fn set_reunited(device: &Device, id: String, is_reunited: bool) -> Outcome<()> {
    change(device, id, move |watch| watch.iter_mut().for_each(|watch| watch.is_reunited = is_reunited)).await
}

/// `shown` is the entry's news as the deciding page had it. Any that has come since calls for attention again.
pub async fn decide(
    device: &Device,
    id: String,
    entry: EntryId,
    verdict: Option<bool>,
    shown: Option<String>,
) -> Outcome<()> {
    let decide = move |watch: &mut Option<Watch>| {
        let matches = watch.iter_mut().flat_map(|watch| &mut watch.matches);
        for found in matches.filter(|found| found.entry == entry) {
            found.verdict = verdict;
            found.news = shown.clone().or(found.news.take());
        }
    };
    change(device, id, decide).await
}

/// Puts the matches that were rejected before staff again.
pub async fn reconsider(device: &Device, id: String) -> Outcome<()> {
    let reconsider = |watch: &mut Option<Watch>| {
        let matches = watch.iter_mut().flat_map(|watch| &mut watch.matches);
        matches.filter(|found| found.verdict == Some(false)).for_each(|found| found.verdict = None);
    };
    change(device, id, reconsider).await
}

async fn change(device: &Device, id: String, change: impl FnOnce(&mut Option<Watch>) + Send + 'static) -> Outcome<()> {
    let (key, alert) = (format!("{WATCH}{id}"), format!("{ALERT}{id}"));
    let work = device.rows(move |rows| {
        let mut watch = rows.get(&key);
        change(&mut watch);
        match &watch {
            Some(watch) => rows.put(&key, watch)?,
            None => rows.delete(&key),
        }
        match watch.filter(|watch| watch.undecided() > 0 && !watch.is_reunited) {
            Some(watch) => rows.put(&alert, &watch.name)?,
            None => rows.delete(&alert),
        }
        Ok(())
    });
    work.await
}

/// Runs until the device stops. With no standing searches it sleeps until there is one, or news that a restore may
/// have brought some.
pub async fn stand(desk: Arc<Desk>) {
    loop {
        // A session would outlive a repair of the disk, and nobody is here to give up one that is left ahead of it.
        let device = Device::new(&desk);
        let mut events = desk.handle.subscribe();
        let began = Instant::now();
        let watches = all(&device).await;
        let idle = watches.as_ref().is_ok_and(Vec::is_empty);
        for (id, watch) in watches.unwrap_or_default() {
            let ran = run(&device, id.clone(), watch).await;
            if let Err(problem) = ran.and(send_for_matches(&device, id).await) {
                tracing::debug!(status = %problem.status, "a standing search will be tried again");
            }
        }
        let rest = (began.elapsed() * (SHARE_OF_TIME - 1)).clamp(Duration::from_millis(100), ASK_ANYWAY);
        let news = async {
            sleep(rest).await;
            while !matches!(events.recv().await, Ok(Event::News) | Err(RecvError::Lagged(_) | RecvError::Closed)) {}
        };
        tokio::select! {
            biased;
            () = desk.handle.stopped() => return,
            () = desk.watches_changed.notified() => {}
            () = news => {}
            () = sleep(ASK_ANYWAY + rest), if !idle => {}
        }
    }
}

/// A match may be judged on its record's own page, or at another shelter. One that is confirmed there, or is in
/// dispute, still calls for attention here, where the family is.
async fn follow_verdicts(device: &Device, id: &str, watch: &Watch, report: &Entry, graph: &Graph) -> Outcome<()> {
    for found in &watch.matches {
        let verdict = match graph.get(&found.entry) {
            Some(entry) => report.verdict_on(entry),
            // Links that only ever said "Not them" are not followed.
            None => report.links.get(&found.entry).filter(|link| link.says_different).map(|_| Verdict::Different),
        };
        let verdict = match (verdict, found.verdict) {
            (Some(Verdict::Different), None | Some(true)) => Some(false),
            (Some(Verdict::Same), Some(false)) | (Some(Verdict::Disputed), Some(_)) => None,
            _ => continue,
        };
        decide(device, id.into(), found.entry.clone(), verdict, None).await?;
    }
    Ok(())
}

/// Sends for the records of a search's matches, the latest first. As each arrives or is rejected, another takes its turn.
async fn send_for_matches(device: &Device, id: String) -> Outcome<()> {
    let key = format!("{WATCH}{id}");
    let watch: Option<Watch> = device.rows(move |rows| Ok(rows.get(&key))).await?;
    let mut steps = BTreeMap::new();
    for found in watch.iter().flat_map(Watch::awaited) {
        let is_whole = match found.record {
            Sending::NotAsked => matches!(device.fetch(found.entry.record).await?, Reading::Whole(_)),
            _ => device.read(found.entry.record).await?.is_some_and(|it| it.kind.is_some() && it.pending.is_empty()),
        };
        let step = if is_whole { Sending::Whole } else { Sending::Asked };
        steps.extend((step != found.record).then(|| (found.entry.clone(), step)));
    }
    if steps.is_empty() {
        return Ok(());
    }
    let note = move |watch: &mut Option<Watch>| {
        for found in watch.iter_mut().flat_map(|watch| &mut watch.matches) {
            found.record = steps.get(&found.entry).copied().unwrap_or(found.record);
        }
    };
    change(device, id, note).await
}

async fn run(device: &Device, id: String, mut watch: Watch) -> Outcome<()> {
    let now = device.now();
    let view = match watch.report {
        Some(report) => device.read(report).await?,
        None => None,
    };
    let report = view.as_ref().and_then(|view| Entry::new(view.id.into(), view, now));
    if let Some((view, report)) = view.zip(report.clone()) {
        let before = watch.clone();
        watch.follow(&view, &report);
        if watch != before {
            change(device, id.clone(), move |watch| watch.iter_mut().for_each(|it| it.follow(&view, &report))).await?;
        }
    }
    let is_reunited = report.as_ref().map_or(watch.is_reunited, |report| report.status() == "reunited");
    if is_reunited != watch.is_reunited {
        set_reunited(device, id.clone(), is_reunited).await?;
    }
    if is_reunited {
        return Ok(());
    }
    let (names, ages, sex) = match &report {
        Some(report) => (report.names.clone(), report.ages, &report.sex),
        None => (vec![watch.name.clone()], watch.age.into(), &watch.sex),
    };
    for name in names.iter().filter(|name| !watch.asked_names.contains(*name)).cloned() {
        let found = device.search(&name, 1, true).await?;
        if found.sent_out || found.coverage.scope == Scope::AllArrived {
            let note = move |watch: &mut Option<Watch>| {
                if let Some(watch) = watch {
                    watch.asked_names.insert(name);
                }
            };
            change(device, id.clone(), note).await?;
        }
    }
    // Whatever is linked to the report, or to a confirmed match, comes first, under any name.
    let mut graph = Graph::around(device, report.iter().cloned().collect(), now).await?;
    let confirmed = watch.matches.iter().filter(|found| found.verdict == Some(true)).map(|found| found.entry.clone());
    let confirmed: BTreeSet<_> = confirmed.collect();
    graph.look_up(device, confirmed.clone()).await?;
    let is_news = |entry: &Entry| entry.source != Source::Report || entry.statuses.iter().any(|it| it != "missing");
    let is_rejected =
        |entry: &Entry| report.as_ref().is_some_and(|it| it.verdict_on(entry) == Some(Verdict::Different));
    if let Some(report) = &report {
        follow_verdicts(device, &id, &watch, report, &graph).await?;
    }
    let roots = report.as_ref().map_or_else(|| confirmed.iter().collect(), |report| vec![&report.id]);
    let people = graph.people(roots.iter().copied());
    let linked: Vec<_> = roots.into_iter().flat_map(|id| graph.possibly(id)).filter_map(|id| graph.shown(id)).collect();
    let mut news: BTreeMap<_, _> = linked.iter().map(|entry| (entry.id.clone(), entry.news())).collect();
    let mut fitting: Vec<_> =
        linked.iter().filter(|it| is_news(it) && !is_rejected(it)).map(|it| it.id.clone()).collect();
    fitting.extend(people.iter().flat_map(|person| graph.absent(person)).cloned());
    let could_be = |entry: &Entry| match report.as_ref().and_then(|report| report.verdict_on(entry)) {
        Some(verdict) => verdict != Verdict::Different,
        None => entry.could_be(ages, sex, YEARS_OUT_FOR_A_STRANGER),
    };
    let mut offer = |entry: &Entry| {
        news.entry(entry.id.clone()).or_insert_with(|| entry.news());
        entry.id.clone()
    };
    let mut other_reports = Vec::new();
    for name in &names {
        for hit in device.candidates(name).await? {
            match Entry::of_hit(&hit, now).filter(|entry| !entry.expired && could_be(entry)) {
                Some(entry) if is_news(&entry) => fitting.push(offer(&entry)),
                Some(entry) => other_reports.extend((Some(entry.id.record) != watch.report).then_some(entry)),
                // Of a lead only the name is known, and the name fits.
                None => fitting.extend(hit.summary.is_none().then(|| EntryId::of_field(hit.record, &hit.field))),
            }
        }
    }
    // Somebody else's report of the person may have been answered under another of their names.
    let ids: Vec<_> = other_reports.iter().map(|entry| entry.id.clone()).collect();
    let graph = Graph::around(device, other_reports, now).await?;
    let answers = graph.people(&ids).into_iter().flat_map(|person| person.entries);
    fitting.extend(answers.filter(|entry| is_news(entry) && could_be(entry)).map(|entry| offer(&entry)));
    let mut known: BTreeSet<_> = watch.matches.iter().map(|found| found.entry.clone()).collect();
    let arrivals: Vec<_> = fitting.into_iter().filter(|entry| known.insert(entry.clone())).collect();
    let has_changed = |found: &Match| news.get(&found.entry).is_some_and(|news| found.news.as_ref() != Some(news));
    if arrivals.is_empty() && !watch.matches.iter().any(has_changed) {
        return Ok(());
    }
    let add = move |watch: &mut Option<Watch>| {
        let Some(watch) = watch else { return };
        watch.matches.splice(
            0..0,
            arrivals.into_iter().map(|entry| Match { entry, verdict: None, news: None, record: Sending::NotAsked }),
        );
        for found in &mut watch.matches {
            let Some(news) = news.get(&found.entry) else { continue };
            let earlier = found.news.replace(news.clone());
            if found.verdict == Some(true) && earlier.is_some_and(|earlier| earlier != *news) {
                found.verdict = None;
            }
        }
    };
    change(device, id, add).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_match_has_its_turn_to_be_sent_for() {
        let found = |n: usize| {
            let entry = format!("1-00000001-{}", n + 1).parse().unwrap();
            Match { entry, verdict: (n == 3).then_some(false), news: None, record: Sending::NotAsked }
        };
        let mut watch = Watch { matches: (0..25).map(found).collect(), ..Watch::default() };
        let turns = [(); 4].map(|()| {
            let awaited: Vec<_> = watch.awaited().map(|found| found.entry.clone()).collect();
            watch.matches.iter_mut().filter(|it| awaited.contains(&it.entry)).for_each(|it| it.record = Sending::Whole);
            awaited.len()
        });
        assert_eq!(turns, [10, 10, 4, 0]);
    }
}
