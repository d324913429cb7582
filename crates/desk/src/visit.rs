//! One request to the desk: who made it, and their cookies.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::Request;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use floodline_api::{AccessScope, KeyPrefix, Permission};
use floodline_fleet::Role;
use floodline_node::Actor;
use percent_encoding::percent_decode_str;

use crate::address::escaped;
use crate::browsers::Channel;
use crate::device::Device;
use crate::ids::fingerprint;
use crate::problem::Problem;
use crate::staff::Member;
use crate::state::{Admission, Desk};

/// The cookie that holds the session of a browser's staff.
pub const SEEN: &str = "seen";
/// The cookie that the script sets when "Lock" is pressed. It outranks a sign-in, which a device that is down cannot end.
pub const LOCKED: &str = "locked";
/// The cookie that holds a paired browser's secret.
pub const PAIRED: &str = "paired";

tokio::task_local! {
    /// What the retry keys of the forms on this page begin with.
    pub static KEY_PREFIX: Option<KeyPrefix>;
}

/// One request, and who made it.
#[derive(Clone)]
pub struct Visit {
    pub desk: Arc<Desk>,
    pub device: Device,
    /// Missing for the public.
    pub staff: Option<Member>,
    pub token: Option<String>,
    pub address: IpAddr,
    pub channel: Channel,
    /// From a browser on the device itself.
    pub is_local: bool,
    /// The browser knows this device by a name that no web site can have.
    pub has_own_name: bool,
    pub uri: Uri,
}

pub type Visitor = Extension<Visit>;

impl Visit {
    /// Browsers send a host's cookies to all of its ports, so each device's have names of their own.
    pub fn cookie_name(&self, purpose: &str) -> String {
        let identity = format!("{:?}", self.desk.handle.claims().link_key);
        // With this prefix, no page that came by plain HTTP can set one.
        let prefix = if self.channel == Channel::Plain { "" } else { "__Host-" };
        format!("{prefix}floodline-{purpose}-{}", &fingerprint([&*identity])[..8])
    }

    /// The same host serves the kiosk by plain HTTP, and a paired browser must send no cookie there.
    fn cookie_scope(&self) -> &'static str {
        if self.channel == Channel::Plain { "Path=/" } else { "Path=/; Secure" }
    }

    /// Whether nobody else on the network can read this request, and it is from a browser on which staff may sign in.
    pub fn may_sign_in(&self) -> bool {
        match self.channel {
            Channel::Plain => self.address.is_loopback(),
            Channel::Unpaired => false,
            Channel::Paired(_) => true,
        }
    }

    pub fn cookie(&self, headers: &HeaderMap, purpose: &str) -> Option<String> {
        let name = self.cookie_name(purpose);
        let all = headers
            .get_all(header::COOKIE)
            .iter()
            .filter_map(|line| line.to_str().ok())
            .flat_map(|line| line.split(';'));
        let value = all.filter_map(|cookie| cookie.trim().split_once('=')).find(|cookie| cookie.0 == name)?.1;
        Some(percent_decode_str(value).decode_utf8_lossy().into_owned()).filter(|value| !value.is_empty())
    }

    /// A sign-in lasts until the browser is closed. What staff have seen must outlast that, since a restore closes it.
    pub fn set_cookie(&self, response: &mut Response, purpose: &str, value: &str) {
        let (name, age) =
            (self.cookie_name(purpose), if [SEEN, PAIRED].contains(&purpose) { "; Max-Age=31536000" } else { "" });
        let cookie = format!("{name}={}; {}; HttpOnly; SameSite=Lax{age}", escaped(value), self.cookie_scope());
        response.headers_mut().append(header::SET_COOKIE, cookie.parse().expect("it has been escaped"));
    }

    /// It is deleted and not emptied, because a script cannot overwrite a cookie that `set_cookie` has set.
    pub fn unlock(&self, response: &mut Response) {
        let cookie = format!("{}=; {}; Max-Age=0", self.cookie_name(LOCKED), self.cookie_scope());
        response.headers_mut().append(header::SET_COOKIE, cookie.parse().expect("a cookie's name is plain text"));
    }

    /// Empty for the public.
    pub fn staff_name(&self) -> &str {
        self.staff.as_ref().map_or("", |staff| &staff.name)
    }

    /// For the access log.
    pub fn actor(&self) -> Actor {
        self.desk.handle.actor(self.staff_name(), self.address)
    }

    pub fn may(&self, permission: Permission) -> bool {
        self.staff.as_ref().is_some_and(|staff| staff.role.allows(permission))
    }

    /// Zero for the public. Each role may see all that a role of a lower rank may.
    pub fn rank(&self) -> usize {
        let is_theirs = |role: &AccessScope| self.staff.as_ref().is_some_and(|staff| staff.role == *role);
        AccessScope::ROLES.iter().position(is_theirs).map_or(0, |at| at + 1)
    }

    /// Whether a link to this route is worth showing. `path` is as the router has it.
    pub fn may_open(&self, path: &str) -> bool {
        floodline_node::permission_for("GET", path).is_some_and(|needed| self.may(needed))
    }

    /// Whether pages may show the people whom "do not disclose" covers.
    pub fn sees_everybody(&self) -> bool {
        self.may(Permission::Casework)
    }

    pub fn is_at_a_shelter(&self) -> bool {
        self.desk.handle.claims().role == Role::Shelter
    }

    pub fn is_demonstration(&self) -> bool {
        self.desk.admission == Admission::Demonstration && self.is_local
    }
}

pub async fn shelters_only(Extension(visit): Visitor, request: Request, next: Next) -> Response {
    match visit.is_at_a_shelter() {
        true => next.run(request).await,
        false => Problem::new(StatusCode::NOT_FOUND, say!("problem.not_a_shelter")).into_response(),
    }
}
