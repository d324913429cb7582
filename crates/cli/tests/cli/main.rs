//! The `floodline` program, run as a person would run it.

mod access_log;
mod accounts;
mod alarms;
mod backups;
mod bad_input;
mod description;
mod districts;
mod drives;
mod edits;
mod ending;
mod enrolment;
mod following;
mod full_drives;
mod headquarters;
mod keys;
mod links;
mod locked_release;
mod locks;
mod mixed_folders;
#[path = "../../../lab/tests/desk/namespaces.rs"]
mod namespaces;
mod outlets;
mod paired_browsers;
mod photos;
#[path = "../../../lab/tests/desk/ports.rs"]
mod ports;
mod records;
mod roles;
mod roll_out;
mod rulings;
mod running;
mod same_answers;
mod scopes;
mod searching;
mod secrets;
mod shared_drives;
mod site;
mod store;
mod stranded;
mod strangers;
mod thin_links;
mod upgrades;
mod web;
