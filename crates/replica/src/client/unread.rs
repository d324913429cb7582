//! The values that an edit leaves beside its own, because nobody can have read them on this device.

use std::collections::{BTreeMap, BTreeSet};

use floodline_api::{Edit, GUEST, KEPT, RESTORED};
use floodline_disk::{Disk, Table};
use floodline_record::{
    Body, Digest, Draft, Kind, MAX_FIELD_NAME_BYTES, MAX_FIELDS, Record, RecordId, Slot, Spared, Update, UpdateId,
    Value, original_in,
};

use super::read::own_body;
use super::shown_copies::ShownCopies;
use super::{History, values};
use crate::bodies::BodyReader;
use crate::member::LocalView;
use crate::membership::Membership;

pub(super) struct Unread<'a> {
    pub local: LocalView<'a>,
    pub bodies: BodyReader<'a>,
    pub membership: &'a Membership,
    pub history: &'a History,
    pub shown_copies: &'a ShownCopies,
}

/// The fields in which an edit replaces values that it does not name.
pub(super) fn overwritten_fields(edit: &Edit) -> Vec<String> {
    let fields = edit.set.keys().chain(&edit.unset).chain(edit.keep.keys());
    fields.filter(|name| edit.seen.is_none() && name.len() <= MAX_FIELD_NAME_BYTES).take(MAX_FIELDS).cloned().collect()
}

/// The fields that an edit sets or unsets, but for the notes that date a value which settles a dispute.
fn rewritten_fields(draft: &Draft) -> impl Iterator<Item = &String> {
    draft.set.keys().chain(&draft.unset).chain(draft.keep.keys()).filter(|name| !name.starts_with(KEPT))
}

/// Whether `seen` can be meant for only one field.
fn is_of_one_field(draft: &Draft) -> bool {
    rewritten_fields(draft).count() == 1 && draft.add.is_empty()
}

/// What a reply lists as spared: the exceptions that the edit itself lists, and each text that it `leaves`. Any value
/// that was seen `elsewhere` than in `copy` may be one.
pub(super) fn spared_texts(update: &Update, copy: &Record, elsewhere: &[UpdateId], leaves: Spared) -> Spared {
    let mut spared = update.spared();
    for (name, writers) in leaves {
        for by in texts_in(copy, [&name]).into_keys().chain(elsewhere.iter().copied()).filter(|by| writers.contains(by))
        {
            spared.entry(name.clone()).or_default().insert(by);
        }
    }
    spared
}

/// The bodies that the values of those fields need.
pub(crate) fn texts_in<'a>(
    record: &Record,
    fields: impl IntoIterator<Item = &'a String>,
) -> BTreeMap<UpdateId, Digest> {
    let values = fields.into_iter().filter_map(|name| record.fields.get(&**name)).flat_map(|field| &field.values);
    let text = |value: &Value| if let Slot::Long { digest, .. } = value.slot { Some((value.by, digest)) } else { None };
    values.filter_map(text).collect()
}

/// The row is beside a kept record's bodies, and goes with them. The history lists the records that are not kept.
fn shown_key(id: RecordId) -> Vec<u8> {
    [&id.to_key()[..], b"!"].concat()
}

/// A record that the device has forgotten showing counts as never shown.
fn has_shown(disk: &dyn Disk, history: &History, id: RecordId) -> bool {
    history.remembers_showing(disk, id) || disk.get(Table::CacheBodies, &shown_key(id)).is_some()
}

/// The device is showing a record that it keeps.
pub(super) fn note_shown(disk: &mut dyn Disk, history: &History, id: RecordId) {
    if !has_shown(disk, history, id) {
        disk.put(Table::CacheBodies, &shown_key(id), &[0]);
    }
}

macro_rules! unread {
    ($replica:expr) => {
        $crate::client::unread::Unread {
            local: $replica.local(),
            bodies: $replica.bodies(),
            membership: &$replica.membership,
            history: &$replica.history,
            shown_copies: &$replica.clients.shown_copies,
        }
    };
}
pub(super) use unread;

