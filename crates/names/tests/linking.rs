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
