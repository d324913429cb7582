//! The one rule for what a family's camp is told: every difference between what a card last said, of an entry or of the
//! whole person, and what is known now. The rule does not ask which write made the difference, or in what order the
//! writes arrived.

use super::{Match, Watch};
use crate::entry::{Entry, EntryId, Verdict};
use crate::ids::fingerprint;
use crate::news::Person;

/// What stands for the news of an entry that has expired, or has been withdrawn.
pub const WITHDRAWN: &str = "withdrawn";

/// Stands for what a card says of a match: its own news, whether verdicts on its person differ, and its age and sex.
/// A row from an earlier release has only the start of this.
pub fn news_of(entry: &Entry, is_contested: bool) -> String {
    entry.news() + if is_contested { "?" } else { "." } + &fingerprint([&*entry.ages.to_text(), &entry.sex])
}

/// What the records now say of the person sought. It can change while no entry's own words do, as when an older account
/// becomes the latest again.
#[derive(Default)]
pub struct Whole {
    /// Stands for the status and the place of the latest news.
    pub gist: String,
    /// The entries that have the latest news, each with its `news_of`, unless staff here need not be told of them.
    pub latest: Vec<(EntryId, String)>,
}

impl Whole {
    /// `is_no_news` says which entries staff here have seen already.
    pub fn of(people: &[Person], is_no_news: impl Fn(&Entry) -> bool) -> Self {
        let is_contested = people.iter().any(|person| person.is_contested);
        let latest = || people.iter().flat_map(Person::latest);
        // Where a missing person was last seen is news of the report alone.
        let gist = |entry: &Entry| if entry.status() == "missing" { "missing".into() } else { entry.gist() };
        let gists = std::collections::BTreeSet::from_iter(latest().map(gist));
        Self {
            gist: fingerprint(gists.iter().map(String::as_str)),
            latest: latest()
                .filter(|it| !is_no_news(it))
                .map(|it| (it.id.clone(), news_of(it, is_contested)))
                .collect(),
        }
    }
}

impl Watch {
    /// Calls attention to the latest news if the whole person differs from the last run's. `before` has the matches
    /// as they were until this run.
    pub(super) fn learn(&mut self, whole: &Whole, before: &[Match], is_open: bool) {
        let has_changed = self.whole.replace(whole.gist.clone()).is_some_and(|was| was != whole.gist);
        // Whenever an entry joins the person or leaves, staff here have ruled so, or that entry has its own notice.
        let was_linked = |entry: &EntryId| before.iter().any(|it| it.entry == *entry && it.is_linked);
        let is_explained = self.matches.iter().any(|found| match found.erased {
            Some(_) => found.needs_attention(is_open),
            None if found.is_linked => {
                let has_joined = found.verdict == Some(true) && !was_linked(&found.entry);
                has_joined && whole.latest.iter().any(|(entry, _)| *entry == found.entry)
            }
            None => was_linked(&found.entry),
        });
        if !has_changed || is_explained {
            return;
        }
        for (entry, news) in &whole.latest {
            match self.matches.iter_mut().find(|found| found.entry == *entry) {
                Some(found) => found.is_unread |= !found.needs_attention(is_open),
                None => {
                    let news = Some(news.clone());
                    self.matches
                        .insert(0, Match { news, is_linked: true, is_unread: true, ..Match::new(entry.clone()) });
                }
            }
        }
    }
}

/// What the records now say of one entry, as a search sees it.
#[derive(Clone, Default)]
pub struct Known {
    /// Its `news_of`. Nothing if the search has not read the entry.
    pub news: Option<String>,
    pub verdict: Option<Verdict>,
    /// The report could hold a verdict on it, and has none.
    pub is_unjudged: bool,
    /// It is one of the entries of the person sought, by any route.
    pub is_linked: bool,
    /// Only this device has ruled it out.
    pub is_ruled_out_here: bool,
    /// Whoever marked the reunion had seen it, or it is older than the reunion.
    pub is_outdated: bool,
    /// Set if it was found by its name.
    pub probability: Option<f32>,
}

impl Match {
    /// Brings the match up to date, and marks it as unread if staff would otherwise miss the difference.
    ///
    /// An undecided match of an open search is announced until it is decided, so its changes need no mark unless it has
    /// left the case. Once the search has ended, only the mark announces anything.
    pub(super) fn learn(&mut self, known: &Known, is_open: bool) {
        let (shown, was_linked) = (self.verdict, std::mem::replace(&mut self.is_linked, known.is_linked));
        self.verdict = match (known.verdict, shown) {
            (Some(Verdict::Different), _) => Some(false),
            // One that is confirmed on another page, or is in dispute, needs a look here, where the family is.
            (Some(Verdict::Same), Some(false)) | (Some(Verdict::Disputed), _) => None,
            (None, _) if known.is_unjudged => None,
            _ => shown,
        };
        self.probability = self.probability.or(known.probability);
        let earlier = known.news.clone().and_then(|news| self.news.replace(news));
        let has_other_news = known.news.as_ref().zip(earlier).is_some_and(|(news, was)| !news.starts_with(&was));

        let was_of_the_case = was_linked || shown == Some(true);
        self.is_unread |= match self.verdict {
            Some(false) if shown == Some(false) => false,
            Some(false) => was_of_the_case || (is_open && !known.is_ruled_out_here),
            Some(true) => has_other_news,
            // A verdict takes two writes, and is a dispute between them. The next run may find it ruled out.
            None if is_open => was_of_the_case && !known.is_linked,
            None if was_of_the_case => has_other_news || shown.is_some() || !known.is_linked,
            None => known.is_linked && !known.is_outdated,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confirmed_match_that_is_ruled_out_is_announced_though_a_run_saw_half_of_the_verdict() {
        let mut found = Match { verdict: Some(true), is_linked: true, ..Match::new("1-00000001-2".parse().unwrap()) };
        for verdict in [Verdict::Disputed, Verdict::Different] {
            found.learn(&Known { verdict: Some(verdict), is_ruled_out_here: true, ..Known::default() }, true);
        }
        assert!(found.needs_attention(true));
    }

    #[test]
    fn any_change_to_an_entry_of_the_case_is_announced_whether_or_not_the_search_is_open() {
        let linked =
            Known { news: Some("alive".into()), verdict: Some(Verdict::Same), is_linked: true, ..Known::default() };
        let changes = [
            Known { news: Some("dead".into()), ..linked.clone() },
            Known { news: Some(WITHDRAWN.into()), is_linked: false, ..linked.clone() },
            Known { verdict: Some(Verdict::Different), is_linked: false, ..linked.clone() },
            Known { verdict: Some(Verdict::Different), is_linked: false, is_ruled_out_here: true, ..linked.clone() },
            Known { verdict: Some(Verdict::Disputed), is_linked: false, ..linked.clone() },
            Known { verdict: None, is_unjudged: true, is_linked: false, ..linked.clone() },
        ];
        for (verdict, is_open) in [(None, true), (None, false), (Some(true), true), (Some(true), false)] {
            let mut shown = Match { verdict, ..Match::new("1-00000001-2".parse().unwrap()) };
            shown.learn(&linked, true);
            shown.learn(&linked, is_open);
            assert!(!shown.is_unread);
            for (at, change) in changes.iter().enumerate() {
                let mut found = shown.clone();
                found.learn(change, is_open);
                assert!(found.needs_attention(is_open), "change {at} of {verdict:?}, open: {is_open}");
                found.is_unread = false;
                found.learn(change, is_open);
                assert!(!found.is_unread, "change {at} is announced twice");
            }
        }
    }
}
