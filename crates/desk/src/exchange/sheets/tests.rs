//! Plans, made from sheets and carried out on records in memory.

use floodline_api::{Edit, RecordView, UpdateId, ValueView};
use serde_json::{Value, json};

use super::plan::{Decision, Fields, Roster, Write};
use super::stored::Stored;
use super::*;
use crate::entry::instant;
use crate::exchange::Fate;

/// One device's records. An edit replaces the values that it has `seen`, and stands beside any others.
struct Desk {
    kind: Kind,
    camp: &'static str,
    records: Vec<RecordView>,
    writes: u32,
    now: i64,
    /// What the last import said of its rows.
    said: String,
}

impl Desk {
    fn new(kind: Kind) -> Self {
        Self {
            kind,
            camp: "North",
            records: Vec::new(),
            writes: 0,
            now: instant("2027-01-08T12:00:00Z").unwrap(),
            said: String::new(),
        }
    }

    /// With a record that was made at the desk or by an earlier importer, an hour ago.
    fn with(kind: Kind, fields: Value) -> Self {
        let mut desk = Self::new(kind);
        desk.create(serde_json::from_value(fields).unwrap());
        desk.wait(3600);
        desk
    }

    fn wait(&mut self, seconds: u64) {
        self.now += seconds as i64;
        self.records.iter_mut().for_each(|view| view.age.seconds += seconds);
    }

    fn create(&mut self, set: Fields) -> RecordId {
        let id = UpdateId { seq: self.writes + 1, ..UpdateId::default() };
        let view = json!({
            "id": id, "kind": self.kind, "camp": self.camp, "fields": {}, "pending": [],
            "version": { "updates": 0, "digest": 0 }, "age": { "seconds": 0, "clock_suspect": false },
        });
        self.records.push(serde_json::from_value(view).unwrap());
        self.edit(id, Edit { set, ..Edit::default() });
        id
    }

    fn edit(&mut self, record: RecordId, edit: Edit) {
        self.writes += 1;
        let view = self.records.iter_mut().find(|view| view.id == record).unwrap();
        let by = UpdateId { seq: self.writes, ..UpdateId::default() };
        for (field, value) in edit.set.into_iter().chain(edit.unset.into_iter().map(|field| (field, Value::Null))) {
            let values = view.fields.entry(field).or_default();
            values.retain(|old| edit.seen.as_ref().is_some_and(|seen| !seen.contains(&old.by.unwrap())));
            let new = json!({ "value": value, "removed": value.is_null(), "by": by, "at": self.now });
            values.push(serde_json::from_value::<ValueView>(new).unwrap());
        }
        view.fields.retain(|_, values| values.iter().any(|value| !value.removed));
        (view.version.updates, view.age.seconds) = (view.version.updates + 1, 0);
        *view = view.clone().with_camps(|_| None);
    }

    fn set(&mut self, field: &str, value: Value) {
        self.edit(self.records[0].id, crate::fields::setting(field, value));
    }

    fn hand_out(&mut self, amount: i64) {
        let view = &mut self.records[0];
        for count in view.fields.get_mut("quantity").unwrap() {
            count.counted = count.counted.or(count.value.as_i64());
            count.value = (count.value.as_i64().unwrap() - amount).into();
        }
        (view.version.updates, view.age.seconds) = (view.version.updates + 1, 0);
    }

    /// Gives a letter for each row: `a`dded, `c`hanged, `d`isputed, already `h`ere, or `x` for left out.
    fn import_with(&mut self, file: &str, options: Options) -> String {
        let subject = if self.kind == Kind::Supply { Subject::Supplies } else { Subject::Rosters };
        let (sheet, _) = read(file.as_bytes(), subject, &options.answers, self.now).unwrap();
        let context = Context { kind: self.kind, options, camp: self.camp.into(), fleet: "ours".into(), now: self.now };
        let rows = rows::read(&sheet, self.kind, &context.fleet, self.now);
        let mut decisions: Vec<_> = plan::plan(rows, &self.records, &context).collect();
        decisions.sort_by_key(|decision| decision.line);
        self.said = decisions.iter().filter_map(|it| it.remark.clone().or(it.fate.clone().err())).collect();
        let mut made = std::collections::BTreeMap::new();
        for write in decisions.iter_mut().filter_map(|decision| decision.write.take()) {
            match write {
                Write::Create(_, fields) => _ = self.create(fields),
                Write::Edit(record, edit) => self.edit(record, edit),
                Write::CheckIn { roster, fields: set, .. } => {
                    let record = match &roster {
                        Roster::Existing(record) => *record,
                        Roster::New { place, camp } => *made
                            .entry(roster.clone())
                            .or_insert_with(|| self.create(plan::place_fields(place, camp, self.camp))),
                    };
                    self.edit(record, Edit { set, seen: Some(Vec::new()), ..Edit::default() });
                }
            }
        }
        let letter = |decision: &Decision| match decision.fate {
            Ok(Fate::Added) => 'a',
            Ok(Fate::Changed) => 'c',
            Ok(Fate::Disputed) => 'd',
            Ok(Fate::AlreadyHere | Fate::Expired) => 'h',
            Ok(Fate::Erased) => '0',
            Ok(Fate::PerhapsErased) | Err(_) => 'x',
        };
        decisions.iter().map(letter).collect()
    }

