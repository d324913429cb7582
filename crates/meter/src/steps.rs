//! One device's work, step by step.

use std::cell::RefCell;
use std::fmt::{self, Debug, Write};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Counts, Work};

/// Reads the counts of one device. Clones share them, and the default keeps none.
#[derive(Clone, Default)]
pub struct Meter(Option<Arc<Mutex<Totals>>>);

#[derive(Default)]
struct Totals {
    all: Counts,
    worst: (Duration, Name, Counts),
}

pub struct Reading {
    pub all: Counts,
    pub worst: Step,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The [`part`] that made up half of its cost or more, or else the host's call.
    pub cause: String,
    pub work: Counts,
}

/// A variant and those within it, as in `ToHub(Query`. It ends before any value, and so has no personal data.
#[derive(Clone, Copy, Default, PartialEq)]
struct Name {
    bytes: [u8; 32],
    length: usize,
}

impl Name {
    fn of(name: fmt::Arguments) -> Self {
        let mut written = Self::default();
        // The error only says that the name has ended.
        let _ = written.write_fmt(name);
        written
    }

    fn to_text(self) -> String {
        String::from_utf8_lossy(&self.bytes[..self.length]).trim_end_matches('(').replace('(', " ")
    }
}

impl Write for Name {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for byte in text.bytes() {
            *self
                .bytes
                .get_mut(self.length)
                .filter(|_| byte.is_ascii_alphabetic() || byte == b'(')
                .ok_or(fmt::Error)? = byte;
            self.length += 1;
        }
        Ok(())
    }
}

thread_local! {
    /// The cost of each part of the step that this thread is metering.
    static PARTS: RefCell<Option<Vec<(Name, Duration)>>> = const { RefCell::new(None) };
}

/// Does something when it is dropped.
struct AtEnd<F: FnMut()>(F);

impl<F: FnMut()> Drop for AtEnd<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Names the work that is done until the result is dropped, after a timer, a message or another enum's variant.
#[must_use]
pub fn part<T: Debug>(cause: &T) -> impl Sized + use<T> {
    PARTS.with_borrow(Option::is_some).then(|| {
        let (name, before) = (Name::of(format_args!("{cause:?}")), Counts::so_far());
        AtEnd(move || {
            let cost = (Counts::so_far() - before).cost();
            PARTS.with_borrow_mut(|parts| {
                let Some(parts) = parts else { return };
                match parts.iter_mut().find(|(known, _)| *known == name) {
                    Some((_, sum)) => *sum += cost,
                    None => parts.push((name, cost)),
                }
            });
        })
    })
}

fn lock(totals: &Mutex<Totals>) -> MutexGuard<'_, Totals> {
    totals.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Meter {
    pub fn counting() -> Self {
        Self(Some(Arc::default()))
    }

    /// A step lasts until the result is dropped. A step within another is only a part of that one.
    #[must_use]
    pub fn step(&self, call: &'static str) -> impl Sized + use<> {
        self.0.clone().filter(|_| PARTS.with_borrow(Option::is_none)).map(|totals| {
            PARTS.set(Some(Vec::new()));
            let before = Counts::so_far();
            AtEnd(move || {
                let (work, parts, mut totals) = (Counts::so_far() - before, PARTS.take(), lock(&totals));
                totals.all += work;
                let cost = work.cost();
                if cost > totals.worst.0 {
                    // An inner part ends first, and is the more telling.
                    let main_part = parts.into_iter().flatten().find(|&(_, part)| part >= cost / 2);
                    totals.worst = (cost, main_part.map_or_else(|| Name::of(format_args!("{call}")), |it| it.0), work);
                }
            })
        })
    }

    /// All the work since the last reading, and its costliest step.
    pub fn read(&self) -> Reading {
        let Totals { all, worst: (_, name, work) } =
            self.0.as_ref().map(|totals| std::mem::take(&mut *lock(totals))).unwrap_or_default();
        Reading { all, worst: Step { cause: name.to_text(), work } }
    }

    /// The count of one kind of work, since it was last taken or read.
    pub fn take(&self, work: Work) -> usize {
        self.0.as_ref().map_or(0, |totals| std::mem::take(&mut lock(totals).all.0[work as usize]) as usize)
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {}", self.cause, self.work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::count;

    #[test]
    fn the_worst_step_is_named_after_its_main_part_and_never_after_a_value() {
        let meter = Meter::counting();
        for (searches_in_part, others) in [(1, 0), (3, 1), (0, 2)] {
            let _step = meter.step("poll");
            count(Work::Search, others);
            let _part = part(&Some(Ok::<_, ()>("Ana Ruiz")));
            count(Work::Search, searches_in_part);
        }
        count(Work::Search, 100);
        let Reading { all, worst } = meter.read();
        assert_eq!((all[Work::Search], &*worst.to_string()), (7, "Some Ok, 20.0 ms (4 searches)"));

        drop((meter.step("poll"), count(Work::Search, 1)));
        assert_eq!(meter.read().worst.cause, "poll");
    }
}
