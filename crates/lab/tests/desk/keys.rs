//! A form that is sent again is written once.

use floodline_api::KeyPrefix;

use crate::laptop::Laptop;

#[test]
fn a_forms_write_has_a_key_that_begins_with_the_forms_prefix() {
    let laptop = Laptop::start();
    let count = || KeyPrefix::count_in(&laptop.client().fresh_key().unwrap()).unwrap();
    laptop.report(&[("name", "Ana Ruiz")]);
    let (form, typed) = (laptop.page("/report"), [("name", "Bo Chen")]);
    assert!(form.source.contains(&format!("name=\"key\" value=\"{}", KeyPrefix::new(count()).key_prefix)));
    assert_eq!(form.send("/report", &typed), form.send("/report", &typed));

    // The device's count moves past that of any key that it is given, which shows that the prefix reached it.
    form.send("/report", &[("name", "Ife Okoro"), ("key", &KeyPrefix::new(5000).key("form"))]);
    assert!(count() > 5000);
}