    /// Also checks that importing the file again writes nothing.
    #[track_caller]
    fn import(&mut self, file: &str) -> String {
        let fates = self.import_with(file, Options::default());
        let (said, writes) = (self.said.clone(), self.writes);
        let again = self.import_with(file, Options::default());
        assert!(
            self.writes == writes && !again.contains(['a', 'c', 'd']),
            "importing again gave {again}: {}",
            self.said
        );
        self.said = said;
        fates
    }

    fn replace(&mut self, file: &str) -> String {
        self.import_with(file, Options { replace: true, ..Options::default() })
    }

    fn stored(&self) -> Vec<Stored<'_>> {
        self.records.iter().flat_map(|view| Stored::all_in(view, self.now)).collect()
    }

    fn export_as(&self, fleet: &str) -> String {
        let rows: String = self.stored().iter().map(|it| export::row(it, fleet).into_line()).collect();
        export::header(self.kind) + &rows
    }

    fn export(&self) -> String {
        self.export_as("ours")
    }

    /// The values of a supply's count, or of a guest's part, with those of one entry joined by a slash.
    fn shown(&self, part: &str) -> Vec<String> {
        let values = |it: &Stored| {
            let values = it.values(&it.id.guest_field().unwrap_or(part.into()));
            values.map(|it| stored::cell_text(it.value.get(part).unwrap_or(&it.value))).collect::<Vec<_>>().join("/")
        };
        let mut shown: Vec<_> = self.stored().iter().map(values).collect();
        shown.sort();
        shown
    }

    fn counts(&self) -> String {
        self.shown("quantity").join(" ")
    }

    fn notes(&self) -> String {
        self.stored()[0].texts[Cell::Notes].clone()
    }
}

fn stocktake(count: u32, date: &str) -> String {
    format!("place,item,quantity,updated\nGym,Water,{count},\"{date}\"\n")
}

fn water(count: u32) -> Desk {
    Desk::with(Kind::Supply, json!({ "place": "Gym", "item": "Water", "quantity": count, "unit": "litres" }))
}

fn beds(rows: &str) -> String {
    format!("place,name,age,bed\n{}", rows.split(';').map(|row| format!("Gym,{row}\n")).collect::<String>())
}

#[test]
fn a_stocktake_replaces_only_a_count_that_it_is_provably_later_than() {
    let mut desk = Desk::new(Kind::Supply);
    for (count, date, fate, shown) in [
        (500, "2026-12-04", "a", "500"),
        (80, "5 Jan 2027", "c", "80"),
        (100, "20 Dec 2026", "h", "80"),
        (80, "2027-01-05", "h", "80"),
        (500, "2027-01-06 15:00", "c", "500"),
        (40, "2027-01-06 09:00", "h", "500"),
        (25, "2027-01-06", "d", "500/25"),
        (20, "2927-01-07", "d", "500/25/20"),
        (9, "2027-01-07", "d", "20/9"),
    ] {
        assert_eq!(
            (desk.import(&stocktake(count, date)), desk.counts()),
            (fate.into(), shown.into()),
            "{count} on {date}"
        );
    }
    desk.wait(3600);
    assert_eq!((desk.import(&stocktake(7, "2027-01-08T12:30Z")), desk.counts()), ("c".into(), "7".into()));
}

#[test]
fn a_stocktake_that_may_be_from_before_a_hand_out_or_a_recount_stands_beside_it() {
    for date in ["", "Friday", "2027-01-08", "2027-01-08T12:30Z", "5-Jan", "46392", "2027-01-09T18:00Z"] {
        let (mut handed_out, mut recounted) = (water(500), water(500));
        handed_out.hand_out(30);
        recounted.set("quantity", 470.into());
        for mut desk in [handed_out, recounted] {
            assert_eq!((desk.import(&stocktake(95, date)), desk.counts()), ("d".into(), "470/95".into()), "{date}");
            desk.wait(600);
            assert_eq!(
                (desk.import(&stocktake(90, "2027-01-08T13:05Z")), desk.counts()),
                ("c".into(), "90".into()),
                "{date}"
            );
        }
    }
}

