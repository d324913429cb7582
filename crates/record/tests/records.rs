use floodline_record::*;
use proptest::prelude::*;
use serde_json::{Value, json};

const RECORD: RecordId = id(0, 1);

const fn id(device: u32, seq: u32) -> UpdateId {
    UpdateId { writer: Writer { device: DeviceId(device), incarnation: 7 }, seq }
}

fn set(field: &str, value: Value) -> Draft {
    Draft { set: [(field.into(), value)].into(), ..Draft::default() }
}

fn add(field: &str, amount: i64) -> Draft {
    Draft { add: [(field.into(), amount)].into(), ..Draft::default() }
}

fn unset(field: &str) -> Draft {
    Draft { unset: vec![field.into()], ..Draft::default() }
}

fn edit(by: UpdateId, draft: Draft, seen: &Record) -> Update {
    draft.into_update(by, Timestamp(0), Target::Edit(RECORD), seen).unwrap().0
}

fn merged<'a>(mut record: Record, updates: impl IntoIterator<Item = &'a Update>) -> Record {
    updates.into_iter().for_each(|update| record.apply(update));
    record
}

fn created(draft: Draft) -> Record {
    let target = Target::Create { kind: Kind::Supply, about: None };
    merged(Record::default(), [&draft.into_update(RECORD, Timestamp(0), target, &Record::default()).unwrap().0])
}

#[test]
fn concurrent_values_stay_until_an_edit_has_seen_them() {
    let start = created(set("status", json!("missing")));
    let alive = edit(id(1, 1), set("status", json!("alive")), &start);
    let injured = edit(id(2, 1), set("status", json!("injured")), &start);
    let both = merged(start.clone(), [&alive, &injured]);
    assert_eq!(both, merged(start, [&injured, &alive]));
    assert_eq!(both.fields["status"].values.len(), 2);

    let half_seen = Draft { seen: Some(vec![alive.id]), ..set("status", json!("reunited")) };
    let after = merged(both.clone(), [&edit(id(3, 1), half_seen, &both)]);
    assert_eq!(after.fields["status"].values.iter().map(|value| value.by).collect::<Vec<_>>(), [injured.id, id(3, 1)]);

    let after = merged(both.clone(), [&edit(id(3, 1), set("status", json!("reunited")), &both)]);
    assert_eq!(after.fields["status"].values.len(), 1);
}

#[test]
fn a_stocktake_replaces_only_the_amounts_that_it_saw() {
    let start = created(set("quantity", json!(100)));
    let seen = merged(start.clone(), [&edit(id(1, 1), add("quantity", -10), &start)]);
    let stocktake = edit(id(1, 2), set("quantity", json!(80)), &seen);
    let unseen = edit(id(2, 1), add("quantity", -5), &start);
    let field = &merged(seen, [&stocktake, &unseen]).fields["quantity"];
    assert_eq!(field.count(&field.values[0]), Some(75));
}

#[test]
fn a_removal_does_not_hide_a_concurrent_value() {
    let start = created(set("guest/1", json!({"name": "Ana", "bed": 1})));
    let out = edit(id(1, 1), unset("guest/1"), &start);
    assert!(merged(start.clone(), [&out]).fields["guest/1"].is_gone());
    let moved = edit(id(2, 1), set("guest/1", json!({"name": "Ana", "bed": 2})), &start);
    let record = merged(start, [&out, &moved]);
    assert_eq!(record.fields["guest/1"].values[1].slot, Slot::Removed);
    assert_eq!(record.names().collect::<Vec<_>>(), [("guest/1", "Ana".to_string())]);
}

#[test]
fn a_removal_in_one_field_does_not_let_an_edit_replace_an_unseen_value_in_another() {
    let fields = |status: &str, contact: &str| [("status".into(), json!(status)), ("contact".into(), json!(contact))];
    let start = created(Draft { set: fields("missing", "tent 4").into(), ..Draft::default() });
    let alive = edit(id(1, 1), Draft { unset: vec!["contact".into()], ..set("status", json!("alive")) }, &start);
    let record = merged(start, [&alive]);
    for seen in [vec![RECORD], vec![]] {
        let dead = Draft { set: fields("dead", "tent 9").into(), seen: Some(seen), ..Draft::default() };
        let after = merged(record.clone(), [&edit(id(1, 2), dead, &record)]);
        assert_eq!(after.fields["status"].values.iter().map(|it| it.by).collect::<Vec<_>>(), [alive.id, id(1, 2)]);
    }
}