impl Unread<'_> {
    fn is_own(&self, update: UpdateId) -> bool {
        update.writer.device == self.local.me.device
    }

    fn knows_text(&self, id: RecordId, by: UpdateId, digest: Digest) -> bool {
        self.is_own(by)
            || self.shown_copies.have_shown_text(by)
            || own_body(self.bodies, self.local.disk, self.local.outbox, id, by, digest).is_some()
    }

    /// Whether only the hub can say if the texts in those fields have arrived.
    pub fn lacks_text_in(&self, id: RecordId, fields: &[String]) -> bool {
        let copy = (!fields.is_empty()).then(|| self.local.own_copy(id)).flatten().unwrap_or_default();
        texts_in(&copy, fields).into_iter().any(|(by, digest)| !self.knows_text(id, by, digest))
    }

    /// Whether the device has its `copy` only because it is editing the record. To replace a value in that would make
    /// all its later writes wait for a record that it never showed. A stocktake has to, or the amounts that came before
    /// it would be taken off again.
    fn is_blind(&self, id: RecordId, copy: &Record, draft: &Draft) -> bool {
        let is_supply = copy.origin.is_some_and(|origin| origin.kind == Kind::Supply);
        let is_count = |name: &str| {
            let holds_a_number =
                copy.fields.get(name).is_some_and(|it| it.values.iter().any(|value| it.count(value).is_some()));
            copy.has_amounts_in(name) || (is_supply && (draft.set.contains_key(name) || holds_a_number))
        };
        let is_stocktake = !draft.keep.is_empty() || draft.recounted().any(is_count);
        self.local.has_cache()
            && draft.version.is_none()
            && !is_stocktake
            && !self.is_own(id)
            && !has_shown(self.local.disk, self.history, id)
    }

    /// The values that `draft` must not replace in `copy`. The hub has the bodies `at_hub`. They include those that
    /// the draft spares already, because its writer was not shown them, even if they have arrived since.
    pub fn spared_by(&self, id: RecordId, copy: &Record, draft: &Draft, at_hub: &[UpdateId]) -> Spared {
        let (mut spared, is_blind) = (Spared::new(), draft.seen.is_none() && self.is_blind(id, copy, draft));
        let names = draft.set.keys().chain(&draft.unset).chain(draft.keep.keys());
        for (name, unshown) in names.clone().filter_map(|name| Some((name, draft.spared.get(name)?))) {
            let originals = BTreeSet::from_iter(unshown.iter().map(|&by| copy.original(by)));
            let writers = copy.fields.get(&**name).into_iter().flat_map(|field| &field.values).map(|value| value.by);
            let twins = writers.filter(|&by| originals.contains(&copy.original(by)));
            spared.insert(name.clone(), twins.chain(unshown.iter().copied()).collect());
        }
        let fields = names.filter_map(|name| Some((name, copy.fields.get(&**name)?)));
        // `seen` has no fields. It may name an update for a short value that was read beside a text that had not come.
        // Naming it in an edit of the text alone replaces that, as do a stand-in and an undoing.
        let is_clients = !draft.set.keys().any(|name| original_in(name).is_some() || name.starts_with(RESTORED));
        let values = fields.clone().flat_map(|(_, field)| &field.values);
        let with_short_values =
            BTreeSet::from_iter(values.filter(|it| matches!(it.slot, Slot::Short(_))).map(|it| it.by));
        let named = BTreeSet::from_iter(draft.seen.iter().flatten().map(|&by| copy.original(by)));
        let is_named_for_its_text = |name: &str, by| {
            // A guest's name is in the summary, so a client can name that update for the guest's own sake.
            let is_plain = is_of_one_field(draft) || (name.starts_with(GUEST) && !with_short_values.contains(&by));
            !is_clients || (is_plain && named.contains(&copy.original(by)))
        };
        for (name, field) in fields {
            let texts = texts_in(copy, [name]);
            let arrived = texts.iter().filter(|&(by, &digest)| at_hub.contains(by) || self.knows_text(id, *by, digest));
            let arrived: BTreeMap<_, _> = arrived.map(|(&by, _)| (by, Body(Vec::new()))).collect();
            let is_awaited = |value: &Value| {
                texts.contains_key(&value.by)
                    && match draft.seen {
                        None => !arrived.contains_key(&value.by),
                        Some(_) => {
                            let has_been_read = self.is_own(value.by) || self.shown_copies.have_shown_text(value.by);
                            !has_been_read && !is_named_for_its_text(name, value.by)
                        }
                    }
                    && values::twin_with_body(self.membership, copy, field, value, &arrived).is_none()
            };
            let unread = field.values.iter().filter(|value| is_awaited(value) || (is_blind && !self.is_own(value.by)));
            // Twins fall together.
            let originals: BTreeSet<_> = unread.map(|value| copy.original(value.by)).collect();
            let writers = field.values.iter().map(|value| value.by);
            if !originals.is_empty() {
                let twins = writers.filter(|&by| originals.contains(&copy.original(by)));
                spared.entry(name.clone()).or_default().extend(twins);
            }
        }
        if is_clients {
            self.spare_unknown_texts(draft, &mut spared);
        }
        spared
    }

    /// With no copy, any value that the device does not remember showing may be a text.
    fn spare_unknown_texts(&self, draft: &Draft, spared: &mut Spared) {
        for name in rewritten_fields(draft).filter(|_| !is_of_one_field(draft)) {
            let is_unknown = |&&by: &&UpdateId| !self.is_own(by) && !self.shown_copies.have_shown_value(by, name);
            for &by in draft.seen_elsewhere.iter().filter(is_unknown) {
                spared.entry(name.clone()).or_default().insert(by);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use floodline_api::{Reply, Request};
    use floodline_fleet::Role::{Handheld, Shelter};
    use floodline_record::UpdateId;
    use serde_json::json;

    use crate::Millis;
    use crate::member::Cache;
    use crate::testbed::{Testbed, noise};

    const DESK: usize = 0;
    const PHONE: usize = 1;

    fn camp() -> Testbed {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        bed.gather();
        bed.wait(Millis::seconds(30));
        bed
    }

    #[test]
    fn an_edit_with_no_seen_leaves_a_text_that_has_not_arrived() {
        for edit in [json!({"set": {"text": "Gone home"}}), json!({"unset": ["text"]})] {
            let (mut bed, text) = (Testbed::new(&[Shelter, Handheld]), noise(1, 30_000));
            let report = bed.create(PHONE, json!({"name": "Ana Ruiz", "text": text}));
            bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(report));
            assert_eq!(bed.read(DESK, report).unwrap().pending, ["text"]);
            let written = bed.edit(DESK, report, edit.clone());
            assert_eq!((written.replaced, written.spared), (vec![], [("text".into(), [report].into())].into()));
            bed.meet(PHONE, DESK);
            assert!(bed.read(DESK, report).unwrap().fields["text"].iter().any(|it| it.value == text));
            assert_eq!(bed.edit(DESK, report, edit).replaced.len(), 2);
        }
    }

    /// Whether a text that has not arrived outlives an edit of it and of the status that was written with it.
    fn outlives_an_edit_of_both(reads_first: bool, gives_seen: bool) -> bool {
        let (mut bed, text) = (Testbed::new(&[Shelter, Handheld]), noise(1, 30_000));
        let report = bed.create(PHONE, json!({"status": "missing", "text": text}));
        bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(report));
        if reads_first {
            bed.read(DESK, report).unwrap();
        }
        let edit = json!({"set": {"status": "reunited", "text": "Gone home"}, "seen": gives_seen.then_some([report])});
        let written = bed.edit(DESK, report, edit);
        assert_eq!((written.replaced, written.spared), (vec![report], [("text".into(), [report].into())].into()));
        bed.gather();
        bed.wait(Millis::seconds(60));
        [DESK, PHONE].into_iter().all(|device| {
            let view = bed.read(device, report).unwrap();
            assert_eq!(
                Vec::from_iter(view.fields.iter().map(|(name, it)| (&**name, it.len()))),
                [("status", 1), ("text", 2)]
            );
            view.fields["text"].iter().any(|it| it.value == text)
        })
    }

    #[test]
    fn an_edit_of_two_fields_leaves_a_text_that_has_not_arrived() {
        assert!(outlives_an_edit_of_both(false, false));
    }

    #[test]
    fn an_edit_leaves_an_unread_text_though_it_replaces_the_status_that_came_with_it() {
        assert!(outlives_an_edit_of_both(true, false) && outlives_an_edit_of_both(true, true));
    }

    #[test]
    fn an_unread_text_is_replaced_only_by_an_edit_of_that_field_alone_that_names_it() {
        let edits =
            [json!({"status": "alive", "text": "Home"}), json!({"age": 4, "text": "Home"}), json!({"text": "Home"})];
        let texts_left = edits.map(|set| {
            let mut bed = Testbed::new(&[Shelter, Handheld]);
            let report = bed.create(PHONE, json!({"name": "Ana Ruiz", "status": "missing", "text": noise(1, 30_000)}));
            let status = bed.edit(PHONE, report, json!({"set": {"status": "injured"}})).update;
            bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(status));
            let view = bed.read(DESK, report).unwrap();
            assert_eq!(view.pending, ["text"]);
            bed.edit(DESK, report, json!({"set": set, "seen": [report, status], "version": view.version}));
            bed.devices[DESK].local().own_copy(report).unwrap().fields["text"].values.len()
        });
        assert_eq!(texts_left, [2, 2, 1]);
    }

    #[test]
    fn an_edit_that_also_adds_an_amount_leaves_an_unread_text() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let rice = bed.create(PHONE, json!({"quantity": 100, "text": noise(1, 30_000)}));
        bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(rice));
        assert_eq!(bed.read(DESK, rice).unwrap().pending, ["text"]);
        let edit = json!({"set": {"text": "Damp"}, "add": {"quantity": -5}, "seen": [rice]});
        assert_eq!(bed.edit(DESK, rice, edit).spared, [("text".into(), [rice].into())].into());
    }

    #[test]
    fn unsetting_a_remark_on_a_supply_that_was_never_shown_is_no_stocktake() {
        let mut bed = camp();
        let replaced = ["remark", "quantity"].map(|unset| {
            let create = json!({"kind": "supply", "fields": {"quantity": 100, "place": "Hall", "remark": "Damp"}});
            let reply = bed.ask(DESK, Request::Create(serde_json::from_value(create).unwrap()));
            let Reply::Written(supply) = reply else { panic!("not a write") };
            bed.edit(PHONE, supply.record, json!({"set": {"place": "Mill"}, "unset": [unset]})).replaced.len()
        });
        assert_eq!(replaced, [0, 1]);
    }

    #[test]
    fn a_text_that_was_pending_stays_unread_through_a_restart_though_it_has_arrived_since() {
        for arrives in [false, true] {
            let (mut bed, text) = (Testbed::new(&[Shelter, Handheld]), noise(1, 30_000));
            let report = bed.create(PHONE, json!({"status": "missing", "text": text}));
            bed.meet_until(PHONE, DESK, |devices| devices[DESK].log.heads().has(report));
            assert_eq!(bed.read(DESK, report).unwrap().pending, ["text"]);
            bed.restart(DESK, false);
            if arrives {
                bed.wait(Millis::minutes(1));
                bed.meet(PHONE, DESK);
            }
            let edit = json!({"set": {"status": "reunited", "text": "Gone home"}, "seen": [report]});
            assert_eq!(bed.edit(DESK, report, edit).spared, [("text".into(), [report].into())].into());
        }
    }

    #[test]
    fn a_long_list_changes_neither_what_was_read_nor_what_was_not() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        let [read, unread] = [1, 2].map(|seed| {
            let report = bed.create(PHONE, json!({"status": "missing", "text": noise(seed, 30_000)}));
            bed.meet_until(PHONE, DESK, |devices| seed == 2 && devices[DESK].log.heads().has(report));
            assert_eq!(bed.read(DESK, report).unwrap().pending.len(), seed - 1);
            report
        });
        for _ in 0..8300 {
            let create = serde_json::from_value(json!({"kind": "sighting", "fields": {"text": noise(3, 50)}})).unwrap();
            bed.devices[DESK].create(create, &Default::default()).unwrap();
        }
        let mut list: floodline_api::List = serde_json::from_value(json!({"kind": "sighting", "limit": 100})).unwrap();
        while let Reply::Listing(page) = bed.ask(DESK, Request::List(list.clone()))
            && page.next.is_some()
        {
            list.after = page.next;
        }
        let edit = |report| json!({"set": {"status": "reunited", "text": "Gone home"}, "seen": [report]});
        assert_eq!([read, unread].map(|report| bed.edit(DESK, report, edit(report)).spared.len()), [0, 1]);
    }

    #[test]
    fn a_phone_that_no_longer_has_a_copy_leaves_a_text_that_it_has_only_listed() {
        let mut bed = camp();
        let report = bed.create(DESK, json!({"status": "missing", "text": noise(1, 300)}));
        let plain = bed.create(DESK, json!({"status": "missing", "text": "At the mill"}));
        bed.ask(PHONE, Request::List(serde_json::from_value(json!({"kind": "sighting", "limit": 9})).unwrap()));
        bed.scatter();
        let phone = &mut bed.devices[PHONE];
        phone.cache.return_all_leases(&mut phone.cx, &mut phone.links);
        let edited = [report, plain].map(|id| {
            phone.clients.shown_copies.take(id);
            let edit = json!({"set": {"status": "reunited", "text": "Gone home"}, "seen": [id]});
            let written = phone.edit(id, serde_json::from_value(edit).unwrap(), &Default::default()).unwrap();
            (written.replaced == [id], Vec::from_iter(written.spared.into_keys()))
        });
        assert_eq!(edited, [(true, vec!["text".into()]), (true, Vec::new())]);
    }

    #[test]
    fn a_phone_with_no_copy_leaves_an_unread_text_in_any_field_and_beside_an_amount() {
        let edits = [
            ("text", json!({"set": {"text": "Damp"}, "add": {"quantity": -1}})),
            ("place", json!({"set": {"place": "Mill", "status": "alive"}})),
            ("guest/a", json!({"set": {"guest/a": "Bo", "status": "alive"}})),
        ];
        for (field, mut edit) in edits {
            let mut bed = camp();
            let id = bed.create(DESK, json!({"status": "missing", "quantity": 5, field: noise(1, 600)}));
            bed.ask(PHONE, Request::List(serde_json::from_value(json!({"kind": "sighting", "limit": 9})).unwrap()));
            bed.scatter();
            let phone = &mut bed.devices[PHONE];
            phone.cache.return_all_leases(&mut phone.cx, &mut phone.links);
            phone.clients.shown_copies.take(id);
            edit["seen"] = json!([id]);
            let written = phone.edit(id, serde_json::from_value(edit).unwrap(), &Default::default()).unwrap();
            assert_eq!(Vec::from_iter(written.spared.into_keys()), [field]);
        }
    }

    #[test]
    fn a_phone_that_has_shown_more_than_it_can_remember_replaces_values_only_in_what_it_remembers() {
        let mut bed = camp();
        bed.shrink_disk(PHONE, 2_000_000, 80);
        let [shown, unshown] = [(); 2].map(|()| bed.create(DESK, json!({"status": "missing"})));
        (1..20_000).for_each(|seq| bed.devices[PHONE].recorder().note_unkept(UpdateId { seq, ..UpdateId::default() }));
        bed.read(PHONE, shown).unwrap();
        let replaced = [shown, unshown].map(|id| bed.edit(PHONE, id, json!({"set": {"status": "alive"}})).replaced);
        assert_eq!(replaced, [vec![shown], vec![]]);
    }

    #[test]
    fn a_phone_replaces_a_text_only_if_it_has_shown_it_or_its_hub_has_it() {
        let mut bed = Testbed::new(&[Shelter, Handheld]);
        // With so little room, the phone holds no text for its camp.
        bed.shrink_disk(PHONE, 2_000_000, 20);
        bed.gather();
        bed.wait(Millis::seconds(30));
        let [at_hub, shown, unread] = [0, 1, 2].map(|seed| {
            let report = bed.create(PHONE, json!({"name": "Ana Ruiz"}));
            bed.wait(Millis::seconds(5));
            (report, bed.edit(DESK, report, json!({"set": {"text": noise(seed, 300)}})).update)
        });
        let has_text = |bed: &Testbed, (id, _)| !unread!(bed.devices[PHONE]).lacks_text_in(id, &["text".into()]);
        let overwrite = |bed: &mut Testbed, (id, _)| bed.edit(PHONE, id, json!({"set": {"text": "Home"}})).replaced;
        assert!(bed.read(PHONE, shown.0).unwrap().pending.is_empty());
        Cache::drop_bodies(&mut *bed.devices[PHONE].cx.disk, shown.0);
        assert!(!has_text(&bed, at_hub) && !has_text(&bed, unread));
        assert_eq!(overwrite(&mut bed, at_hub), [at_hub.1]);
        bed.scatter();
        bed.wait(Millis::seconds(30));
        assert_eq!([shown, unread].map(|it| overwrite(&mut bed, it)), [vec![shown.1], vec![]]);
    }

    #[test]
    fn a_phone_replaces_only_its_own_values_until_it_has_shown_the_record() {
        let mut bed = camp();
        let bo = bed.create(DESK, json!({"status": "missing"}));
        let status = |bed: &mut Testbed, status| bed.edit(PHONE, bo, json!({"set": {"status": status}}));
        let [first, second] = ["alive", "reunited"].map(|it| status(&mut bed, it));
        assert_eq!((first.replaced, second.replaced), (vec![], vec![first.update]));
        assert_eq!(bed.read(PHONE, bo).unwrap().fields["status"].len(), 2);
        bed.restart(PHONE, false);
        assert_eq!(status(&mut bed, "reunited").replaced, [bo, second.update]);
    }

    #[test]
    fn a_stocktake_of_a_record_that_was_never_shown_absorbs_the_earlier_amounts() {
        let mut bed = camp();
        let rice = bed.create(DESK, json!({"quantity": 100}));
        bed.edit(DESK, rice, json!({"add": {"quantity": -30}}));
        bed.edit(PHONE, rice, json!({"set": {"quantity": 65}}));
        assert_eq!(Vec::from_iter(bed.read(PHONE, rice).unwrap().fields["quantity"].iter().map(|it| &it.value)), [65]);
    }
}
