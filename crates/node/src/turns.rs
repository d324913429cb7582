//! Which of the waiting requests the replica is given in one turn.
//!
//! A turn's answers all leave together, after its sync. So a turn has at most one search or list, and a write waits
//! for at most the one that is under way and one more.

use std::collections::VecDeque;

use floodline_api::Request;

/// Whether it can take milliseconds.
pub(crate) fn is_heavy(request: &Request) -> bool {
    match request {
        Request::Unscreened(request) => is_heavy(request),
        request => matches!(request, Request::Search(_) | Request::List(_)),
    }
}

pub(crate) struct Turns<T> {
    light: Vec<(Request, T)>,
    heavy: VecDeque<(Request, T)>,
    /// A heavy request has let a turn of writes go first. It does so only once, so that an import starves no page.
    has_given_way: bool,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self { light: Vec::new(), heavy: VecDeque::new(), has_given_way: false }
    }
}

impl<T> Turns<T> {
    pub fn push(&mut self, request: Request, client: T) {
        match is_heavy(&request) {
            true => self.heavy.push_back((request, client)),
            false => self.light.push((request, client)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.light.is_empty() && self.heavy.is_empty()
    }

    /// This turn's requests, which are all that wait if it `is_last`.
    pub fn take(&mut self, is_last: bool) -> Vec<(Request, T)> {
        let mut taken = std::mem::take(&mut self.light);
        let has_a_write = taken.iter().any(|it| matches!(it.0, Request::Create(_) | Request::Edit(..)));
        self.has_given_way = has_a_write && !self.has_given_way && !self.heavy.is_empty();
        let count = if is_last { self.heavy.len() } else { self.heavy.len().min(usize::from(!self.has_given_way)) };
        taken.extend(self.heavy.drain(..count));
        taken
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Edit, RecordId, Search};

    use super::*;

    #[test]
    fn writes_go_ahead_of_searches_and_cannot_starve_them() {
        let mut turns = Turns::default();
        ["s1", "s2", "s3", "s4"].into_iter().for_each(|name| turns.push(Request::Search(Search::default()), name));
        let mut turn = |write: Option<&'static str>, is_last| {
            write.into_iter().for_each(|name| turns.push(Request::Edit(RecordId::default(), Edit::default()), name));
            Vec::from_iter(turns.take(is_last).into_iter().map(|it| it.1))
        };
        assert_eq!(turn(Some("w1"), false), ["w1"]);
        assert_eq!(turn(Some("w2"), false), ["w2", "s1"]);
        assert_eq!(turn(None, false), ["s2"]);
        assert_eq!(turn(Some("w3"), true), ["w3", "s3", "s4"]);
    }
}