#[test]
fn a_stale_edit_disagrees_with_a_removal_that_it_missed() {
    let start = created(set("place", json!("Hall")));
    let came = edit(id(1, 1), set("guest/1", json!({"name": "Ana", "bed": 1})), &start);
    let left = edit(id(1, 2), unset("guest/1"), &merged(start.clone(), [&came]));
    let record = merged(start, [&came, &left]);
    let moved = |seen| Draft { seen: Some(seen), ..set("guest/1", json!({"name": "Ana", "bed": 2})) };
    assert_eq!(edit(id(2, 1), moved(vec![RECORD, came.id]), &record).replaces, []);
    let back = Draft { version: Some(record.version), ..moved(vec![RECORD]) };
    for draft in [back, moved(vec![RECORD, left.id]), moved(vec![])] {
        assert_eq!(edit(id(2, 1), draft, &record).replaces, [left.id]);
    }
}

#[test]
fn a_stocktake_from_an_older_version_leaves_a_count_that_amounts_have_changed() {
    let start = created(set("quantity", json!(100)));
    let replaces_after = |change: Draft, is_fresh: bool| {
        let record = merged(start.clone(), [&edit(id(1, 1), change, &start)]);
        let version = Some(if is_fresh { record.version } else { start.version });
        edit(id(2, 1), Draft { seen: Some(vec![RECORD]), version, ..set("quantity", json!(98)) }, &record)
            .replaces
            .len()
    };
    assert_eq!(replaces_after(add("quantity", -30), false), 0, "the hand-out has been swallowed");
    assert_eq!(replaces_after(add("quantity", -30), true), 1);
    assert_eq!(replaces_after(set("unit", json!("litres")), false), 1);

    // The place, which the same update wrote, must not be left in dispute with the count.
    let both = |count: i64, place: &str| [("quantity".into(), json!(count)), ("place".into(), json!(place))].into();
    let start = created(Draft { set: both(100, "Gym"), ..Draft::default() });
    let record = merged(start.clone(), [&edit(id(1, 1), add("quantity", -30), &start)]);
    let moved =
        Draft { set: both(98, "Hall"), seen: Some(vec![RECORD]), version: Some(start.version), ..Draft::default() };
    let made = moved.into_update(id(2, 1), Timestamp(0), Target::Edit(RECORD), &record);
    assert_eq!(made.err(), Some(BadWrite::MayHaveNewAmounts("quantity".into())));
}

/// Whether an edit from before a field was unset replaces the removal, when the create has another value.
fn undoes_the_removal_of(field: &str, names_its_version: bool) -> bool {
    let fields = [field, "guest/2"].map(|field| (field.into(), json!({"name": "Ana", "bed": 1})));
    let start = created(Draft { set: fields.into(), ..Draft::default() });
    let record = merged(start.clone(), [&edit(id(1, 1), unset(field), &start)]);
    let (seen, version) = (Some(vec![RECORD]), names_its_version.then_some(start.version));
    let moved = Draft { seen, version, ..set(field, json!({"name": "Ana", "bed": 2})) };
    !edit(id(2, 1), moved, &record).replaces.is_empty()
}

#[test]
fn a_stale_edit_disagrees_with_the_removal_of_one_of_several_values() {
    assert!(!undoes_the_removal_of("guest/1", false), "the check-out has been undone");
    assert!(!undoes_the_removal_of("contact", true));
}

#[test]
fn a_stale_edit_that_names_no_version_disagrees_with_any_removal() {
    assert!(!undoes_the_removal_of("contact", false), "the removal has been undone");
}

/// It takes a modified program to sign such an edit.
#[test]
fn an_edit_that_falsely_replaces_a_concurrent_one_merges_alike_in_either_order() {
    let start = created(set("status", json!("missing")));
    let honest = edit(id(1, 1), set("status", json!("alive")), &start);
    let forged = Update { replaces: vec![RECORD, honest.id], ..edit(id(2, 1), set("status", json!("dead")), &start) };
    let (one, other) = (merged(start.clone(), [&honest, &forged]), merged(start, [&forged, &honest]));
    assert!(one == other, "the same updates give different values");
}