#[test]
fn an_old_stocktake_undoes_no_hand_out_however_its_date_is_written_back() {
    let mut desk = Desk::new(Kind::Supply);
    desk.import(&stocktake(100, "2026-03-25"));
    desk.hand_out(60);
    for date in ["2026-03-25", "3/25/2026", "25.03.2026", "46106"] {
        assert_eq!((desk.import(&stocktake(100, date)), desk.counts()), ("h".into(), "40".into()), "{date}");
    }
}

#[test]
fn undated_stocktakes_undo_nothing_and_a_person_can_make_any_of_them_stand() {
    let sheet = |insulin: u32, water: u32| format!("place,item,quantity\nGym,Insulin,{insulin}\nGym,Water,{water}\n");
    let mut desk = Desk::new(Kind::Supply);
    desk.import(&sheet(500, 900));
    assert_eq!((desk.replace(&sheet(20, 900)), desk.counts()), ("ch".into(), "20 900".into()));
    assert_eq!((desk.import(&sheet(500, 900)), desk.counts()), ("hh".into(), "20 900".into()));
    assert!(desk.said.contains("imported before"), "{}", desk.said);
    // Either an old sheet with one cell corrected, or a new one in which a count has come round again.
    assert_eq!((desk.import(&sheet(500, 901)), desk.counts()), ("dd".into(), "20/500 900/901".into()));
    assert_eq!((desk.replace(&sheet(500, 900)), desk.counts()), ("cc".into(), "500 900".into()));
}

#[test]
fn a_stocktake_finds_its_stock_with_no_unit_and_counts_it_once() {
    let mut desk = water(500);
    assert_eq!(desk.replace("place,item,quantity\nGym,Water,420\ngym,water,5\nGym,Oil,1\nGym,Oil,2\n"), "xxxx");
    assert_eq!(desk.replace("place,item,quantity\nGym,Water,420\nGym,Oil,1\n"), "ca");
    let (crates, as_new) = (
        "place,item,quantity,unit\nGym,Water,8,crates\n",
        Options { namesakes: Some(Namesakes::New), ..Options::default() },
    );
    assert_eq!((desk.import(crates), desk.import_with(crates, as_new.clone())), ("x".into(), "a".into()));
    assert_eq!(desk.counts(), "1 420 8");

    let mut desk = water(500);
    desk.import_with(crates, as_new);
    assert_eq!((desk.import(&stocktake(7, "")), desk.counts()), ("x".into(), "500 8".into()));
}

#[test]
fn a_version_that_was_skipped_does_not_undo_a_later_one() {
    let mut desk = Desk::new(Kind::Roster);
    desk.import(&beds("Ana Ruiz,34,1"));
    assert_eq!(desk.replace(&beds("Ana Ruiz,34,2;Bo Chen,40,3")), "ca");
    assert_eq!(desk.import(&beds("Ana Ruiz,34,1;Bo Chen,40,3")), "hh");
    assert_eq!(desk.shown("bed"), ["2", "3"]);
    assert_eq!((desk.import(&beds("Ana Ruiz,34,9")), desk.shown("bed")), ("d".into(), vec!["2/9".into(), "3".into()]));

    // With dates, also if the later version changed nothing in that row.
    let mut desk = Desk::new(Kind::Roster);
    for (bed, day, fate, shown) in
        [(1, 1, "a", "1"), (2, 2, "c", "2"), (1, 3, "c", "1"), (1, 6, "h", "1"), (5, 5, "d", "1/5")]
    {
        let sheet = format!("place,name,age,bed,updated\nGym,Ana Ruiz,34,{bed},2027-01-0{day}\n");
        assert_eq!((desk.import(&sheet), desk.shown("bed")), (fate.into(), vec![shown.into()]), "day {day}");
    }
}

#[test]
fn a_list_undoes_no_correction_and_disputes_only_what_is_new_in_it() {
    let mut desk = Desk::new(Kind::Roster);
    desk.import(&beds("Helen Brant,17,2"));
    let field = desk.stored()[0].id.guest_field().unwrap();
    desk.set(&field, json!({ "name": "Helen Brandt", "age": 71, "bed": 2 }));
    desk.set("place", "Gymnasium".into());
    assert_eq!(desk.import(&beds("Helen Brant,17,2")), "h");
    assert_eq!(desk.import(&beds("Helen Brant,17,8")), "d");
    assert_eq!(
        [desk.shown("name"), desk.shown("age"), desk.shown("bed")],
        [["Helen Brandt/Helen Brandt"], ["71/71"], ["2/8"]]
    );
}

