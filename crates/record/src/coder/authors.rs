//! Codes who wrote each update and when, and the ids that updates refer to.
//!
//! A batch is mostly long runs of one camp's updates in order of time, and the camp predicts the author, the record
//! and the place. Updates do not name their camp, so the encoder infers where each run begins, and says so.

use std::collections::BTreeMap;

use super::clock::Clock;
use super::counters::Context;
use super::symbols::{Symbols, bit_length};
use super::tally::{Skew, Tally};
use crate::{DeviceId, Malformed, Timestamp, Update, UpdateId, Writer};

/// How many updates the encoder looks ahead to tell a new camp from a new device in the same camp.
const LOOK_AHEAD: usize = 16;
/// The most writers that are remembered for one device.
const MAX_WRITERS: usize = 32;
/// Incarnations are random, except that records made at a staging site have this one.
const STAGED: u32 = 0;

#[derive(Clone, Default)]
struct Device {
    /// The camp in which it last wrote.
    camp: Option<u32>,
    latest: Option<UpdateId>,
    /// How far its clock is behind its camp's.
    lag: i64,
    writers: Vec<KnownWriter>,
}

/// An incarnation, and the range of its sequence numbers that have occurred.
#[derive(Clone, Copy)]
struct KnownWriter {
    incarnation: u32,
    least: u32,
    most: u32,
}

#[derive(Clone)]
struct Camp {
    authors: Tally,
    clock: Clock,
}

#[derive(Clone, Default)]
pub(super) struct Authors {
    devices: BTreeMap<DeviceId, Device>,
    camps: Vec<Camp>,
    camp: u32,
    previous: Option<(DeviceId, Timestamp)>,
    /// The last sequence number of an unknown writer, among references and among authors.
    last_unknown: [u32; 2],
}

impl Authors {
    /// The number of the latest update's camp.
    pub fn camp(&self) -> u32 {
        self.camp
    }

    /// Codes the id and time of the first of `ahead`, which is the rest of the batch.
    pub fn code(&mut self, out: &mut Symbols, ahead: Option<&[&Update]>) -> Result<(UpdateId, Timestamp), Malformed> {
        let (given, at) = ahead.map(|ahead| (ahead[0].id, ahead[0].at)).unzip();
        self.code_camp(out, ahead.map(|ahead| self.infer_camp(ahead)), at)?;
        out.channel.report("camp");

        let previous = self.previous.map(|(device, _)| device);
        let device = self.device(out, const { Context::named("author") }, true, given.map(|id| id.writer.device))?;
        out.channel.report("author");
        let latest = self.devices.get(&device).and_then(|device| device.latest);
        let id = match latest.map(|latest| UpdateId { seq: latest.seq.wrapping_add(1), ..latest }) {
            Some(next) if out.flag(const { Context::named("next") }, given.map(|id| id == next))? => next,
            _ => self.id_on(out, const { Context::named("own id") }, device, true, given)?,
        };
        out.channel.report("writer");

        let state = self.devices.entry(device).or_default();
        state.note(out, id)?;
        state.latest = Some(id);
        if state.camp.replace(self.camp) != Some(self.camp) {
            state.lag = 0;
        }
        let at = self.camps[self.camp as usize].clock.code(out, &mut state.lag, previous == Some(device), at)?;
        out.channel.report("time");
        self.previous = Some((device, at));
        Ok((id, at))
    }

    /// Codes an id that nothing better predicts. It is likeliest to be from the current camp.
    pub fn reference(
        &mut self,
        out: &mut Symbols,
        context: Context,
        given: Option<UpdateId>,
    ) -> Result<UpdateId, Malformed> {
        let device = self.device(out, context, false, given.map(|id| id.writer.device))?;
        let id = self.id_on(out, context, device, false, given)?;
        self.devices.entry(device).or_default().note(out, id)?;
        Ok(id)
    }

    /// Only the encoder runs this, so it can change without changing the format. A wrong guess only costs bytes.
    fn infer_camp(&self, ahead: &[&Update]) -> u32 {
        let Some((_, previous_time)) = self.previous else { return 0 };
        let camp_of = |update: &&Update| self.devices.get(&update.id.writer.device).and_then(|device| device.camp);
        let (first, ahead) = (ahead[0], &ahead[..ahead.len().min(LOOK_AHEAD)]);
        if camp_of(&first) == Some(self.camp) {
            return self.camp;
        }
        let in_order = 1 + ahead.windows(2).take_while(|pair| pair[0].at <= pair[1].at).count();
        let votes = |camp| ahead.iter().filter(|update| camp_of(update) == Some(camp)).count();
        let is_jump = self.camps[self.camp as usize].clock.is_jump(first.at.0.wrapping_sub(previous_time.0));
        match camp_of(&first) {
            Some(camp) if votes(camp) > votes(self.camp) => camp,
            None if is_jump && votes(self.camp) == 0 => {
                ahead[..in_order].iter().find_map(camp_of).unwrap_or(self.camps.len() as u32)
            }
            _ => self.camp,
        }
    }