/// A phone whose hub is another phone may have no log to tell it that the honest edit has yet to come.
#[test]
#[should_panic(expected = "the same updates give different values")]
fn known_bug_a_false_claim_merges_alike_in_either_order_in_a_record_that_names_no_editors() {
    let start = Record { editors: None, ..created(set("status", json!("missing"))) };
    let honest = edit(id(1, 1), set("status", json!("alive")), &start);
    let forged = Update { replaces: vec![RECORD, honest.id], ..edit(id(2, 1), set("status", json!("dead")), &start) };
    let (one, other) = (merged(start.clone(), [&honest, &forged]), merged(start, [&forged, &honest]));
    assert!(one == other, "the same updates give different values");
}

/// It cannot tell that the honest edit has yet to come, so its log says so.
#[test]
fn a_false_claim_merges_alike_in_either_order_in_a_record_that_names_no_editors() {
    let start = Record { editors: None, ..created(set("status", json!("missing"))) };
    let honest = edit(id(1, 1), set("status", json!("alive")), &start);
    let forged = Update { replaces: vec![RECORD, honest.id], ..edit(id(2, 1), set("status", json!("dead")), &start) };
    let (one, other) =
        (merged(start.clone(), [&honest, &forged]), merged(start, [&forged.awaiting(&[honest.id]), &honest]));
    assert!(one == other, "the same updates give different values");
}

#[test]
fn false_claims_take_no_more_room_than_their_edit_weighs() {
    let start = created(set("status", json!("missing")));
    let replaces = (1..=4096).map(|device| id(device, 9)).collect();
    let forged = Update { replaces, ..edit(id(2, 1), set("status", json!("dead")), &start) };
    let bytes = |record: &Record| postcard::to_stdvec(record).unwrap().len();
    assert!(bytes(&merged(start.clone(), [&forged])) <= bytes(&start) + forged.weight());
}

#[test]
fn amounts_show_even_where_the_field_is_no_longer_a_count() {
    for value in [json!("150"), json!(1.5), json!(i64::MIN), json!("long ".repeat(20))] {
        let start = created(set("quantity", json!(200)));
        let (out, recount) =
            (edit(id(1, 1), add("quantity", -37), &start), edit(id(2, 1), set("quantity", value), &start));
        let record = merged(start, [&out, &recount]);
        assert_eq!(record.fields["quantity"].uncounted(), [-37].into());
        let settled = merged(record.clone(), [&edit(id(2, 2), set("quantity", json!("some")), &record)]);
        assert!(settled.fields["quantity"].uncounted().is_empty());
    }
}

/// A count is unset, and gets +5 and -5. One shelter merges the first `early` of those three with an earlier release,
/// which ignored the removal that an amount names. Returns whether it agrees with a shelter that had been upgraded.
fn agrees_after_upgrade(early: u32, has_log: bool) -> bool {
    let mut record = created(set("quantity", json!(100)));
    let (mut upgraded_late, mut log) = (record.clone(), Vec::new());
    for (draft, seq) in [unset("quantity"), add("quantity", 5), add("quantity", -5)].into_iter().zip(1..) {
        let mut update = edit(id(1, seq), draft, &record);
        record.apply(&update);
        log.extend((seq <= early).then(|| update.clone()));
        if seq <= early {
            update.changes[0].absorbed = 0;
        }
        upgraded_late.apply(&update);
    }
    if has_log {
        log.iter().for_each(|update| upgraded_late.restart_counts(update));
    }
    upgraded_late == record
}

#[test]
fn an_amount_after_the_upgrade_restarts_a_count_that_an_earlier_release_merged() {
    assert!(agrees_after_upgrade(2, false));
}

#[test]
fn a_count_that_came_to_zero_before_the_upgrade_reads_as_it_does_elsewhere() {
    assert!(agrees_after_upgrade(3, true), "the shelters differ on a count of zero");
}

#[test]
fn amounts_that_cancel_after_an_unset_show_as_zero() {
    let mut record = created(set("quantity", json!(100)));
    for (draft, seq) in [unset("quantity"), add("quantity", 5), add("quantity", -5)].into_iter().zip(1..) {
        record.apply(&edit(id(1, seq), draft, &record));
    }
    assert!(!record.fields["quantity"].is_gone(), "the count has vanished");
    assert_eq!(record.fields["quantity"].count(&record.fields["quantity"].values[0]), Some(0));
    record.apply(&edit(id(1, 4), unset("quantity"), &record));
    assert!(record.fields["quantity"].is_gone());
}

