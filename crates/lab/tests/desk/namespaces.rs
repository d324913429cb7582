//! Networks of a test's own, for the desk's and the command line's tests.

use std::process::Command;

/// Runs the calling test again in network and mount namespaces of its own, after `script` has set them up. Returns true
/// in there, and false outside once that run has passed.
pub fn in_own_network(script: &str) -> bool {
    const INSIDE: &str = "FLOODLINE_TEST_IN_OWN_NETWORK";
    if std::env::var_os(INSIDE).is_some() {
        return true;
    }
    let shell = |script: &str| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--net", "--mount", "sh", "-ec", &format!("ip link set lo up\n{script}")]);
        unshare.env("PATH", std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin").env(INSIDE, "1");
        unshare
    };
    let test = std::thread::current().name().unwrap().to_owned();
    let trial = shell(script).output();
    let is_set_up = trial.as_ref().is_ok_and(|trial| trial.status.success());
    assert!(is_set_up, "this test needs network namespaces, `unshare` and iproute2: {trial:?}");
    let mut run = shell(&format!("{script}\nexec \"$0\" --exact {test}"));
    let output = run.arg(std::env::current_exe().unwrap()).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
    false
}
