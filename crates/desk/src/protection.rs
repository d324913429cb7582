//! Keeping the passwords that unlock the device's data folder in step with those of its staff.

use axum::http::StatusCode;
use floodline_api::Protection;
use floodline_node::{FolderKey, Vault};

use crate::problem::{Outcome, Problem};
use crate::state::Desk;

pub fn is_unprotected(desk: &Desk) -> bool {
    desk.host.folder.keyring().protection() == Some(Protection::Unprotected)
}

async fn change<T: Send + 'static>(
    desk: &Desk,
    change: impl FnOnce(&mut Vault, FolderKey) -> T + Send + 'static,
) -> Outcome<T> {
    let keyring = desk.host.folder.keyring().clone();
    let changed = tokio::task::spawn_blocking(move || keyring.change(change)).await.expect("a change does not panic");
    changed.map_err(|error| Problem::new(StatusCode::SERVICE_UNAVAILABLE, say!("protection.not_saved", reason = error)))
}

/// Somebody has set their password. It unlocks the device if `protects`, or if others' passwords already do.
pub async fn set_password(desk: &Desk, name: &str, password: &str, protects: bool) -> Outcome<()> {
    let (name, password) = (name.to_owned(), password.to_owned());
    let set = change(desk, move |vault, key| {
        if protects || vault.has_passwords() {
            vault.set_password(key, &name, &password);
        }
    });
    set.await
}

/// The device keeps no password, so one that is older than the protection can be added only when it is next typed.
pub async fn note_sign_in(desk: &Desk, name: &str, password: &str) {
    let (name, password) = (name.to_owned(), password.to_owned());
    let noted = change(desk, move |vault, key| {
        if vault.has_passwords() && !vault.has_password_of(key, &name) {
            vault.set_password(key, &name, &password);
        }
    });
    // Staff must be able to sign in on a disk that fails.
    let _ = noted.await;
}

pub async fn remove_password(desk: &Desk, name: &str) -> Outcome<()> {
    let name = name.to_owned();
    match change(desk, move |vault, key| vault.remove_password(key, &name)).await? {
        true => Ok(()),
        false => Err(Problem::invalid(say!("protection.last"))),
    }
}