#[test]
fn records_that_the_first_importers_made_are_known_again() {
    let mark =
        json!(["v.Gym.18b070cb81f4.17..2.d767eb35f22b", null, "", "2a7dd742", "fa45", null, null, 1799413822, null]);
    let corrected = json!({ "name": "Helen Keller", "age": 71, "bed": "desk" });
    let roster = json!({ "place": "Gym", "guest/a4d752deab": corrected, "of/a4d752deab/notes": "medical: insulin" });
    let (list, mut unmarked) =
        ("place,name,age,bed,medical\nGym,Helen Brant,17,2,insulin\n", Desk::with(Kind::Roster, roster.clone()));
    let mut desk = Desk::with(Kind::Roster, roster);
    desk.set("of/a4d752deab/imported", mark);
    assert_eq!((desk.import(list), desk.writes, desk.notes()), ("h".into(), 2, "medical: insulin".into()));
    // The very first left no marks, so nothing says whether the desk or the file has changed the bed.
    assert_eq!(unmarked.import(list), "d");
    assert_eq!([unmarked.shown("age"), unmarked.shown("bed")], [["71/71"], ["desk/2"]]);

    let mut desk = water(12);
    desk.set(
        "imported",
        json!(["vGym.Water..500..a67b103d2f25", 1772582400, "", "97ba62d7", "92e9", null, null, 1799413822, null]),
    );
    assert_eq!((desk.import(&stocktake(500, "2026-03-04")), desk.counts()), ("h".into(), "12".into()));
    let (mut handed_out, mut recounted) = (water(500), water(12));
    handed_out.hand_out(30);
    assert_eq!((handed_out.import(&stocktake(500, "")), handed_out.counts()), ("d".into(), "470/500".into()));
    assert_eq!((recounted.import(&stocktake(500, "")), recounted.counts()), ("d".into(), "12/500".into()));
}

#[test]
fn an_export_of_the_first_importer_can_still_be_edited() {
    let mut desk = water(500);
    let export = format!(
        "place,item,quantity,unit,id,version\nGym,Water,500,litres,{},vGym.Water.litres.500..-.3dcb-ours.0\n",
        desk.records[0].id
    );
    assert_eq!(
        (desk.import(&export), desk.import(&export.replace(",500,", ",7,")), desk.counts()),
        ("h".into(), "c".into(), "7".into())
    );
}

#[test]
fn an_edited_export_replaces_what_it_showed_and_disputes_what_it_did_not() {
    let mut desk = water(500);
    let export = desk.export();
    desk.hand_out(30);
    assert_eq!((desk.import(&export), desk.counts()), ("h".into(), "470".into()));
    assert_eq!((desk.import(&export.replace(",500,", ",480,")), desk.counts()), ("d".into(), "470/480".into()));
    // This one shows both counts.
    assert_eq!((desk.import(&desk.export().replace(",470,", ",9,")), desk.counts()), ("c".into(), "9".into()));

    let mut desk =
        Desk::with(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 14, "bed": 3 } }));
    let export = desk.export();
    desk.set("guest/1", json!({ "name": "Ana Ruiz", "age": 15, "bed": 3 }));
    assert_eq!(desk.import(&export.replace(",3,", ",4,").replace("Ruiz", "Ruis")), "c");
    assert_eq!([desk.shown("name"), desk.shown("age"), desk.shown("bed")], [["Ana Ruis"], ["15"], ["4"]]);
    // The untouched export, and a second person's copy of it.
    assert_eq!((desk.import(&export), desk.import(&export.replace(",3,", ",5,"))), ("h".into(), "d".into()));
    assert_eq!(desk.shown("bed"), ["4/5"]);
}

#[test]
fn a_row_of_an_export_that_is_filled_in_for_somebody_else_replaces_nobody() {
    let mut desk = Desk::with(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34 } }));
    let export = desk.export();
    let row = export.lines().last().unwrap();
    let (twin, stranger) = (row.replace("Ana Ruiz", "Anna Ruiz"), row.replace("Ana Ruiz", "Tomas Keller"));
    assert_eq!(desk.import(&export.replace(row, &stranger)), "x");
    assert_eq!(desk.import(&export.replace(row, &format!("{twin}\n{stranger}\n{row}"))), "aah");
    assert_eq!(desk.shown("name"), ["Ana Ruiz", "Anna Ruiz", "Tomas Keller"]);
}

#[test]
fn a_word_that_is_replaced_all_through_an_export_is_applied_and_erases_no_hand_out() {
    let mut desk = water(100);
    desk.set("notes", "shelf".into());
    let export = desk.export();
    desk.hand_out(60);
    assert_eq!(desk.import(&export.replace("shelf", "top-shelf no. 2")), "c");
    assert_eq!((desk.counts(), desk.notes()), ("40".into(), "top-shelf no. 2".into()));
    // A version that has been spoilt says nothing of what its author saw.
    desk.import(&export.replace("\"w", "\"ww"));
    assert!(desk.counts().starts_with("40"), "{}", desk.counts());
}

