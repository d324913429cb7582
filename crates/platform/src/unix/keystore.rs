//! The computer's TPM, through `systemd-creds`. Its other kind of key is a file on the same disk, and is never used.

use std::fs::File;
use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use crate::keystore::{PATIENCE, timed_out};

/// How a credential begins, in base 64, if only that file's key seals it: for the system, and for a user.
const WITHOUT_THE_TPM: [&[u8]; 2] = [b"Whxqht+dQJax1aZeCGLx", b"VbntHThZTUOoMZ0uuzMq"];

pub fn exists() -> bool {
    // systemd takes the variable for the name of a TPM that is not the kernel's, such as a software one.
    std::env::var_os("SYSTEMD_TPM2_DEVICE").is_some()
        || File::options().read(true).write(true).open("/dev/tpmrm0").is_ok()
}

/// PCR 7 has the state of Secure Boot, which stays the same through updates of the system.
pub fn seal(secret: &[u8]) -> io::Result<Vec<u8>> {
    let sealed = in_either_scope(&["encrypt", "--tpm2-pcrs=7"], ["--with-key=host+tpm2", "--with-key=tpm2"], secret)?;
    // The service that seals for a user picks the key itself, and does without a TPM that it cannot use.
    match WITHOUT_THE_TPM.iter().any(|start| sealed.starts_with(start)) {
        true => Err(io::Error::other("systemd-creds did not use the TPM")),
        false => Ok(sealed),
    }
}

pub fn unseal(sealed: &[u8]) -> io::Result<Vec<u8>> {
    in_either_scope(&["decrypt"], ["--newline=no"; 2], sealed)
}

/// From systemd 256 on, only root may use a system credential, and any other user needs `--user`. Earlier versions refuse
/// that option. `options` has one more argument for each scope.
fn in_either_scope(arguments: &[&str], [for_user, for_system]: [&str; 2], input: &[u8]) -> io::Result<Vec<u8>> {
    let deadline = Instant::now() + PATIENCE;
    let attempt = |scope: &[&str]| {
        run(
            Command::new("systemd-creds").args(arguments).args(scope).args(["--name=floodline", "-", "-"]),
            input,
            deadline,
        )
    };
    if rustix::process::geteuid().is_root() {
        return attempt(&[for_system]);
    }
    match attempt(&["--user", for_user]) {
        Err(first) if first.kind() != io::ErrorKind::TimedOut => attempt(&[for_system]).map_err(|second| {
            io::Error::new(second.kind(), format!("for this user, {first}; for the system, {second}"))
        }),
        outcome => outcome,
    }
}

/// The input and the output each fit in a pipe.
fn run(command: &mut Command, input: &[u8], deadline: Instant) -> io::Result<Vec<u8>> {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let written = child.stdin.take().map_or(Ok(()), |mut pipe| pipe.write_all(input));
    while child.try_wait()?.is_none() {
        if Instant::now() >= deadline {
            child.kill().and_then(|()| child.wait())?;
            return Err(timed_out());
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    let output = child.wait_with_output()?;
    if !output.status.success() {
        return Err(io::Error::other(format!("systemd-creds: {}", String::from_utf8_lossy(&output.stderr).trim())));
    }
    // A program that succeeds without reading its input may or may not have exited before the write.
    written.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })?;
    Ok(output.stdout)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_never_answers_is_ended() {
        let failure = run(Command::new("sleep").arg("9999"), b"", Instant::now()).unwrap_err();
        assert_eq!(failure.kind(), io::ErrorKind::TimedOut);
    }
}
