//! The adaptive coder, through its public interface.

mod traffic;

use std::sync::{RwLock, RwLockReadGuard};

use floodline_record::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use self::traffic::Traffic;

#[global_allocator]
static ALLOCATOR: peak_alloc::PeakAlloc = peak_alloc::PeakAlloc;
/// Memory is counted over the whole process, so a test that measures it takes this lock for writing.
static MEMORY: RwLock<()> = RwLock::new(());

fn sharing_memory() -> RwLockReadGuard<'static, ()> {
    MEMORY.read().unwrap_or_else(|poisoned| poisoned.into_inner())
}

fn setting(seq: u32, fields: impl IntoIterator<Item = (String, serde_json::Value)>) -> Update {
    let change = |(field, value): (String, _)| Change {
        field: field.into(),
        action: Action::Set(Json::new(&value)),
        absorbed: 0,
    };
    let (id, target) = (UpdateId { seq, ..UpdateId::default() }, Target::Create { kind: Kind::Roster, about: None });
    Update {
        id,
        at: Timestamp(0),
        target,
        changes: fields.into_iter().map(change).collect(),
        replaces: Vec::new(),
        body: None,
    }
}

#[test]
fn a_key_frame_is_smaller_than_columns_and_a_continued_batch_is_smaller_still() {
    let _lock = sharing_memory();
    let (mut traffic, [mut encoder, mut decoder]) = (Traffic::new(1), <[Coder; 2]>::default());
    let (mut columns, mut alone, mut continued) = (0, 0, 0);
    for _ in 0..20 {
        let batch = traffic.batch(200);
        let bytes = encoder.encode(&batch, Digests::Kept);
        assert_eq!(decoder.decode(&bytes).unwrap(), batch);
        columns += pack(batch.iter()).len();
        alone += pack_adaptive(&batch).len();
        continued += bytes.len();
    }
    println!("20,000 updates: {columns} bytes as columns, {alone} as key frames, {continued} continued");
    assert!(alone < columns * 9 / 10 && continued < alone * 9 / 10);
}

#[test]
fn a_continued_batch_is_refused_unless_it_follows_the_same_batches() {
    let _lock = sharing_memory();
    let (mut traffic, mut encoder) = (Traffic::new(2), Coder::default());
    let [first, second, third] = [(); 3].map(|()| encoder.encode(&traffic.batch(10), Digests::Kept));
    assert_eq!([&first, &second].map(|batch| Coder::is_key_frame(batch)), [true, false]);
    assert_eq!(unpack(&second), Err(Malformed));

    let mut decoder = Coder::default();
    decoder.decode(&first).unwrap();
    assert_eq!(decoder.decode(&third), Err(Malformed));
    assert!([first, second, third].iter().all(|batch| decoder.decode(batch).is_ok()));
}

#[test]
fn omitting_digests_changes_nothing_else() {
    let _lock = sharing_memory();
    let mut batch = Traffic::new(3).batch(40);
    let decoded = unpack(&Coder::default().encode(&batch, Digests::Omitted)).unwrap();
    assert_ne!(decoded, batch);
    batch.iter_mut().filter_map(|update| update.body.as_mut()).for_each(|digest| *digest = Digest::OMITTED);
    assert_eq!(decoded, batch);
}