#[test]
fn another_fleets_exports_keep_their_order_and_its_camps_apart() {
    let mut theirs = Desk::with(
        Kind::Roster,
        json!({ "place": "Gym", "camp": "Far", "guest/1": { "name": "Ana Ruiz", "age": 34, "bed": 1 } }),
    );
    let export_with_bed = |theirs: &mut Desk, bed: u32| {
        theirs.set("guest/1", json!({ "name": "Ana Ruiz", "age": 34, "bed": bed }));
        theirs.export_as("theirs")
    };
    let exports = [1, 2, 3, 1].map(|bed| export_with_bed(&mut theirs, bed));
    // A backup has been restored, so a later export has fewer updates.
    theirs.records[0].version.updates = 1;
    theirs.wait(60);
    let restored = export_with_bed(&mut theirs, 7);

    let mut ours =
        Desk::with(Kind::Roster, json!({ "place": "Gym", "guest/1": { "name": "Ana Ruiz", "age": 34, "bed": 9 } }));
    ours.writes = 50;
    ours.records[0].id.seq = 50;
    ours.wait(600);
    for (export, fate, bed) in [
        (&exports[0], "a", "1"),
        (&exports[2], "c", "3"),
        (&exports[1], "h", "3"),
        (&exports[3], "c", "1"),
        (&restored, "d", "1/7"),
    ] {
        assert_eq!((ours.import(export), ours.shown("bed")), (fate.into(), vec![bed.into(), "9".into()]));
    }
}

#[test]
fn ids_keep_namesakes_apart_and_follow_their_own_guest() {
    let mut desk = Desk::new(Kind::Roster);
    let list = |rows: &str| format!("id,place,name,bed\n{rows}");
    assert_eq!(desk.import(&list("003,Gym,Maria Garcia,3\n004,Gym,Helen Brant,4\n004,Gym,Helen Brant,6\n")), "axx");
    assert_eq!(desk.import(&list("004,Gym,Helen Brant,4\n")), "a");
    assert_eq!(desk.import(&list("9,Gym,Maria Garcia,40\n")), "a");
    assert_eq!(desk.replace(&list("3,Gym,Maria Garcia,5\n4,Gym,Helen Brandt,4\n")), "cc");
    // Another list, which is numbered from the start again.
    assert_eq!(desk.import(&list("3,Gym,Kwame Mensah,6\n")), "a");
    assert_eq!(desk.shown("name"), ["Helen Brandt", "Kwame Mensah", "Maria Garcia", "Maria Garcia"]);
    assert_eq!(desk.shown("bed"), ["4", "40", "5", "6"]);

    let list = |id: &str| format!("id,place,name,age,bed\n{id},Mill,Bo Chen,50,7\n");
    assert_eq!(["1", "1.0", "2"].map(|id| desk.import(&list(id))), ["a", "h", "x"]);
}

#[test]
fn two_namesakes_in_one_bed_stay_two_guests_when_a_list_fills_in_both_ages() {
    let mut desk = Desk::new(Kind::Roster);
    assert_eq!(desk.import(&beds("Omar Haddad,,4;Omar Haddad,,4")), "aa");
    assert_eq!(desk.import(&beds("Omar Haddad,40,4;Omar Haddad,9,4")), "cc");
    assert_eq!(desk.shown("age"), ["40", "9"]);
    // A row with no age is of either, so its note goes to neither.
    assert_eq!(desk.import("place,name,bed\nGym,Omar Haddad,4\nGym,Omar Haddad,4\n"), "hh");
    assert_eq!(
        (desk.import("place,name,bed,notes\nGym,Omar Haddad,4,insulin\n"), desk.notes()),
        ("x".into(), String::new())
    );
}

#[test]
fn a_row_that_could_be_a_guest_or_a_namesake_is_asked_about() {
    for (first, second) in [
        ("Omar Haddad,9,4", "Omar Haddad,40,4"),
        ("Omar Haddad,,1", "Omar Haddad,,2"),
        ("João Silva,40,1", "\"Silva, Joao\",40,1"),
    ] {
        for (namesakes, fate, guests) in
            [(None, "x", 1), (Some(Namesakes::Same), "d", 1), (Some(Namesakes::New), "a", 2)]
        {
            let mut desk = Desk::new(Kind::Roster);
            desk.import(&beds(first));
            assert_eq!(desk.import_with(&beds(second), Options { namesakes, ..Options::default() }), fate);
            assert_eq!(desk.stored().len(), guests);
        }
        // A namesake above a guest's own row does not take the guest over, and a person's word on values is none on this.
        let mut desk = Desk::new(Kind::Roster);
        desk.import(&beds(first));
        assert_eq!(desk.replace(&beds(second)), "x");
        assert_eq!(desk.import(&beds(&format!("{second};{first}"))), "ah");
    }
}

