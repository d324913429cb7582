//! What a caller may be allowed to do, and the one table of what each token's scope and each staff role allows.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Every route needs exactly one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Permission {
    /// See how the device and the camps are doing. This shows nothing from any record.
    Monitor,
    /// Search by name, and be told only what the kiosk would tell.
    SearchAsThePublic,
    /// Take the exports, which leave out whoever "do not disclose" covers.
    Export,
    /// Read every record, with no screening, and send for its missing text.
    Read,
    /// Make, edit and release records.
    Write,
    /// Open the pages that the public can, such as the kiosk and the sign-in form.
    Browse,
    /// Use the pages for searching and logging. Without `Casework`, they leave out whoever "do not disclose" covers.
    Assist,
    /// See everybody on the pages, judge matches, edit, print and import.
    Casework,
    /// Everything else, such as rulings, erasures, drives and staff accounts.
    Administer,
}

/// What a token is for, or the role of a staff account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessScope {
    Metrics,
    Search,
    Export,
    Read,
    Write,
    Volunteer,
    Caseworker,
    Admin,
}

impl AccessScope {
    pub const ALL: [Self; 8] = [
        Self::Metrics,
        Self::Search,
        Self::Export,
        Self::Read,
        Self::Write,
        Self::Volunteer,
        Self::Caseworker,
        Self::Admin,
    ];
    /// The scopes that a staff account can have.
    pub const ROLES: [Self; 3] = [Self::Volunteer, Self::Caseworker, Self::Admin];

    fn row(self) -> (&'static str, &'static [Permission]) {
        use Permission::*;
        match self {
            Self::Metrics => ("metrics", &[Monitor]),
            Self::Search => ("search", &[SearchAsThePublic]),
            Self::Export => ("export", &[Export]),
            Self::Read => ("read", &[Monitor, SearchAsThePublic, Export, Read]),
            Self::Write => ("write", &[Monitor, SearchAsThePublic, Export, Read, Write]),
            Self::Volunteer => ("volunteer", &[Monitor, SearchAsThePublic, Browse, Assist]),
            Self::Caseworker => {
                ("caseworker", &[Monitor, SearchAsThePublic, Export, Read, Write, Browse, Assist, Casework])
            }
            Self::Admin => {
                ("admin", &[Monitor, SearchAsThePublic, Export, Read, Write, Browse, Assist, Casework, Administer])
            }
        }
    }

    pub fn allows(self, permission: Permission) -> bool {
        self.row().1.contains(&permission)
    }

    pub fn name(self) -> &'static str {
        self.row().0
    }
}

impl Permission {
    /// The scopes that have it, the narrowest first.
    pub fn scopes(self) -> impl Iterator<Item = AccessScope> {
        AccessScope::ALL.into_iter().filter(move |scope| scope.allows(self))
    }
}

impl fmt::Display for AccessScope {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl FromStr for AccessScope {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let scope = Self::ALL.into_iter().find(|scope| scope.name() == name);
        scope.ok_or_else(|| format!("a scope is one of {}", Self::ALL.map(Self::name).join(", ")))
    }
}