#[test]
fn json_that_a_parser_would_change_is_refused() {
    assert_eq!(check_exact(r#"{"a": {"q": -5, "\u0071" : -3}}"#), Err(Inexact::RepeatedKey("q".into())));
    assert_eq!(check_exact(r#"[89441000301234567891]"#), Err(Inexact::LongInteger));
    assert_eq!(check_exact(r#"[-9223372036854775809]"#), Err(Inexact::LongInteger));
    assert_eq!(check_exact(r#"{"$serde_json::private::RawValue": "1"}"#), Err(Inexact::ReservedKey));
    let fine =
        r#"{"q": {"q": 18446744073709551615}, "r": [{"q": 1e30}, {"q": "89441000301234567891\": {"}], "s": true}"#;
    assert_eq!(check_exact(fine), Ok(()));
}

#[test]
fn a_value_that_is_too_deep_is_refused_and_one_from_another_device_reads_as_text() {
    let nested = |depth| (0..depth).fold(json!(1), |inner, _| json!([inner]));
    assert_eq!(Json::new(&nested(32)).parse(), nested(32));
    for value in [nested(33), nested(200), json!([{"$serde_json::private::RawValue": "1"}])] {
        let made =
            set("a", value.clone()).into_update(id(1, 1), Timestamp(0), Target::Edit(RECORD), &Record::default());
        assert_eq!(made.unwrap_err(), BadWrite::Unstorable("a".into()));
        assert_eq!(Json::new(&value).parse(), json!(value.to_string()));
    }
}

#[test]
fn an_amount_that_would_wrap_a_count_is_refused() {
    for (start, amount) in [(100, i64::MAX), (100, i64::MIN), (i64::MAX, 1)] {
        let record = created(set("quantity", json!(start)));
        let made = add("quantity", amount).into_update(id(1, 1), Timestamp(0), Target::Edit(RECORD), &record);
        assert_eq!(made.unwrap_err(), BadWrite::Amount("quantity".into()));
    }
}

#[test]
fn a_record_does_not_grow_with_its_edits() {
    let mut record = created(set("status", json!("missing")));
    for device in 1..=100_000 {
        record.apply(&edit(id(device, 1), set("status", json!("alive")), &record));
        record.apply(&edit(id(device, 2), add("quantity", 1), &record));
    }
    assert!(postcard::to_stdvec(&record).unwrap().len() < 100);
}

#[test]
fn prose_goes_in_the_body_and_a_name_stays_in_the_summary() {
    let draft = set("guest/1", json!({"name": "Ana Ruiz", "needs": "insulin ".repeat(40)}));
    let (update, body) = draft.into_update(id(1, 1), Timestamp(0), Target::Edit(RECORD), &Record::default()).unwrap();
    assert_eq!(update.names().collect::<Vec<_>>(), [("guest/1", "Ana Ruiz".to_string())]);
    assert!(update.matches(body.as_ref()));
    assert!(!update.matches(Some(&Body(vec![Json::new(&json!("something else"))]))));
}

#[test]
fn bad_writes_are_refused() {
    let refusal = |draft: Draft| {
        draft
            .into_update(id(1, 1), Timestamp(0), Target::Edit(RECORD), &created(set("item", json!("rice"))))
            .unwrap_err()
    };
    assert_eq!(refusal(Draft::default()), BadWrite::Empty);
    assert_eq!(refusal(set("a\nb", json!(1))), BadWrite::FieldName);
    assert_eq!(refusal(add("item", 1)), BadWrite::NotACount("item".into()));
    assert_eq!(refusal(Draft { unset: vec!["a".into()], ..add("a", 1) }), BadWrite::Twice("a".into()));
    assert!(matches!(refusal(set("a", json!("x".repeat(MAX_WRITE_BYTES)))), BadWrite::TooLarge(_)));
}

/// As `into_update`, but with amounts of any size, as an older or a faulty writer may have made them.
fn unbounded(mut draft: Draft, id: UpdateId, at: i64, target: Target, seen: &Record) -> Option<Update> {
    let amounts = draft.add.clone();
    draft.add.values_mut().for_each(|amount| *amount = 0);
    let (mut update, _) = draft.into_update(id, Timestamp(at), target, seen).ok()?;
    for change in &mut update.changes {
        if let Action::Add(amount) = &mut change.action {
            *amount = amounts[&*change.field];
        }
    }
    Some(update)
}

fn any_value() -> impl Strategy<Value = Value> {
    let leaf = prop_oneof![
        Just(Value::Null),
        any::<i64>().prop_map(Value::from),
        any::<u64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        ".{0,60}".prop_map(Value::from),
        r#"[0-9"\\:\x00-\x07a]{0,8}"#.prop_map(Value::from),
    ];
    leaf.prop_recursive(2, 8, 3, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..3).prop_map(Value::from),
            prop::collection::btree_map(".{0,4}", inner, 0..3).prop_map(|map| json!(map)),
        ]
    })
}

fn any_draft(fields: &'static str) -> impl Strategy<Value = Draft> {
    (fields, any_value(), any::<i64>(), 0..3).prop_map(|(field, value, amount, which)| match which {
        0 => set(&field, value),
        1 => add(&field, amount),
        _ => unset(&field),
    })
}

proptest! {
    #[test]
    fn any_updates_come_back_from_a_pack(
        writes in prop::collection::vec((0..4_u32, 1..u32::MAX, any::<i64>(), 0..3, any_draft(r#"name|[a-c0-9"/\\é:]{1,24}"#)), 0..24),
    ) {
        let (mut record, mut updates) = (Record::default(), Vec::new());
        for (device, seq, at, target, draft) in writes {
            let about = Some(About { record: id(device, 3), seen: seq % 2 == 0 }).filter(|_| target == 1);
            let target = if target == 0 { Target::Edit(id(1, seq)) } else { Target::Create { kind: Kind::Roster, about } };
            if let Some(update) = unbounded(draft, id(device, seq), at, target, &record) {
                record.apply(&update);
                updates.push(update);
            }
        }
        let adaptive = pack_adaptive(&updates);
        prop_assert_ne!(&adaptive, &pack(updates.iter()), "it fell back on columns");
        prop_assert_eq!(unpack(&adaptive), Ok(updates.clone()));
        prop_assert_eq!(unpack(&pack(updates.iter())), Ok(updates));
        prop_assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&record).unwrap()), Ok(record));
    }

    #[test]
    fn damaged_columns_never_panic(draft in any_draft("[a-c]{1,3}"), damage in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
        let packed = pack([unbounded(draft, id(1, 1), 0, Target::Edit(RECORD), &Record::default()).unwrap()].iter());
        let mut columns = inflate(&packed, 1 << 20).unwrap();
        let length = columns.len();
        damage.into_iter().for_each(|(at, byte)| columns[at % length] = byte);
        if let Ok(updates) = unpack(&zstd::bulk::compress(&columns, 1).unwrap()) {
            prop_assert!(updates.iter().all(Update::is_well_formed));
        }
    }

    /// Three devices edit and sync in any pattern, each hearing updates in an order of its own.
    #[test]
    fn devices_that_have_the_same_updates_agree(steps in prop::collection::vec((0..3_usize, 0..3_usize, any_draft("[ab]")), 0..30)) {
        let mut logs: [Vec<Update>; 3] = Default::default();
        let sync = |logs: &mut [Vec<Update>; 3], from: usize, to: usize| {
            let new: Vec<_> = logs[from].iter().filter(|update| !logs[to].contains(update)).cloned().collect();
            logs[to].extend(new);
        };
        for ((from, to, draft), seq) in steps.into_iter().zip(1..) {
            let seen = merged(Record::default(), &logs[from]);
            let update = unbounded(draft, id(from as u32 + 1, seq), -i64::from(seq), Target::Edit(RECORD), &seen);
            logs[from].extend(update);
            sync(&mut logs, from, to);
        }
        [(0, 1), (1, 2), (2, 0), (0, 1)].into_iter().for_each(|(from, to)| sync(&mut logs, from, to));
        let [a, b, c] = logs.map(|log| merged(Record::default(), &log));
        prop_assert!(a == b && b == c);
    }
}

#[test]
fn a_compression_bomb_is_refused() {
    assert_eq!(unpack(&zstd::bulk::compress(&vec![0; 64 << 20], 1).unwrap()), Err(Malformed));
}