#[test]
fn each_column_has_its_own_note() {
    let mut desk = Desk::new(Kind::Roster);
    let list = |heading: &str, cell: &str| format!("place,name,age,{heading}\nGym,Ana Ruiz,41,{cell}\n");
    for (heading, cell, notes) in [
        ("medical", "insulin; asthma", "medical: insulin; asthma"),
        ("phone", "", "medical: insulin; asthma"),
        ("notes", "Deaf", "Deaf; medical: insulin; asthma"),
        ("phone,notes", "555,", "Deaf; medical: insulin; asthma; phone: 555"),
        ("Medical", "", "Deaf; phone: 555"),
        ("notes,aisle", "Hears well,", "Hears well; phone: 555"),
    ] {
        desk.replace(&list(heading, cell));
        assert_eq!(desk.notes(), notes, "{heading}: {cell}");
    }
    assert_eq!(
        (desk.import(&list("phone", "777")), desk.notes()),
        ("d".into(), "Hears well; phone: 555; phone: 777".into())
    );
    assert_eq!(desk.import(&desk.export().replace(&desk.notes(), "None")), "c");
    assert_eq!(desk.notes(), "None");
}

#[test]
fn a_later_stocktake_that_gains_a_column_replaces_its_note_but_not_the_desks() {
    let mut desk = Desk::new(Kind::Supply);
    desk.import("place,item,quantity,updated,notes\nGym,Water,100,2027-01-02,Safe to drink\n");
    assert_eq!(desk.import("place,item,quantity,updated,notes,aisle\nGym,Water,90,2027-01-03,Contaminated,\n"), "c");
    assert_eq!(desk.notes(), "Contaminated");
    desk.set("notes", "Recalled".into());
    desk.wait(3600);
    assert_eq!(desk.import("place,item,quantity,updated,notes\nGym,Water,80,2027-01-08T12:30Z,Top shelf\n"), "d");
    assert_eq!((desk.counts(), desk.notes()), ("80".into(), "Recalled; Top shelf".into()));
}

#[test]
fn names_and_ages_are_put_together_from_the_columns_that_a_sheet_has() {
    for (headings, cells, name, age) in [
        ("name,surname,age", "Thandi,Mokoena,34.0", "Thandi Mokoena", "34"),
        ("First name,Middle name,Last name,Age (years)", "Thandi,N,Mokoena,३४", "Thandi N Mokoena", "34"),
        ("Nom,Prénom,Âge", "Mokoena,Thandi,?", "Thandi Mokoena", "?"),
        (
            "full_name,first_name,last_name,age_months",
            "Thandi Mokoena,Thandi,Mokoena,22",
            "Thandi Mokoena",
            "22 months",
        ),
        ("Guest name,Age,Age in months", "Thandi Mokoena,0,7", "Thandi Mokoena", "7 months"),
        ("name,age,age_unit", "Thandi Mokoena,22,months", "Thandi Mokoena", "22 months"),
        ("Nombre,Apellido paterno,Apellido materno,DOB", "Juana,Pérez,Luna,14-Mar", "Juana Pérez Luna", "?"),
        ("name,DOB", "Thandi Mokoena,25/12/2019", "Thandi Mokoena", "7"),
    ] {
        let (mut desk, sheet) = (Desk::new(Kind::Roster), format!("place,{headings}\nGym,{cells}\n"));
        desk.import(&sheet);
        desk.wait(365 * 86_400);
        assert_eq!(desk.import(&format!("{sheet}Mill,{cells}\n")), "ha");
        assert_eq!((&*desk.stored()[0].texts[Cell::Name], &*desk.stored()[0].texts[Cell::Age]), (name, age));
    }
}

#[test]
fn of_two_imports_of_one_file_the_entry_that_has_been_used_is_kept() {
    let (mut desk, mut other) = (Desk::new(Kind::Supply), Desk::new(Kind::Supply));
    desk.writes = 50;
    assert_eq!([&mut desk, &mut other].map(|it| it.import(&stocktake(500, ""))), ["a", "a"]);
    desk.records.append(&mut other.records);
    let kept = |desk: &Desk| {
        let (stored, mut twins) = (desk.stored(), twins::Twins::default());
        stored.iter().for_each(|it| twins.note(it));
        stored.iter().filter(|it| !twins.is_redundant(it)).map(|it| it.id.record.seq).collect::<Vec<_>>()
    };
    assert_eq!(kept(&desk), [1]);
    desk.hand_out(30);
    assert_eq!(kept(&desk), [51]);
    assert_eq!((desk.replace(&stocktake(9, "")), desk.counts(), kept(&desk)), ("c".into(), "500 9".into(), vec![51]));
}

