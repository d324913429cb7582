//! The page's words and tables.

use floodline_check::{Clause, Verdict};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::{colour, figure};
use super::{Report, Run};
use crate::outcome::Waits;

fn hours(wait: Option<f64>) -> String {
    match wait {
        Some(hours) if hours < 0.1 => format!("{:.1} s", hours * 3600.0),
        Some(hours) => format!("{hours:.1} h"),
        None => "never".into(),
    }
}

fn waits(waits: &Waits) -> String {
    if waits.count == 0 { "–".into() } else { format!("{} · {}", hours(waits.p50), hours(waits.p95)) }
}

fn ratio(run: &Run, percentile: fn(&Waits) -> Option<f64>) -> String {
    run.ratio(percentile).map_or("–".into(), |ratio| format!("{ratio:.3}"))
}

fn grouped(count: u64) -> String {
    if count < 1000 { count.to_string() } else { format!("{},{:03}", grouped(count / 1000), count % 1000) }
}

fn verdict(run: &Run) -> Markup {
    match run.verdict.as_ref().map(|verdict| verdict.violated().count()) {
        None => html! { span.quiet { "not checked" } },
        Some(0) => html! { span.held { "all held" } },
        Some(broken) => html! { span.broken { (broken) " broken" } },
    }
}

fn clause_cell(verdict: &Verdict, clause: Clause) -> Markup {
    match (verdict.violated().find(|(broken, _)| *broken == clause), verdict.cases(clause)) {
        (Some((_, tally)), cases) => {
            html! { span.broken { (grouped(tally.violations)) " of " (grouped(cases)) " broken" } }
        }
        (None, 0) => html! { span.quiet { "did not arise" } },
        (None, cases) => html! { (grouped(cases)) " " span.held { "✓" } },
    }
}

impl Report {
    pub(super) fn page(&self) -> Markup {
        let mut scenarios: Vec<&str> = self.runs.iter().map(|run| &*run.summary.scenario).collect();
        scenarios.sort_unstable();
        scenarios.dedup();
        html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { "Floodline lab: " (scenarios.join(", ")) }
                    style { (PreEscaped(include_str!("page.css"))) }
                }
                body {
                    header { p.quiet { "Floodline lab report" } h1 { (scenarios.join(", ")) } }
                    @if let [run] = &*self.runs { (headline(run)) }
                    (self.section("find", "Time to find", "From a responder logging a sighting, until a search by name \
                        lists it at a shelter that was out of range. The limit is what the vehicles' routes would \
                        allow with endless bandwidth: no store can be quicker."))
                    (self.section("load", "Against load", "A store keeps up while its slowest searches stay near the \
                        limit. An arrow at the top is a run that fell further behind, or never caught up."))
                    section { h2 { "The figures" } (self.figures()) }
                    (self.section("bytes", "Bytes", "The lab counts every byte that crosses a contact, and the devices \
                        say what each was for. Summaries go to every shelter, and bodies to at least three."))
                    (self.section("buffer", "Buffers", "All of a device's files, each hour."))
                    (self.section("custody", "Custody", "Until the writer's own device says so. Custodied is on three \
                        disks, one of them a shelter's. Lasting is at three shelters in different camps."))
                    @if self.runs.iter().any(|run| run.verdict.is_some()) { (self.promises()) }
                }
            }
        }
    }

    fn section(&self, prefix: &str, title: &str, words: &str) -> Markup {
        let plots: Vec<_> = self.plots.iter().filter(|(name, _)| name.starts_with(prefix)).collect();
        html! {
            @if !plots.is_empty() {
                section { h2 { (title) } p { (words) } div.plots { @for (_, plot) in plots { (plot) } } }
            }
        }
    }

    fn figures(&self) -> Markup {
        let row = |name: &str, cell: fn(&Run) -> String| {
            html! {
                tr { th scope="row" { (name) } @for run in &self.runs { td { (cell(run)) } } }
            }
        };
        html! {
            div.sheet { table {
                tr { td {} @for (number, run) in self.runs.iter().enumerate() {
                    th { i style={"background:" (colour(number))} {} (run.title) }
                } }
                (row("Writes", |run| grouped(run.summary.writes)))
                (row("Writes a day", |run| grouped(run.summary.writes_a_day.round() as u64)))
                (row("Time to find, p50 · p95", |run| waits(&run.find().measured)))
                (row("The physical limit", |run| waits(&run.find().limit)))
                (row("Over the limit", |run| format!("{} · {}", ratio(run, |it| it.p50), ratio(run, |it| it.p95))))
                (row("Never found", |run| {
                    let Waits { never, count, .. } = run.find().measured;
                    format!("{} of {}", grouped(never as u64), grouped(count as u64))
                }))
                (row("Find in a camp with no laptop", |run| waits(&run.summary.find_without_laptop.measured)))
                (row("Open the whole record", |run| waits(&run.summary.open)))
                (row("Told: custodied", |run| waits(&run.summary.custodied)))
                (row("Told: lasting", |run| waits(&run.summary.lasting)))
                (row("Bytes a flooded update", |run| figure(run.summary.flooded_bytes_an_update)))
                (row("Carries refused", |run| grouped(run.summary.refused_carries)))
                (row("Leaks in the lab", |run| grouped(run.summary.leaks)))
                tr { th scope="row" { "Promises" } @for run in &self.runs { td { (verdict(run)) } } }
            } }
        }
    }

    fn promises(&self) -> Markup {
        let checked: Vec<_> = self.runs.iter().filter_map(|run| Some((&run.title, run.verdict.as_ref()?))).collect();
        html! {
            section {
                h2 { "The promises" }
                p { "What clients sent and got back, and what was on each disk, held against each clause. The numbers are cases." }
                div.sheet { table.clauses {
                    @for clauses in Clause::ALL.chunk_by(|a, b| a.promise_and_words().0 == b.promise_and_words().0) {
                        tr.promise { th { (clauses[0].promise_and_words().0) } @for (title, _) in &checked { th { (title) } } }
                        @for &clause in clauses {
                            tr {
                                th scope="row" { (clause.promise_and_words().1) }
                                @for (_, verdict) in &checked { td { (clause_cell(verdict, clause)) } }
                            }
                        }
                    }
                } }
                @for (title, verdict) in &checked {
                    p.quiet { b { (title) ". " } (verdict.remarks.join(" ")) }
                    @for (clause, tally) in verdict.violated() {
                        p.broken { "Broken: " (clause.promise_and_words().1) }
                        pre.sheet { (tally.story.join("\n")) }
                    }
                }
            }
        }
    }
}

fn headline(run: &Run) -> Markup {
    let tile = |value: Markup, words: &str| html! { div.sheet { strong { (value) } (words) } };
    html! {
        div.tiles {
            @if run.find().measured.count > 0 { (tile(html! { (hours(run.find().measured.p95)) }, "to find, at p95")) }
            @if let Some(ratio) = run.ratio(|waits| waits.p95) {
                (tile(html! { (format!("{ratio:.3}×")) }, "the physical limit"))
            }
            (tile(html! { (figure(run.summary.flooded_bytes_an_update)) " B" }, "a flooded update, all in"))
            (tile(verdict(run), "the promises, as checked"))
        }
    }
}
