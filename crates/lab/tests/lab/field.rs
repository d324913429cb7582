//! Plain `floodline` processes in network namespaces.

use std::io::Write;

use floodline_lab::field::NO_NAMESPACES;

#[test]
fn a_sighting_crosses_between_namespaces_and_outsiders_get_nothing() {
    let output = crate::lab_command().arg("field").output().unwrap();
    if output.status.code() == Some(NO_NAMESPACES.into()) {
        // Straight to the terminal, because the test runner hides what a passing test prints.
        return std::io::stderr().write_all(&output.stderr).unwrap();
    }
    let [story, complaints] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{story}\n{complaints}");
}
