//! The clauses of the promises, and how a run fared on each.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use floodline_fleet::Role;

/// After this many violations of a clause, no shorter story is looked for.
const STORIES_COMPARED: u64 = 20;
/// The worst steps are listed for this many causes.
const STEPS_LISTED: usize = 8;

macro_rules! clauses {
    ($($clause:ident $promise:literal $words:literal,)*) => {
        /// One thing that is promised. `docs/promises.md` gives the exact reading of each.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Clause {
            $(#[doc = $words] $clause,)*
        }

        impl Clause {
            pub const ALL: &[Self] = &[$(Self::$clause,)*];

            pub fn promise_and_words(self) -> (&'static str, &'static str) {
                match self {
                    $(Self::$clause => ($promise, $words),)*
                }
            }
        }
    };
}

clauses! {
    Acknowledged "durability" "an acknowledged write is synced on the writer's disk",
    Intact "durability" "what a disk holds is what a client wrote",
    ThreeDisks "durability" "with two others in range, a write is on 3 disks in 2 minutes",
    Custodied "durability" "a custody mark has 3 holders, one a shelter",
    Lasting "durability" "a lasting mark has 3 shelters in different camps",
    Pledged "durability" "a marked write keeps its holders from then on",
    Survives "durability" "a custodied write is showable after any 2 losses",
    Remade "durability" "in the end every write has its lasting copies, lost ones made again",
    Eviction "eviction" "nothing is dropped without 3 other holders, one a shelter",
    Cap "eviction" "a device's files stay within its capacity",
    OwnRoom "eviction" "room is kept for a device's own writes",
    OwnWrites "order" "a device sees its own writes, and keeps their records readable",
    NeverBackward "order" "a device never shows an older version than it has shown",
    Dependencies "order" "nothing is shown older than what a shown update depends on",
    About "order" "the record that a shown one is about is visible too",
    FreshIds "order" "no id is used twice, and no retry applies twice",
    Arrives "convergence" "in the end every surviving write is at every shelter",
    Identical "convergence" "in the end all copies of a record are identical",
    WholeAtThree "convergence" "in the end 3 shelters have each record whole",
    Counts "convergence" "every amount counts, once",
    Concurrent "convergence" "concurrent values are all kept, in one order, until seen and replaced",
    Revoked "convergence" "a revoked device's values are flagged, and no others",
    Version "honest reads" "a version is a set of real updates, and the values are theirs",
    Age "honest reads" "an age is right, or flagged where a clock is wrong",
    Availability "honest reads" "whole, partial and unavailable here mean what they say",
    Coverage "honest reads" "a search finds what it says it covered",
    Hidden "erasure" "only a ruling hides a record, and a device that knows of one never shows it",
    Destroyed "erasure" "a text is destroyed only once another camp confirms, and then everywhere",
    Running "liveness" "no device stops by itself, or is left catching up or unmarked",
    Bounded "liveness" "no step of a device keeps its clients waiting for long",
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub cases: u64,
    pub violations: u64,
    /// The shortest story of a violation, a line for each step.
    pub story: Vec<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    tallies: BTreeMap<Clause, Tally>,
    /// How much of the run was seen.
    pub remarks: Vec<String>,
    /// For each role and cause, the cost of the worst step and a line about it.
    worst_steps: BTreeMap<(Role, String), (Duration, String)>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.violated().next().is_none()
    }

    pub fn violated(&self) -> impl Iterator<Item = (Clause, &Tally)> {
        self.tallies.iter().filter(|(_, tally)| tally.violations > 0).map(|(clause, tally)| (*clause, tally))
    }

    pub fn cases(&self, clause: Clause) -> u64 {
        self.tallies.get(&clause).map_or(0, |tally| tally.cases)
    }

    /// Adds another run's cases to these.
    pub fn absorb(&mut self, other: Verdict) {
        for (clause, theirs) in other.tallies {
            let tally = self.tallies.entry(clause).or_default();
            tally.cases += theirs.cases;
            tally.violations += theirs.violations;
            tally.offer(theirs.story);
        }
        other.worst_steps.into_iter().for_each(|(kind, (cost, line))| self.note_step(kind, cost, || line));
    }

    pub(crate) fn note_step(&mut self, kind: (Role, String), cost: Duration, line: impl FnOnce() -> String) {
        let worst = self.worst_steps.entry(kind).or_default();
        if cost > worst.0 {
            *worst = (cost, line());
        }
    }

    /// The cost of the worst step for each role and cause, and a line about it. The worst of all comes first.
    pub fn worst_steps(&self) -> Vec<&(Duration, String)> {
        let mut steps = Vec::from_iter(self.worst_steps.values());
        steps.sort_by(|a, b| b.cmp(a));
        steps
    }

    /// Cases of a clause that all held.
    pub(crate) fn held_often(&mut self, clause: Clause, cases: u64) {
        self.tallies.entry(clause).or_default().cases += cases;
    }

    /// One case of a clause.
    pub(crate) fn expect(&mut self, clause: Clause, holds: bool, story: impl FnOnce() -> Vec<String>) {
        let tally = self.tallies.entry(clause).or_default();
        tally.cases += 1;
        if !holds {
            tally.violations += 1;
            if tally.violations <= STORIES_COMPARED {
                tally.offer(story());
            }
        }
    }

    pub(crate) fn held(&mut self, clause: Clause) {
        self.expect(clause, true, Vec::new);
    }

    pub(crate) fn broken(&mut self, clause: Clause, story: impl FnOnce() -> Vec<String>) {
        self.expect(clause, false, story);
    }
}

impl Tally {
    fn offer(&mut self, story: Vec<String>) {
        if !story.is_empty() && (self.story.is_empty() || story.len() < self.story.len()) {
            self.story = story;
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for &clause in Clause::ALL {
            let (promise, words) = clause.promise_and_words();
            let outcome = match self.tallies.get(&clause) {
                None => "-".into(),
                Some(Tally { violations: 0, .. }) => "ok".into(),
                Some(Tally { violations, .. }) => format!("BROKEN {violations}"),
            };
            writeln!(f, "{promise:<13} {words:<73} {:>10} cases  {outcome}", self.cases(clause))?;
        }
        self.remarks.iter().try_for_each(|remark| writeln!(f, "{remark}"))?;
        if !self.worst_steps.is_empty() {
            writeln!(f, "The worst steps, as long as they would take on a server:")?;
            self.worst_steps().iter().take(STEPS_LISTED).try_for_each(|(_, line)| writeln!(f, "  {line}"))?;
        }
        for (clause, tally) in self.violated() {
            writeln!(f, "\nBroken ({clause:?}): {}", clause.promise_and_words().1)?;
            tally.story.iter().try_for_each(|line| writeln!(f, "  {line}"))?;
        }
        Ok(())
    }
}