#[test]
fn an_age_that_may_not_be_in_years_is_asked_about() {
    for headings in ["Age (weeks)", "Age group", "Age in months\n#loc+name,#beneficiary+name,#beneficiary+age"] {
        let (sheet, _) =
            read(format!("place,name,{headings}").as_bytes(), Subject::Rosters, &Answers::default(), 0).unwrap();
        assert!(matches!(&sheet.questions()[0], Question::Column { column, .. } if column == "age"), "{headings}");
    }
}

#[test]
fn a_status_checks_a_guest_in_only_if_it_says_that_they_are_here() {
    for (status, has_left) in [
        ("", Some(false)),
        ("Checked-in", Some(false)),
        ("Transferred to hospital", Some(true)),
        ("Deceased", Some(true)),
        ("Died in hospital", Some(true)),
        ("Transferred in", Some(false)),
        ("Moved from the school", None),
        ("Missing", None),
        ("Expected", None),
    ] {
        let file = format!("place,name,status\nGym,Ana Ruiz,{status}");
        let (sheet, _) = read(file.as_bytes(), Subject::Rosters, &Answers::default(), 0).unwrap();
        assert_eq!(
            rows::read(&sheet, Kind::Roster, "ours", 0).good.first().map(|row| row.left_by.is_some()),
            has_left,
            "{status}"
        );
    }
}

#[test]
fn a_column_that_refuses_disclosure_sets_the_mark_whichever_way_it_is_headed() {
    for (heading, refusal, permission) in [
        ("Disclose", "no", "yes"),
        ("Publish?", "No", "Yes"),
        ("Share details", "N", "Y"),
        ("Do not disclose", "yes", "no"),
        ("Do not publish", "x", ""),
        ("Do not share", "yes", "no"),
        ("Consent to share", "no", "yes"),
    ] {
        let file = format!("place,name,{heading}\nGym,Ana Ruiz,{refusal}\nGym,Bo Chen,{permission}");
        let (sheet, _) = read(file.as_bytes(), Subject::Rosters, &Answers::default(), 0).unwrap();
        assert!(sheet.questions().is_empty(), "{heading}");
        assert_eq!(Vec::from_iter(sheet.rows().map(rows::is_withheld)), [true, false], "{heading}");
    }
}

#[test]
fn a_column_that_could_be_money_or_a_place_is_asked_about() {
    for (subject, headings, asked) in [
        (Subject::Supplies, "Site,Item,Pieces,Unit price,Amount", "quantity"),
        (Subject::People, "Name,Status,Date of report", "seen"),
        (Subject::People, "Name,Status,Last seen", "seen"),
    ] {
        let (sheet, _) = read(headings.as_bytes(), subject, &Answers::default(), 0).unwrap();
        assert!(matches!(sheet.questions(), [Question::Column { column, .. }] if column == asked), "{headings}");
    }
}

#[test]
fn equal_rows_of_two_versions_that_one_camp_imported_apart_are_one_guest() {
    let (mut desk, mut other) = (Desk::new(Kind::Roster), Desk::new(Kind::Roster));
    desk.writes = 50;
    desk.import(&beds("Bo Chen,50,2;Bo Chen,50,2"));
    other.import(&beds("Bo Chen,50,2;Bo Chen,50,2;Li Na,60,3"));
    desk.records.append(&mut other.records);
    let redundant = Twins::among(desk.records.iter(), desk.now).1;
    assert_eq!(redundant.iter().map(|id| id.record.seq).collect::<Vec<_>>(), [51, 51]);
}

#[test]
fn a_sheet_that_is_imported_again_does_not_settle_a_count_that_it_never_saw() {
    let mut desk = Desk::new(Kind::Supply);
    desk.import(&stocktake(480, ""));
    desk.edit(desk.records[0].id, Edit { seen: Some(Vec::new()), ..crate::fields::setting("quantity", 12) });
    assert_eq!((desk.import(&stocktake(480, "")), desk.counts()), ("h".into(), "480/12".into()));
}

#[test]
fn a_second_copy_of_an_export_keeps_the_edits_of_the_first() {
    let mut desk = Desk::new(Kind::Roster);
    desk.import(&beds("Ana Ruiz,34,1;Li Na,50,2"));
    let export = desk.export();
    desk.import(&export.replace(",1,", ",7,"));
    desk.import(&export.replace(",2,", ",8,"));
    assert_eq!(desk.shown("bed"), ["7", "8"]);
}

#[test]
fn a_large_file_is_split_between_places_and_never_within_one() {
    let file = "place,item,quantity\nA,Oil,1\nB,Oil,1\nC,Oil,1\na,Tea,1\nD,Oil,1\nA,Rice,1\nA,,1\n";
    let (sheet, _) = read(file.as_bytes(), Subject::Supplies, &Answers::default(), 0).unwrap();
    let parts = rows::read(&sheet, Kind::Supply, "ours", 0).split_by_place(2);
    let lines =
        |part: &Rows| part.good.iter().map(|row| row.line).chain(part.bad.iter().map(|bad| bad.0)).collect::<Vec<_>>();
    assert_eq!(parts.iter().map(lines).collect::<Vec<_>>(), [vec![2, 5, 7, 8], vec![3, 4], vec![6]]);
}

