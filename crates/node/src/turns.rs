//! Which of the waiting requests the replica is given in one turn.
//!
//! A turn's answers all leave together, after its sync. So every request has a cost, and a turn has a budget. Quick requests
//! go ahead of slow ones, and a quick write waits for at most the slow request that is under way and one more.

use std::collections::VecDeque;
use std::time::Duration;

use floodline_api::Request;
use serde_json::Value;

/// A request that costs more than this is slow.
const QUICK: Duration = Duration::from_millis(2);
/// What a turn spends on quick requests. It is many times what a sync takes.
const QUICK_BUDGET: Duration = Duration::from_millis(20);
/// And on slow ones, or on the first alone if that costs more.
const SLOW_BUDGET: Duration = Duration::from_millis(5);

/// About how long a request keeps the replica's thread of a server, in its own turn and in the poll that follows.
fn cost(request: &Request) -> Duration {
    use Request::*;
    let write = |values: &mut dyn Iterator<Item = &Value>, other_fields: usize| {
        let texts = values.map(|value| 20 + value.as_str().map_or(0, str::len) / 20);
        150 + 20 * other_fields + texts.sum::<usize>()
    };
    let microseconds = match request {
        Unscreened(request) => return cost(request),
        Create(create) => write(&mut create.fields.values(), 0),
        Edit(_, edit) => write(&mut edit.set.values(), edit.unset.len() + edit.add.len()),
        Read(_) | Fetch(_) | Stage(_) | Release(_) | Locate(_) | AcceptMarks => 100,
        Links(entries) => 100 + 20 * entries.len(),
        Status | Marks { .. } | Erasures | DeclareLost(_) | Revoke(_) => 1_000,
        Search(_) | List(_) | Changes(_) | Overview => 5_000,
        Stranded { .. } | HeldBack { .. } | CarryOn | Erasure(_) => 5_000,
    };
    Duration::from_micros(microseconds as u64)
}

fn is_a_write(request: &Request) -> bool {
    match request {
        Request::Unscreened(request) => is_a_write(request),
        request => matches!(request, Request::Create(_) | Request::Edit(..)),
    }
}

/// Requests in the order of their coming, each with its cost.
struct Queue<T>(VecDeque<(Duration, Request, T)>);

impl<T> Queue<T> {
    /// Takes one request at least.
    fn take(&mut self, budget: Duration, taken: &mut Vec<(Request, T)>) {
        let mut spent = Duration::ZERO;
        while let Some((cost, request, client)) = self.0.pop_front_if(|it| spent.is_zero() || spent + it.0 <= budget) {
            spent += cost;
            taken.push((request, client));
        }
    }
}

pub(crate) struct Turns<T> {
    quick: Queue<T>,
    /// The slow writes and the other slow requests take turns, so that an import starves no page.
    slow: [Queue<T>; 2],
    next_slow: usize,
    /// The slow requests have let a turn of quick writes go first. They do so only once in a row.
    has_given_way: bool,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        let queue = || Queue(VecDeque::new());
        Self { quick: queue(), slow: [queue(), queue()], next_slow: 0, has_given_way: false }
    }
}

impl<T> Turns<T> {
    pub fn push(&mut self, request: Request, client: T) {
        let cost = cost(&request);
        let queue = if cost <= QUICK { &mut self.quick } else { &mut self.slow[usize::from(is_a_write(&request))] };
        queue.0.push_back((cost, request, client));
    }

    pub fn len(&self) -> usize {
        self.quick.0.len() + self.slow[0].0.len() + self.slow[1].0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// This turn's requests, which are all that wait if it `is_last`.
    pub fn take(&mut self, is_last: bool) -> Vec<(Request, T)> {
        let mut taken = Vec::new();
        if is_last {
            [&mut self.quick].into_iter().chain(&mut self.slow).for_each(|queue| queue.take(Duration::MAX, &mut taken));
            return taken;
        }
        self.quick.take(QUICK_BUDGET, &mut taken);
        let waiting = [self.next_slow, 1 - self.next_slow].into_iter().find(|&it| !self.slow[it].0.is_empty());
        self.has_given_way = waiting.is_some() && !self.has_given_way && taken.iter().any(|it| is_a_write(&it.0));
        if let Some(queue) = waiting.filter(|_| !self.has_given_way) {
            self.slow[queue].take(SLOW_BUDGET, &mut taken);
            self.next_slow = 1 - queue;
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Edit, RecordId, Search};

    use super::*;

    fn edit(fields: usize) -> Request {
        let set = (0..fields).map(|n| (format!("guest.{n}"), "Ana Ruiz".into())).collect();
        Request::Edit(RecordId::default(), Edit { set, ..Edit::default() })
    }

    fn take(turns: &mut Turns<&'static str>, write: Option<&'static str>, is_last: bool) -> Vec<&'static str> {
        write.into_iter().for_each(|name| turns.push(edit(1), name));
        Vec::from_iter(turns.take(is_last).into_iter().map(|it| it.1))
    }

    #[test]
    fn writes_go_ahead_of_searches_and_cannot_starve_them() {
        let turns = &mut Turns::default();
        ["s1", "s2", "s3", "s4"].into_iter().for_each(|name| turns.push(Request::Search(Search::default()), name));
        assert_eq!(take(turns, Some("w1"), false), ["w1"]);
        assert_eq!(take(turns, Some("w2"), false), ["w2", "s1"]);
        assert_eq!(take(turns, None, false), ["s2"]);
        assert_eq!(take(turns, Some("w3"), true), ["w3", "s3", "s4"]);
    }

    #[test]
    fn an_import_has_one_large_write_in_a_turn_and_holds_up_no_check_in_or_search() {
        let turns = &mut Turns::default();
        (0..128).for_each(|_| turns.push(edit(400), "pack"));
        assert_eq!(take(turns, None, false), ["pack"]);
        turns.push(Request::Search(Search::default()), "search");
        assert_eq!(take(turns, Some("check-in"), false), ["check-in"]);
        assert_eq!([(); 2].map(|()| take(turns, None, false)), [["search"], ["pack"]]);
    }

    #[test]
    fn quick_requests_share_a_turn_up_to_its_budget() {
        let turns = &mut Turns::default();
        (0..1000).for_each(|_| turns.push(edit(1), "check-in"));
        assert!((50..200).contains(&take(turns, None, false).len()));
    }
}