    fn code_camp(&mut self, out: &mut Symbols, camp: Option<u32>, at: Option<Timestamp>) -> Result<(), Malformed> {
        let count = self.camps.len();
        if count > 0 {
            if out.flag(const { Context::named("same camp") }, camp.map(|camp| camp == self.camp))? {
                return Ok(());
            }
            if out.flag(const { Context::named("known camp") }, camp.map(|camp| (camp as usize) < count))? {
                self.camp = out.channel.uniform(count, camp.map(|camp| camp as usize))? as u32;
                return Ok(());
            }
        }
        let (usual, base) = self.previous.map_or((31, 0), |(_, at)| (14, at.0));
        let start = out.near(const { Context::named("camp's start") }, usual, base, at.map(|at| at.0))?;
        out.allocate(128)?;
        self.camps.push(Camp { authors: Tally::default(), clock: Clock::starting(start) });
        self.camp = count as u32;
        Ok(())
    }

    fn device(
        &mut self,
        out: &mut Symbols,
        context: Context,
        is_author: bool,
        given: Option<DeviceId>,
    ) -> Result<DeviceId, Malformed> {
        let (authors, given) = (&mut self.camps[self.camp as usize].authors, given.map(|device| device.0));
        let previous = self.previous.map(|(device, _)| device.0);
        if let Some(device) = authors.code(out, context.with(0), Skew::Flat, previous, given.map(Some))? {
            return Ok(DeviceId(device));
        }
        // A camp's devices are often enrolled together, and so have numbers that are close.
        let device = out.near(context.with(1), 4, previous.unwrap_or(0).into(), given.map(i64::from))? as u32;
        if is_author {
            authors.add(out, device)?;
        }
        Ok(DeviceId(device))
    }

    /// Codes the incarnation and sequence number of an id whose device is known.
    fn id_on(
        &mut self,
        out: &mut Symbols,
        context: Context,
        device: DeviceId,
        is_author: bool,
        given: Option<UpdateId>,
    ) -> Result<UpdateId, Malformed> {
        let (incarnation, seq) = given.map(|id| (id.writer.incarnation, id.seq)).unzip();
        let (writers, latest) = self.devices.get(&device).map_or((&[][..], None), |it| (&it.writers, it.latest));
        let last = &mut self.last_unknown[usize::from(is_author)];
        for (index, known) in writers.iter().enumerate().rev() {
            let writer = Writer { device, incarnation: known.incarnation };
            let context = context.with(2).with(latest.is_some_and(|latest| latest.writer == writer).into());
            let which = context.with(0).with(index.min(3) as u32).with((known.incarnation == STAGED).into());
            if out.flag(which, incarnation.map(|it| it == known.incarnation))? {
                return Ok(UpdateId { writer, seq: known.code_seq(out, context, seq)? });
            }
        }
        let is_staged = out.flag(context.with(3), incarnation.map(|it| it == STAGED))?;
        let incarnation = match is_staged {
            true => STAGED,
            false => u32::from_le_bytes(out.channel.raw(incarnation.map(u32::to_le_bytes))?),
        };
        let seq = match latest.filter(|_| !is_staged) {
            Some(latest) => out.near(context.with(4), 1, latest.seq.into(), seq.map(i64::from))? as u32,
            None => out.number(context.with(5), bit_length((*last).into()), seq.map(u64::from))? as u32,
        };
        *last = seq;
        Ok(UpdateId { writer: Writer { device, incarnation }, seq })
    }
}

impl KnownWriter {
    /// A sequence number is likely to be anywhere in the range that has occurred, or a little outside it.
    fn code_seq(self, out: &mut Symbols, context: Context, seq: Option<u32>) -> Result<u32, Malformed> {
        let width = (self.most - self.least).min(u16::MAX.into());
        let (least, scale) = (self.most - width, bit_length(width.into()));
        if out.flag(context.with(1).with(scale.min(6)), seq.map(|seq| (least..=self.most).contains(&seq)))? {
            return Ok(least + out.channel.uniform(width as usize + 1, seq.map(|seq| (seq - least) as usize))? as u32);
        }
        let is_below = out.flag(context.with(2).with(bit_length(least.into()).min(6)), seq.map(|seq| seq < least))?;
        let (edge, context) = if is_below { (least, context.with(3)) } else { (self.most, context.with(4)) };
        let distance = out.number(context, bit_length(edge.into()), seq.map(|seq| seq.abs_diff(edge).into()))? as u32;
        Ok(if is_below { edge.wrapping_sub(distance) } else { edge.wrapping_add(distance) })
    }
}

impl Device {
    fn note(&mut self, out: &mut Symbols, UpdateId { writer, seq }: UpdateId) -> Result<(), Malformed> {
        if let Some(known) = self.writers.iter_mut().rfind(|known| known.incarnation == writer.incarnation) {
            (known.least, known.most) = (known.least.min(seq), known.most.max(seq));
            return Ok(());
        }
        out.allocate(if self.writers.is_empty() { 160 } else { 16 })?;
        if self.writers.len() == MAX_WRITERS {
            self.writers.remove(0);
        }
        self.writers.push(KnownWriter { incarnation: writer.incarnation, least: seq, most: seq });
        Ok(())
    }
}
