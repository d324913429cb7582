//! The names here are model-made.

use floodline_names::{Linker, Person, Sex};

fn person(name: &str, age: u32, sex: Sex) -> Person {
    Person { age: Some((age, age)), sex: Some(sex), ..Person::named(name) }
}

fn keys(linker: &mut Linker<u32>, person: &Person) -> Vec<u32> {
    linker.matches(person).into_iter().map(|(key, _)| key).collect()
}

#[test]
fn reports_are_ranked_by_probability_and_ruled_out_by_age_or_sex() {
    let mut reports = Linker::default();
    reports.insert(1, person("William Okafor", 48, Sex::Male));
    reports.insert(2, person("William Okafor", 40, Sex::Male));
    reports.insert(3, person("William Okafor", 8, Sex::Male));
    reports.insert(4, person("Billie Okafor", 40, Sex::Female));
    reports.insert(5, person("Peter Okafor", 40, Sex::Male));
    let seen = person("Bill Okafor", 40, Sex::Male);
    assert_eq!(keys(&mut reports, &seen), [2, 1]);

    reports.remove(&2);
    reports.insert(1, person("Amos Banda", 48, Sex::Male));
    assert!(keys(&mut reports, &seen).is_empty());
}

fn probability(reports: &mut Linker<u32>, person: &Person) -> f32 {
    reports.matches(person).first().map_or(0.0, |(_, linkage)| linkage.probability)
}

#[test]
fn hard_pairs_are_linked_both_ways_and_relatives_are_not() {
    let same = [
        ("Catherine Mwangi", "Kathryn Mwangy"),
        ("Margaret Okafor", "Peggy Okafor"),
        ("Haji Abdul Rahman", "Abdulrahman"),
        ("Ana Carvalho Duarte", "Ana Carvalho"),
        ("Katherine Walsh", "K. Walsh"),
        ("Muhammad Qasim", "محمد قاسم"),
        ("Rahima Khatun", "রহিমা খাতুন"),
        ("Deepak Sharma", "दीपक शर्मा"),
        ("Murugan Selvam", "முருகன் செல்வம்"),
        ("Lakshmi Reddy", "లక్ష్మి రెడ్డి"),
        ("Gurpreet Singh", "ਗੁਰਪ੍ਰੀਤ ਸਿੰਘ"),
        ("Lee Min-jun", "이민준"),
        ("Robert Miller", "ロバート・ミラー"),
        ("Yevgeny Shcherbakov", "Щербаков, Евгений"),
        ("Фатима Халил", "فاطمة خليل"),
    ];
    let different = [
        ("Karim Szczepanski", "Fatima Szczepanski"),
        ("Leela W/o Ram Prasad", "Ram Prasad"),
        ("Unknown man 12", "Unknown man 13"),
        ("Karim Khalil", "فاطمة خليل"),
    ];
    let mut wrong = Vec::new();
    for (pairs, expected) in [(&same[..], true), (&different[..], false)] {
        for (sought, seen) in pairs.iter().flat_map(|&(one, other)| [(one, other), (other, one)]) {
            let mut reports = Linker::default();
            reports.insert(1, Person::named(sought));
            if keys(&mut reports, &Person::named(seen)).is_empty() == expected {
                wrong.push((sought, seen));
            }
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_name_says_less_where_its_parts_are_common_and_other_clues_make_up_for_that() {
    let mut reports = Linker::default();
    for number in 0..1000 {
        reports.insert(number, Person::named(&format!("{} {number}", ["Maria", "Santos"][number as usize % 2])));
    }
    let rare = Person::named("Ingrid Solberg");
    let common =
        Person { place: "Riverside".into(), relatives: vec!["Jose Cruz".into()], ..Person::named("Maria Santos") };
    reports.insert(1000, rare.clone());
    reports.insert(1001, common.clone());
    let with_place = Person { relatives: Vec::new(), ..common.clone() };
    let rising = [&Person::named("Maria Santos"), &with_place, &common, &rare].map(|it| probability(&mut reports, it));
    assert!(rising.is_sorted() && rising[0] < 0.1 && rising[2] > 0.5, "{rising:?}");
}

#[test]
fn a_person_is_found_by_any_of_their_names_and_a_slot_that_is_used_again_has_none_of_its_old_ones() {
    let mut reports = Linker::default();
    reports.insert(1, Person { names: vec!["Grace Banda".into(), "Chisomo Phiri".into()], ..Person::default() });
    assert_eq!(keys(&mut reports, &Person::named("Chisomo Piri")), [1]);
    reports.remove(&1);
    reports.insert(2, Person::named("Amos Tembo"));
    assert!(keys(&mut reports, &Person::named("Chisomo Piri")).is_empty());
    reports.insert(3, Person::named("Chisomo Phiri"));
    assert_eq!(keys(&mut reports, &Person::named("Chisomo Piri")), [3]);
}

#[test]
fn a_like_name_is_linked_however_common_it_is_unless_the_ages_are_over_twelve_years_apart() {
    let pairs = [
        ("William Okafor", "Bill Okafor"),
        ("Ana Ruiz", "Anna Ruiz"),
        ("Muhammad Khan", "Mohammed Khan"),
        ("Ivan Petrov", "Иван Петров"),
    ];
    for (reported, seen) in pairs {
        let mut reports = Linker::default();
        (1..2000).for_each(|namesake| reports.insert(namesake, person(reported, 40, Sex::Male)));
        reports.insert(0, person(reported, 40, Sex::Female));
        for (age, expected) in [(None, &[0][..]), (Some(28), &[0]), (Some(52), &[0]), (Some(53), &[])] {
            let seen = Person { age: age.map(|age| (age, age)), ..person(seen, 0, Sex::Female) };
            assert_eq!(keys(&mut reports, &seen), expected, "{reported} at {age:?}");
        }
    }
}

#[test]
fn two_words_that_change_when_joined_raise_an_alert() {
    let called = |name: &str| floodline_names::Person { names: vec![name.into()], ..Default::default() };
    let mut linker = floodline_names::Linker::default();
    linker.insert(0, called("Abdul Rahman"));
    assert!(!linker.matches(&called("Abdurrahman")).is_empty(), "no alert");
}

#[test]
fn a_name_with_a_changed_article_is_found_both_ways_among_many_who_have_its_words() {
    use floodline_names::{Mention, NameIndex};

    let pairs = [["Abdul Rahman", "Abdurrahman"], ["Abdel Salam", "Abdessalam"], ["Nur al Din", "Nuraddin"]];
    for [sought, logged] in pairs.into_iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
        let disk = floodline_disk::MemoryDisk::new(1 << 30);
        let (mut index, mut linker) = (NameIndex::open(&disk), Linker::default());
        let strangers = sought.split(' ').flat_map(|word| vec![format!("{word} Okafor"); 1500]);
        for (name, seq) in [logged.to_owned()].into_iter().chain(strangers).zip(1..) {
            let record = floodline_record::RecordId { seq, ..Default::default() };
            index.add(Mention { record, field: "name".into(), name });
        }
        assert!(index.search(&disk, sought, 20).iter().any(|(it, how)| it.name == logged && how.is_likely), "{sought}");
        linker.insert(0, Person::named(sought));
        assert_eq!(keys(&mut linker, &Person::named(logged)), [0], "{sought}");
    }
}