#[test]
fn extreme_numbers_repeated_ids_and_odd_keys_come_back() {
    let _lock = sharing_memory();
    let (mut rng, [mut encoder, mut decoder]) = (ChaCha8Rng::seed_from_u64(4), <[Coder; 2]>::default());
    let mut extreme = || [0, 1, -1, 77, i64::MIN, i64::MAX, i64::MIN + 1, 1 << 31][rng.gen_range(0..8)];
    for round in 0..200 {
        let mut batch = Vec::new();
        for _ in 0..round % 9 {
            let [id, record, other] = [(); 3].map(|()| UpdateId {
                writer: Writer { device: DeviceId(extreme() as u32), incarnation: extreme() as u32 & 1 },
                seq: extreme() as u32,
            });
            let fields = ["/", "a", "a/", "a/+7", "a/007", "a/18446744073709551615", "a/7", "a/b/ c", "b\"1"];
            let values = fields.map(|field| (field.into(), json!([extreme() as u64, extreme(), "", " a  b "])));
            let mut update = setting(1, values.into_iter().filter(|_| extreme() > 0));
            for change in &mut update.changes {
                change.absorbed = extreme();
                match extreme() {
                    0 => change.action = Action::Unset,
                    1 | 77 => change.action = Action::Add(extreme()),
                    _ => {}
                }
            }
            let replaces = [record, other, id, other].into_iter().filter(|_| extreme() < 0).collect();
            let id = UpdateId { seq: id.seq.max(1), ..id };
            batch.push(Update { id, at: Timestamp(extreme()), target: Target::Edit(record), replaces, ..update });
        }
        let bytes = encoder.encode(&batch, Digests::Kept);
        assert_eq!(Coder::is_key_frame(&bytes), round == 0, "round {round} fell back");
        assert_eq!(decoder.decode(&bytes).unwrap(), batch);
    }
}

#[test]
fn a_full_model_starts_a_key_frame_and_its_size_is_not_understated() {
    let _lock = MEMORY.write();
    let (mut traffic, [mut encoder, mut decoder]) = (Traffic::new(5), <[Coder; 2]>::default());
    for round in 0.. {
        let guests = || (10..40).map(|n| (format!("guest/{n}"), json!({"name": "Ana Ruiz", "bed": n})));
        let mut batch = traffic.batch(320);
        batch.extend((1..=400).map(|n| setting(400 * round + n, guests())));
        let bytes = encoder.encode(&batch, Digests::Kept);
        if round > 0 && Coder::is_key_frame(&bytes) {
            assert_eq!(unpack(&bytes).unwrap().len(), 2000);
            break;
        }
        decoder.decode(&bytes).unwrap();
        assert!(decoder.bytes() <= 14 << 20);
    }
    let (claimed, before) = (decoder.bytes(), ALLOCATOR.current_usage());
    drop(decoder);
    let taken = before - ALLOCATOR.current_usage();
    assert!(claimed > 12 << 20 && taken < claimed * 5 / 4, "it claimed {claimed} bytes and took {taken}");
}

#[test]
fn too_much_new_text_is_packed_as_columns() {
    let _lock = sharing_memory();
    let batch: Vec<_> =
        (1..12).map(|seq| setting(seq, [("a".into(), json!(format!("{seq}{}", "x".repeat(60_000))))])).collect();
    assert_eq!(pack_adaptive(&batch), pack(batch.iter()));
}

/// Each fixture was written when its tag was made. If this fails, a change to the model needs a new tag.
#[test]
fn stored_bytes_still_open() {
    let _lock = sharing_memory();
    for (fixture, is_current) in [(&include_bytes!("tag-1.bin")[..], false), (include_bytes!("tag-2.bin"), true)] {
        let stored: Vec<(Vec<u8>, [u8; 32])> = postcard::from_bytes(fixture).unwrap();
        let [mut encoder, mut decoder] = <[Coder; 2]>::default();
        assert_eq!(stored.len(), 3);
        for (number, (mut bytes, hash)) in (0..).zip(stored) {
            // Continued batches never reach a disk. They used to name the batch before by 8 bytes of its hash.
            if !is_current && number > 0 {
                bytes.splice(3..11, [number]);
            }
            let updates = decoder.decode(&bytes).unwrap();
            assert_eq!(blake3::hash(&postcard::to_stdvec(&updates).unwrap()), hash);
            // A model goes on with the tag of its key frame.
            if is_current || number > 0 {
                assert_eq!(encoder.encode(&updates, Digests::Kept), bytes);
            }
            encoder = decoder.clone();
        }
    }
}

