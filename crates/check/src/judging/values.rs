//! Holds a view's fields against the updates that it includes.

use std::collections::BTreeSet;

use floodline_api::{DeviceId, UpdateId};
use foldhash::{HashMap, HashSet};

use super::Judge;
use super::ledger::{Chronicle, Touch, WriteNo};
use super::sights::Sight;
use super::versions::Bounds;
use crate::history::{Change, Extent, Shown, Value, View};
use crate::{Clause, Verdict};

/// From the least to the most that a sum can be.
type Span = (i64, i64);

#[derive(Default)]
pub struct Values<'h> {
    /// Pairs of concurrent values that have been shown in this order.
    orders: HashSet<(&'h str, UpdateId, UpdateId)>,
    /// For a value that was set on a count, the sum of the amounts that it took the place of. A client is not
    /// told that, so it starts as what its device may have had, and narrows with each view.
    absorbed: HashMap<(WriteNo, &'h str), Span>,
}

/// One field of one view.
struct Case<'a, 'h> {
    device: DeviceId,
    record: &'a Chronicle<'h>,
    view: &'a View,
    bounds: &'a Bounds,
    field: &'h str,
    touches: &'a [Touch],
}

impl Case<'_, '_> {
    fn values(&self) -> impl Iterator<Item = &Touch> {
        self.touches.iter().filter(|touch| !matches!(touch.change, Change::Add(_)))
    }

    fn must_stand(&self, touch: &Touch) -> bool {
        self.bounds.surely[touch.slot] && !touch.replaced_by.iter().any(|by| self.bounds.perhaps[*by])
    }

    fn may_stand(&self, touch: &Touch) -> bool {
        self.bounds.perhaps[touch.slot] && !touch.replaced_by.iter().any(|by| self.bounds.surely[*by])
    }

    fn is_count(&self) -> bool {
        self.touches.iter().any(|touch| matches!(touch.change, Change::Add(_)))
    }
}

fn added(touches: &[Touch], surely: impl Fn(usize) -> bool, perhaps: impl Fn(usize) -> bool) -> Span {
    touches.iter().fold((0, 0), |(least, most), touch| match touch.change {
        Change::Add(amount) if surely(touch.slot) => (least + amount, most + amount),
        Change::Add(amount) if perhaps(touch.slot) => (least + amount.min(0), most + amount.max(0)),
        _ => (least, most),
    })
}

impl<'h> Judge<'h> {
    pub(super) fn bound_stocktakes(&mut self, number: WriteNo, sight: Option<&Sight>) {
        let entry = &self.ledger.entries[number];
        let record = &self.ledger.records[&entry.write.record];
        for (field, _) in entry.write.changes.iter().filter(|(_, change)| !matches!(change, Change::Add(_))) {
            let seen = |slot: usize| sight.is_some_and(|sight| sight.bounds.surely[slot]);
            let span = added(&record.fields[&**field], seen, |slot| slot < entry.slot);
            if span != (0, 0) {
                self.values.absorbed.insert((number, field), span);
            }
        }
    }

    pub(super) fn check_values(
        &mut self,
        device: DeviceId,
        record: &Chronicle<'h>,
        view: &View,
        bounds: &Bounds,
        verdict: &mut Verdict,
    ) {
        let create = self.ledger.by_id.get(&view.record).map(|number| &self.ledger.entries[*number]);
        let create = create.filter(|create| create.write.record == view.record);
        let true_origin = match (view.kind, create) {
            (None, _) => create.is_none_or(|create| !bounds.surely[create.slot]),
            (_, None) => false,
            (kind, Some(create)) => {
                bounds.perhaps[create.slot] && (kind, view.about) == (create.write.kind, create.write.about)
            }
        };
        let mut named = view.fields.iter().map(|(field, _)| field).chain(&view.pending);
        let real = true_origin && named.all(|field| record.fields.contains_key(&**field));
        let complaint = ", with a kind, a subject or a field that is not its own";
        verdict.expect(Clause::Version, real, || vec![self.tell_view(self.now, device, view, complaint)]);

        // A summary may leave out any guest, and a busy roster has had thousands.
        let (first_guest, after_guests) = if view.extent == Extent::Summary { ("guest/", "guest0") } else { ("", "") };
        let names = view.fields.iter().map(|(field, _)| &**field).chain(view.pending.iter().map(|field| &**field));
        let guests: BTreeSet<_> = names.filter(|field| (first_guest..after_guests).contains(field)).collect();
        let guests = guests.into_iter().filter_map(|field| record.fields.get_key_value(field));
        for (&field, touches) in
            record.fields.range(..first_guest).chain(guests).chain(record.fields.range(after_guests..))
        {
            let case = Case { device, record, view, bounds, field, touches };
            let values =
                view.fields.binary_search_by_key(&field, |(name, _)| name).map_or(&[][..], |at| &view.fields[at].1);
            if view.pending.iter().any(|name| **name == *field) {
                self.check_pending(&case, values, verdict);
            } else if !values.is_empty() || view.extent != Extent::Summary || !field.starts_with("guest/") {
                self.check_none_missing(&case, values, verdict);
                values.iter().for_each(|value| self.check_value(&case, value, verdict));
                self.check_order(&case, values, verdict);
            }
        }
    }

    fn tell_field(&self, case: &Case, slots: impl IntoIterator<Item = usize>, complaint: String) -> Vec<String> {
        let mut story: Vec<_> = slots.into_iter().map(|slot| self.tell_write(case.record.writes[slot])).collect();
        story.push(self.tell_view(self.now, case.device, case.view, format!(", where {} {complaint}", case.field)));
        story
    }

    fn check_pending(&self, case: &Case, values: &[Shown], verdict: &mut Verdict) {
        let awaited: Vec<_> =
            case.values().filter(|touch| touch.change != Change::Unset && case.may_stand(touch)).collect();
        // A count's start is in its record's create.
        let awaits_start = case.is_count() && case.view.kind.is_none();
        let honest = values.is_empty() && (awaits_start || !awaited.is_empty());
        let story = |complaint: &str| self.tell_field(case, awaited.iter().map(|touch| touch.slot), complaint.into());
        verdict.expect(Clause::Availability, honest, || story("is pending, yet has a value or awaits none"));

        let is_own = |touch: &&Touch| {
            let number = case.record.writes[touch.slot];
            self.ledger.entries[number].device == case.device && self.must_keep(number)
        };
        if honest && !awaits_start && case.view.extent != Extent::Summary && awaited.iter().all(is_own) {
            verdict.broken(Clause::OwnWrites, || story("is pending, though this device wrote it"));
        }
    }

    fn check_none_missing(&self, case: &Case, values: &[Shown], verdict: &mut Verdict) {
        let standing: Vec<_> = case.values().filter(|touch| case.must_stand(touch)).collect();
        // Removals with no value to disagree with leave nothing to show.
        if standing.iter().any(|touch| touch.change != Change::Unset) {
            let id = |touch: &Touch| Some(self.ledger.entries[case.record.writes[touch.slot]].write.id);
            let missing = standing.iter().find(|touch| !values.iter().any(|value| value.by == id(touch)));
            let clause = if standing.len() > 1 { Clause::Concurrent } else { Clause::Version };
            verdict.expect(clause, missing.is_none(), || {
                let complaint =
                    format!("lacks the value by {}", missing.and_then(|touch| id(touch)).unwrap_or_default());
                self.tell_field(case, standing.iter().map(|touch| touch.slot), complaint)
            });
        } else if case.values().all(|touch| !case.bounds.perhaps[touch.slot])
            && let Some(amount) = case.touches.iter().find(|touch| case.bounds.surely[touch.slot])
        {
            verdict.expect(Clause::Counts, !values.is_empty(), || {
                self.tell_field(case, [amount.slot], "is missing".into())
            });
        }
    }

    fn check_value(&mut self, case: &Case<'_, 'h>, shown: &Shown, verdict: &mut Verdict) {
        let Some(by) = shown.by else {
            let unset = !case.values().any(|touch| case.must_stand(touch) && touch.change != Change::Unset);
            verdict.expect(Clause::Version, unset, || self.tell_field(case, [], "has a value by nobody".into()));
            return self.check_count(case, shown, None, 0, verdict);
        };
        let entry = self.ledger.by_id.get(&by).map(|number| &self.ledger.entries[*number]);
        let slot = entry.filter(|entry| entry.write.record == case.view.record).map(|entry| entry.slot);
        let Some((entry, touch)) = entry.zip(case.values().find(|touch| Some(touch.slot) == slot)) else {
            return verdict.broken(Clause::Version, || {
                self.tell_field(case, [], format!("has a value by {by}, which never set it"))
            });
        };
        let story = |judge: &Self, complaint: &str| {
            let slots = [touch.slot].into_iter().chain(touch.replaced_by.iter().copied());
            judge.tell_field(case, slots, format!("has the value by {by}, {complaint}"))
        };
        verdict
            .expect(Clause::Version, case.may_stand(touch), || story(self, "which that version lacks or has replaced"));
        verdict.expect(Clause::Age, (entry.clock.0 - 1..=entry.clock.1 + 1).contains(&shown.at), || {
            story(self, "with the wrong time")
        });
        self.check_flag(
            case.device,
            entry.device,
            shown.revoked,
            || story(self, "wrongly flagged as to revocation"),
            verdict,
        );

        let number = case.record.writes[touch.slot];
        match (touch.change, shown.value) {
            (Change::Set(Value::Count(base), _), _) if case.is_count() => {
                self.check_count(case, shown, Some(number), base, verdict)
            }
            (Change::Unset, Value::Count(_)) if case.is_count() => {
                self.check_count(case, shown, Some(number), 0, verdict)
            }
            (Change::Set(value, _), _) => {
                verdict.expect(Clause::Version, value == shown.value && !shown.removed, || story(self, "altered"));
            }
            _ => verdict.expect(Clause::Version, shown.removed, || story(self, "which was a removal")),
        }
    }

    fn check_count(
        &mut self,
        case: &Case<'_, 'h>,
        shown: &Shown,
        set_by: Option<WriteNo>,
        base: i64,
        verdict: &mut Verdict,
    ) {
        let (least, most) = added(case.touches, |slot| case.bounds.surely[slot], |slot| case.bounds.perhaps[slot]);
        let mut nothing = (0, 0);
        let absorbed =
            set_by.and_then(|number| self.values.absorbed.get_mut(&(number, case.field))).unwrap_or(&mut nothing);
        let (low, high) = (base + least - absorbed.1, base + most - absorbed.0);
        match shown.value {
            Value::Count(count) if (low..=high).contains(&count) => {
                *absorbed = (absorbed.0.max(base + least - count), absorbed.1.min(base + most - count));
                verdict.held(Clause::Counts);
            }
            wrong => verdict.broken(Clause::Counts, || {
                let slots = case.touches.iter().map(|touch| touch.slot).filter(|slot| case.bounds.perhaps[*slot]);
                self.tell_field(case, slots, format!("is {wrong:?}, not from {low} to {high}"))
            }),
        }
    }

    fn check_order(&mut self, case: &Case<'_, 'h>, values: &[Shown], verdict: &mut Verdict) {
        let ids = || values.iter().filter_map(|value| value.by);
        for (first, second) in
            ids().enumerate().flat_map(|(at, first)| ids().skip(at + 1).map(move |second| (first, second)))
        {
            self.values.orders.insert((case.field, first, second));
            let agreed = !self.values.orders.contains(&(case.field, second, first));
            let complaint = || format!("has {first} before {second}, and another view had them the other way");
            verdict.expect(Clause::Concurrent, agreed, || self.tell_field(case, [], complaint()));
        }
    }

    fn check_flag(
        &self,
        reader: DeviceId,
        writer: DeviceId,
        flagged: bool,
        story: impl FnOnce() -> Vec<String>,
        verdict: &mut Verdict,
    ) {
        let mut revocations = self.rulings.iter().filter(|ruling| ruling.revoked && ruling.on == writer).peekable();
        if flagged {
            verdict.expect(Clause::Revoked, revocations.peek().is_some(), story);
        } else if revocations.any(|ruling| self.must_have_heard(reader, ruling)) {
            verdict.broken(Clause::Revoked, story);
        }
    }
}
