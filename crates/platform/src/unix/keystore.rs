//! The computer's TPM, through `systemd-creds`. Its other kind of key is a file on the same disk, and is never used.

use std::fs::File;
use std::io::{self, Write};
use std::process::{Command, Stdio};

pub fn exists() -> bool {
    // systemd takes the variable for the name of a TPM that is not the kernel's, such as a software one.
    std::env::var_os("SYSTEMD_TPM2_DEVICE").is_some()
        || File::options().read(true).write(true).open("/dev/tpmrm0").is_ok()
}

/// PCR 7 has the state of Secure Boot, which stays the same through updates of the system.
pub fn seal(secret: &[u8]) -> io::Result<Vec<u8>> {
    run(&["encrypt", "--with-key=tpm2", "--tpm2-pcrs=7"], secret)
}

pub fn unseal(sealed: &[u8]) -> io::Result<Vec<u8>> {
    run(&["decrypt", "--newline=no"], sealed)
}

fn run(arguments: &[&str], input: &[u8]) -> io::Result<Vec<u8>> {
    let mut command = Command::new("systemd-creds");
    command.args(arguments).args(["--name=floodline", "-", "-"]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // The input fits in the pipe.
    let written = child.stdin.take().map_or(Ok(()), |mut pipe| pipe.write_all(input));
    let output = child.wait_with_output()?;
    if !output.status.success() {
        return Err(io::Error::other(format!("systemd-creds: {}", String::from_utf8_lossy(&output.stderr).trim())));
    }
    written.map(|()| output.stdout)
}