/// Edits that check 40 guests in, and then move each of them twice. A move may carry its device's note of the check-in.
fn moves(with_notes: bool) -> Vec<Update> {
    let id = |step: u32| UpdateId { writer: Writer { device: DeviceId(step % 3), incarnation: 77 }, seq: 1 + step / 3 };
    let at = |step: u32| 1_800_000_000 + i64::from(step * step);
    let edit = |step: u32| {
        let (guest, key) = (step % 40, step % 40 * 7919 % 10_000);
        let value = (format!("guest/{key}"), json!({"bed": step, "name": format!("Guest {guest}")}));
        let note = (format!("of/{key}/since{DEVICE_NOTE}"), json!({"at": at(guest), "by": id(guest)}));
        let update = setting(1, [value].into_iter().chain((with_notes && step >= 40).then_some(note)));
        let (target, replaces) = (Target::Edit(id(3000)), Vec::from_iter(step.checked_sub(40).map(id)));
        Update { id: id(step), at: Timestamp(at(step)), target, replaces, ..update }
    };
    (0..120).map(edit).collect()
}

#[test]
fn a_note_of_a_check_in_that_the_model_has_seen_costs_next_to_nothing() {
    let _lock = sharing_memory();
    let [without, with] = [false, true].map(|with_notes| pack_adaptive(&moves(with_notes)));
    assert_eq!(unpack(&with).unwrap(), moves(true));
    assert!(with.len() < without.len() + 80, "80 notes took {} bytes", with.len() - without.len());
}

/// Notes that name unknown updates, or whose texts only look like ids.
fn odd_notes() -> Vec<Update> {
    let values = [
        json!({"at": u64::MAX, "by": "1-0000004d-1"}),
        json!({"at": 0, "by": "0-0000004d-1001"}),
        json!({"at": -5, "by": "01-4D-+1"}),
        json!(["9-ffffffff-4294967295", "9-ffffffff-4294967295", "1-00000000-0", ""]),
    ];
    let mut updates = moves(true).split_off(50);
    for (update, value) in updates.iter_mut().zip(values.iter().cycle()).step_by(3) {
        update.changes[1].action = Action::Set(Json::new(value));
    }
    let fields = ["a/1", "a/x", "a/x/y", "b/1", "b/x", "b/x/", "b/x/~device", "c/1/2", "~spared/~device"];
    updates.push(setting(1, fields.map(|field| (field.into(), values[0].clone()))));
    updates
}

#[test]
fn odd_notes_and_keys_that_echo_others_come_back() {
    let _lock = sharing_memory();
    let packed = pack_adaptive(&odd_notes());
    assert_eq!(Coder::digests_of(&packed), Some(Digests::Kept), "it fell back to columns");
    assert_eq!(unpack(&packed).unwrap(), odd_notes());
}

#[test]
fn damaged_and_random_bytes_are_refused_or_well_formed_in_bounded_memory() {
    let _lock = MEMORY.write();
    let (mut rng, mut refused) = (ChaCha8Rng::seed_from_u64(6), 0);
    let seeds = std::env::var("FLOODLINE_FUZZ_SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let (mut traffic, [mut encoder, mut primed]) = (Traffic::new(seed), <[Coder; 2]>::default());
        let batches = [30, 6].map(|each| {
            let notes = odd_notes().into_iter().take(each * (seed as usize % 2));
            encoder.encode(&Vec::from_iter(notes.chain(traffic.batch(each))), Digests::Omitted)
        });
        primed.decode(&batches[0]).unwrap();
        for round in 0..150 {
            let mut bytes = batches[round % 2].clone();
            let at = rng.gen_range(0..bytes.len());
            match rng.gen_range(0..5) {
                0 => bytes[at] ^= 1 << rng.gen_range(0..8),
                1 => bytes.truncate(at),
                2 => bytes[at..].fill(if rng.r#gen() { 0xff } else { 0 }),
                3 => bytes.extend([0xa5; 12]),
                _ => rng.fill(&mut bytes[at..]),
            }
            let before = ALLOCATOR.current_usage();
            ALLOCATOR.reset_peak_usage();
            match primed.clone().decode(&bytes) {
                Ok(updates) => assert_eq!(unpack(&pack_adaptive(&updates)), Ok(updates)),
                Err(Malformed) => refused += 1,
            }
            assert!(ALLOCATOR.peak_usage().saturating_sub(before) < 12 << 20, "seed {seed}, round {round}");
        }
    }
    assert!(refused > 140 * seeds, "only {refused} were refused");
}
