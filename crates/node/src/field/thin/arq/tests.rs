use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const BITS_PER_S: u32 = 300;

/// Two sessions on a simulated line whose rate both directions share.
struct Line {
    ends: [Session; 2],
    delivered: [Vec<u8>; 2],
    now: Duration,
    free_at: Duration,
    latency: Duration,
    frame_loss: f64,
    byte_errors: f64,
    flying: VecDeque<(Duration, usize, Vec<u8>)>,
    bytes: usize,
    rng: ChaCha8Rng,
}

fn session(number: u32) -> Session {
    Session::new(number.try_into().unwrap(), BITS_PER_S)
}

impl Line {
    fn new(seed: u64, frame_loss: f64, byte_errors: f64) -> Self {
        let (delivered, now, free_at, latency, flying, bytes) = Default::default();
        let (ends, rng) = ([session(1), session(2)], ChaCha8Rng::seed_from_u64(seed));
        Self { ends, delivered, now, free_at, latency, frame_loss, byte_errors, flying, bytes, rng }
    }

    fn step(&mut self) -> io::Result<()> {
        for from in 0..2 {
            let Some(mut frame) = self.ends[from].transmit(self.now)? else { continue };
            self.bytes += frame.len();
            self.free_at = self.free_at.max(self.now) + Duration::from_secs(8 * frame.len() as u64) / BITS_PER_S;
            frame.retain_mut(|byte| {
                let is_hit = self.rng.gen_bool(self.byte_errors);
                *byte ^= if is_hit { self.rng.gen_range(1..=255) } else { 0 };
                !is_hit || self.rng.gen_bool(0.5)
            });
            if !self.rng.gen_bool(self.frame_loss) {
                self.flying.push_back((self.free_at + self.latency, 1 - from, frame));
            }
        }
        let due = self.ends.iter().map(Session::next_wake).chain(self.flying.front().map(|it| it.0));
        self.now = self.now.max(due.min().unwrap());
        if let Some((_, to, frame)) = self.flying.pop_front_if(|it| it.0 <= self.now) {
            self.delivered[to].extend(self.ends[to].receive(self.now, &frame)?);
        }
        Ok(())
    }

    /// Sends random bytes both ways, checks them, and returns the share of the rate that they got.
    fn transfer(&mut self) -> f64 {
        let sent = [6000, 2000].map(|length| Vec::from_iter((0..length).map(|_| self.rng.gen_range(0..=255_u8))));
        self.ends[0].send(&sent[1]);
        self.ends[1].send(&sent[0]);
        while (0..2).any(|end| self.delivered[end].len() < sent[end].len()) {
            self.step().unwrap();
        }
        assert_eq!(self.delivered, sent);
        assert_eq!(self.ends.each_ref().map(Session::is_dialler), [Some(false), Some(true)]);
        8.0 * 8000.0 / f64::from(BITS_PER_S) / self.now.as_secs_f64()
    }
}

#[test]
fn bytes_cross_in_order_whatever_the_line_loses() {
    for (frame_loss, byte_errors, least_share) in
        [(0.0, 0.0, 0.8), (0.05, 0.0, 0.6), (0.0, 0.005, 0.3), (0.0, 0.05, 0.02)]
    {
        let shares = (0..20).map(|seed| Line::new(seed, frame_loss, byte_errors).transfer());
        let worst = shares.fold(1.0, f64::min);
        println!("{frame_loss} of frames lost, {byte_errors} of bytes hit: {worst:.3} of the rate");
        assert!(worst >= least_share);
    }
}

#[test]
fn a_long_round_trip_is_learnt() {
    let share = Line { latency: Duration::from_secs(2), ..Line::new(1, 0.0, 0.0) }.transfer();
    assert!(share > 0.3, "{share}");
}

#[test]
fn an_idle_line_stays_up_on_under_three_bits_a_second() {
    let mut line = Line::new(1, 0.05, 0.0);
    while line.now < Duration::from_secs(24 * 3600) {
        line.step().unwrap();
    }
    assert!(8 * line.bytes < 3 * 24 * 3600);
}

#[test]
fn a_restart_at_one_end_ends_the_others_session_and_the_next_one_works() {
    let mut line = Line::new(1, 0.05, 0.0);
    line.transfer();
    line.ends[0].send(b"for the old session");
    (line.ends[1], line.delivered) = (Session { last_heard: line.now, ..session(4) }, Default::default());
    let error = std::iter::repeat_with(|| line.step()).find_map(Result::err).unwrap();
    assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    line.ends[0] = Session { last_heard: line.now, ..session(3) };
    line.transfer();
}

#[test]
fn a_dead_line_is_given_up() {
    let mut line = Line::new(1, 0.0, 0.0);
    line.transfer();
    line.frame_loss = 1.0;
    let error = std::iter::repeat_with(|| line.step()).find_map(Result::err).unwrap();
    assert_eq!(error.kind(), io::ErrorKind::TimedOut);
}