#[test]
fn two_camps_that_load_one_file_while_apart_each_keep_their_own() {
    for (kind, file) in [
        (Kind::Supply, "place,item,quantity\nGym,Water,500\nGym,Rice,20\n"),
        (Kind::Roster, "place,name,age\nGym,Ana Ruiz,34\nGym,Bo Chen,50\n"),
    ] {
        let (mut north, mut south) = (Desk::new(kind), Desk { camp: "South", writes: 50, ..Desk::new(kind) });
        assert_eq!([&mut north, &mut south].map(|it| it.import(file)), ["aa", "aa"]);
        south.records.splice(0..0, north.records);
        assert_eq!(Twins::among(south.records.iter(), south.now).1, [].into());
        assert_eq!((south.import(file), &*south.said), ("hh".into(), ""));
        if kind == Kind::Supply {
            // South's import was cut short, and North's rice does not stand in for South's.
            south.records.pop();
            assert_eq!(south.import(file), "ha");
        }
    }
}

#[test]
fn a_guest_is_checked_in_as_of_the_rows_date() {
    for heading in ["Check-in date", "Checked in", "Date of arrival", "Registered on", "Date"] {
        let mut desk = Desk::new(Kind::Roster);
        let file =
            format!("place,name,{heading}\nGym,Ana Ruiz,2027-01-05T09:30:00Z\nGym,Bo Chen,last week\nGym,Li Na,\n");
        assert_eq!(desk.import(&file), "aaa");
        let check_in = |name| {
            let guest = desk.stored().into_iter().find(|it| it.texts[Cell::Name] == name).unwrap();
            crate::entry::check_in(guest.view, &guest.id).unwrap().at
        };
        let dated = instant("2027-01-05T09:30:00Z").unwrap();
        assert_eq!(["Ana Ruiz", "Bo Chen", "Li Na"].map(check_in), [dated, desk.now, desk.now], "{heading}");
        assert_eq!(desk.said.matches("time of the import").count(), 1, "{}", desk.said);
        assert!(desk.export().contains(&format!("{heading}: last week")));
    }
    let mut desk = Desk::new(Kind::Roster);
    desk.import("place,name,updated\nGym,Ana Ruiz,2027-01-05T09:30:00Z\n");
    let check_in = crate::entry::check_in(&desk.records[0], &desk.stored()[0].id).unwrap();
    assert_eq!(check_in.at / 60, instant("2027-01-05T09:30:00Z").unwrap() / 60);
}

#[test]
fn a_file_that_names_no_camp_does_not_change_the_stock_of_another_camp_that_has_loaded_it() {
    let mut desk = Desk::new(Kind::Supply);
    desk.import(&stocktake(500, ""));
    desk.hand_out(30);
    desk.camp = "South";
    assert_eq!((desk.replace(&stocktake(500, "")), desk.counts()), ("x".into(), "470".into()));
    assert!(desk.said.contains("imported in camp North"), "{}", desk.said);
}

#[test]
fn a_file_that_was_read_literally_before_an_upgrade_is_no_news() {
    for (kind, subject, file) in [
        (Kind::Supply, Subject::Supplies, "place,item,quantity,expiry\nGym,Rice,100,May\nGym,Tents,100,N/A\n"),
        (
            Kind::Roster,
            Subject::Rosters,
            "place,first name,middle name,last name\nGym,Ana,N/A,Ruiz\nGym,Hassan,,Hassan\n",
        ),
    ] {
        let mut desk = Desk::new(kind);
        let sheet = read(file.as_bytes(), subject, &Answers::default(), desk.now).unwrap().0.literal();
        let context =
            Context { kind, options: Options::default(), camp: "North".into(), fleet: "ours".into(), now: desk.now };
        for decision in plan::plan(rows::read(&sheet, kind, "ours", desk.now), &[], &context) {
            let Some(Write::Create(_, mut fields) | Write::CheckIn { mut fields, .. }) = decision.write else {
                panic!("each row is new")
            };
            // That release's marks had no source.
            fields.values_mut().filter_map(Value::as_array_mut).for_each(|mark| mark.truncate(4));
            fields.insert("place".into(), "Gym".into());
            desk.create(fields);
        }
        if kind == Kind::Supply {
            desk.hand_out(10);
        } else {
            assert_eq!(desk.shown("name"), ["Ana N/A Ruiz", "Hassan"]);
        }
        assert_eq!(desk.import(file), "hh");
    }
}
