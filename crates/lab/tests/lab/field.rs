//! Plain `floodline` processes in network namespaces.

#[test]
fn a_sighting_crosses_between_namespaces_and_outsiders_get_nothing() {
    let output = crate::lab_command().arg("field").output().unwrap();
    let [story, complaints] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{story}\n{complaints}");
}
