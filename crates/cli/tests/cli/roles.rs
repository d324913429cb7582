//! What each role of staff may do, by every route.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use serde_json::json;

use crate::scopes::{allowed, token};
use crate::site::Site;
use crate::strangers::browse;

pub const PASSWORD: &str = "high ground";

/// These lists are written apart from the program's table. A route that is in none of them is for caseworkers.
const PUBLIC: &str = "GET /, POST /, GET /sign-in, POST /sign-in, POST /sign-out, GET /pair, POST /pair, GET /visit, POST /visit, GET /get, \
    GET /get/{name}, POST /unlock";
const VOLUNTEER: &str = "GET /news, GET /more, POST /ask-a-shelter, GET /report, POST /report, GET /sighting, \
    POST /sighting, GET /records/{entry}, POST /records/{entry}/fetch, POST /records/{entry}/check-out, GET /rosters, \
    GET /rosters/{roster}, POST /rosters/{roster}, GET /supplies, POST /supplies, POST /supplies/{supply}, GET /sent, \
    GET /status, POST /status/new-session, GET /password, POST /password, GET /waiting/{watch}/print";
/// Any route that has one of these in it, and any route of the API that the scope `write` lacks.
const ADMINISTRATOR: &str =
    "/staff, erase, erasure, /person, /devices, /invite, /drive, /position, /carry-on, /accept-marks";

/// The paths that a router's source gives by a constant's name.
const CONSTANTS: &str = "frame::TRAY /tray, visitors::ADDRESS /visit, downloads::ADDRESS /get, unread::ADDRESS /unread, \
    devices::ADDRESS /devices, invite::ADDRESS /invite, drive::ADDRESS /drive, ADDRESS /erasures, \
    PUBLIC_SEARCH /public/search";

/// Every method and path that is routed by the sources under `path`.
fn routed_in(path: &Path, prefix: &str) -> BTreeSet<String> {
    if path.is_dir() {
        // The web's site and a locked device have routers of their own, which no staff reach.
        let files = path.read_dir().unwrap().map(|file| file.unwrap().path());
        let is_apart = |file: &std::path::PathBuf| file.ends_with("outside") || file.ends_with("locked.rs");
        return files.filter(|file| !is_apart(file)).flat_map(|file| routed_in(&file, prefix)).collect();
    }
    let mut routes = BTreeSet::new();
    for line in std::fs::read_to_string(path).unwrap().lines() {
        let Some((path, handlers)) = line.trim().strip_prefix(".route(").and_then(|it| it.split_once(", ")) else {
            continue;
        };
        let constant = || CONSTANTS.split(", ").find_map(|it| it.strip_prefix(path)?.strip_prefix(' '));
        let path = path.strip_prefix('"').map(|it| it.trim_end_matches('"')).or_else(constant).expect(path);
        for method in ["get", "post", "patch", "put", "delete"] {
            if format!(".{handlers}").contains(&format!(".{method}(")) {
                routes.insert(format!("{} {prefix}{path}", method.to_uppercase()));
            }
        }
    }
    routes
}

pub fn every_route() -> BTreeSet<String> {
    let sources = [
        ("desk/src", ""),
        ("node/src/http/routes.rs", "/v1"),
        ("node/src/http/roll.rs", "/v1/roll"),
        ("node/src/http/freight.rs", "/v1/freight"),
    ];
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let routes = sources.into_iter().flat_map(|(source, prefix)| routed_in(&crates.join(source), prefix));
    routes.chain(["GET /metrics".into()]).collect()
}

fn is_for_tokens_only(route: &str) -> bool {
    [" /v1/", " /metrics", " /public/"].iter().any(|start| route.contains(start))
}

pub fn may(role: &str, route: &str) -> bool {
    let is_in = |list: &str| list.split(", ").any(|it| it == route);
    match role {
        "public" => is_in(PUBLIC),
        "volunteer" => {
            is_in(PUBLIC) || is_in(VOLUNTEER) || ["metrics", "search"].iter().any(|it| allowed(it).contains(route))
        }
        "caseworker" if is_for_tokens_only(route) => allowed("write").contains(route),
        "caseworker" => !ADMINISTRATOR.split(", ").any(|part| route.contains(part)),
        _ => true,
    }
}

/// A browser at the laptop.
pub struct Staff {
    api: SocketAddr,
    /// The value of the header `Cookie`, and any further headers.
    headers: String,
}

impl Staff {
    /// A program with this token, or with none the public.
    pub fn with_token(site: &Site, token: Option<&str>) -> Self {
        let headers = token.map(|token| format!("\r\nAuthorization: Bearer {token}")).unwrap_or_default();
        Self { api: site.addresses("desk").api.unwrap(), headers }
    }

    pub fn ask(&self, route: &str, form: &str) -> String {
        browse(self.api, route, &self.headers, form)
    }

    #[track_caller]
    pub fn page(&self, path: &str) -> String {
        let reply = self.ask(&format!("GET {path}"), "");
        assert!(reply.starts_with("HTTP/1.1 200"), "{path}: {reply}");
        reply
    }

    /// Sends a form with the sender's own password, and returns the address that it leads to.
    #[track_caller]
    pub fn send(&self, path: &str, form: &str) -> String {
        let reply = self.ask(&format!("POST {path}"), &format!("{form}&own_password=high+ground"));
        reply.lines().find_map(|line| line.strip_prefix("location: ")).unwrap_or_else(|| panic!("{reply}")).into()
    }

    fn is_admitted_to(&self, route: &str) -> bool {
        let reply = self.ask(&route.replace(['{', '}'], ""), "");
        // The sign-in form gives a wrong password the same status as the guard would.
        reply.contains("do not go together")
            || !["HTTP/1.1 401", "HTTP/1.1 403", "location: /sign-in?next="]
                .iter()
                .any(|refusal| reply.contains(refusal))
    }
}

impl Site {
    pub fn sign_in(&self, device: &str, name: &str) -> Staff {
        let api = self.addresses(device).api.unwrap();
        let reply = browse(api, "POST /sign-in", "", &format!("name={name}&password=high+ground"));
        let cookie = reply.lines().find(|line| line.starts_with("set-cookie: floodline-staff")).expect(&reply);
        Staff { api, headers: cookie["set-cookie: ".len()..].split(';').next().unwrap().into() }
    }

    /// A shelter called `desk`, with an account that is named after each role.
    pub fn staffed(others: &[&str]) -> Self {
        let mut site = Site::with(&[&["desk,shelter,North"], others].concat());
        site.run("", "delegate desk");
        site.serve("desk");
        for role in ["admin", "caseworker", "volunteer"] {
            site.with_password("desk", &format!("staff {role} --role {role}"), PASSWORD).unwrap();
        }
        site
    }
}

#[test]
fn every_route_admits_exactly_the_roles_that_it_should_by_cookie_and_by_token() {
    let (site, routes) = (Site::staffed(&[]), every_route());
    let api = site.addresses("desk").api.unwrap();
    // The walk signs each browser out, and uses up the ration of wrong passwords.
    let browsers = ["volunteer", "caseworker", "admin"].map(|role| (role, site.sign_in("desk", role)));
    let mut routes = Vec::from_iter(routes);
    routes.sort_by_key(|route| route == "POST /sign-out");
    assert!(routes.len() > 130, "{}", routes.len());
    for route in &routes {
        let (method, path) = route.split_once(' ').unwrap();
        assert!(floodline_node::permission_for(method, path).is_some(), "the table lacks {route}");
        assert_eq!(Staff { api, headers: String::new() }.is_admitted_to(route), may("public", route), "{route}");
    }
    for (role, browser) in browsers {
        let program = Staff { api, headers: format!("\r\nAuthorization: Bearer {}", token(&site, "desk", role)) };
        for route in &routes {
            assert_eq!(program.is_admitted_to(route), may(role, route), "a token of {role}: {route}");
            assert_eq!(
                browser.is_admitted_to(route),
                may(role, route) && !is_for_tokens_only(route),
                "{role}: {route}"
            );
        }
    }
}

#[test]
fn no_page_tells_a_volunteer_where_a_protected_person_is() {
    let site = Site::staffed(&[]);
    let [volunteer, caseworker] = ["volunteer", "caseworker"].map(|name| site.sign_in("desk", name));
    let create = |kind: &str, fields| {
        let written: serde_json::Value =
            site.api("desk").post("/v1/records", &json!({ "kind": kind, "fields": fields })).unwrap();
        written["record"].as_str().unwrap().to_owned()
    };
    let marked = create(
        "sighting",
        json!({ "name": "Zenobia Quill", "status": "alive", "place": "SECRET loft", "withheld": true }),
    );
    let misspelt = create("sighting", json!({ "name": "Zenobia Quil", "status": "alive", "place": "SECRET barn" }));
    let linked = create(
        "sighting",
        json!({ "name": "Mrs Wren", "status": "alive", "place": "SECRET farm", format!("same/{marked}"): true }),
    );
    let beside = create(
        "sighting",
        json!({ "name": "Omar Haddad", "status": "alive", "place": "SECRET tent, with Zenobia Quill" }),
    );
    let other = create(
        "sighting",
        json!({ "name": "Ana Ruiz", "status": "alive", "place": "Mill", "text": "SECRET: shares a room with Zenobia" }),
    );
    let roster = create(
        "roster",
        json!({ "place": "Gym", "guest/1": { "name": "Zenobia Quill", "bed": "SECRET" }, "guest/2": { "name": "Bo Lind" } }),
    );
    let checked_in = caseworker.send(&format!("/rosters/{roster}"), "name=Zenobia+Quill&answer=yes&key=1");

    let mut paths = Vec::from_iter(["/sent", "/rosters", "/status", "/more", &checked_in].map(String::from));
    paths.extend(["Zenobia+Quill", "Wren", "Omar+Haddad", "Ana+Ruiz"].map(|name| format!("/?q={name}")));
    for entry in [&marked, &misspelt, &linked, &beside, &other, &roster, &format!("{roster}.1"), &format!("{marked}.1")]
    {
        paths.extend(["/records/", "/sighting?about=", "/?link="].map(|path| format!("{path}{entry}")));
    }
    for path in &paths {
        let page = volunteer.page(path);
        assert!(!page.contains("SECRET") && (path.contains("Zenobia") || !page.contains("Zenobia")), "{path}: {page}");
    }
    assert!(
        caseworker.page("/?q=Zenobia+Quill").contains("SECRET loft") && caseworker.page(&checked_in).contains("SECRET")
    );
    assert!(
        volunteer.page("/?q=Ana+Ruiz").contains("Mill")
            && volunteer.page(&format!("/records/{other}")).contains("Mill")
    );

    // Nor does any answer differ by where she is.
    let results = |place: &str| {
        let page = volunteer.page(&format!("/?q=Zenobia+Quill&place={place}"));
        page.split_once("id=\"results\"").unwrap().1.split_once("next-steps").unwrap().0.to_owned()
    };
    assert!(results("Gym").contains("Fetch a caseworker") && !results("Gym").contains("No match"));
    assert_eq!(results("Gym"), results("Moon"));
    let guest = |id| volunteer.page(&format!("/records/{roster}.{id}")).split_once("<main").unwrap().1.to_owned();
    assert_eq!(guest(1), guest(9));
    let list = volunteer.page(&format!("/rosters/{roster}"));
    assert!(
        list.contains("Bo Lind") && list.contains("1 guest") && !volunteer.page("/rosters").contains("3 guests"),
        "{list}"
    );
    assert!(volunteer.ask(&format!("POST /rosters/{roster}"), "name=Bo+Lind&key=2").starts_with("HTTP/1.1 409"));
    volunteer.send(&format!("/rosters/{roster}"), "name=Zenobia+Quill&key=3");

    let logged = volunteer.send("/sighting", "name=Ife+Okafor&status=alive&place=Jetty&key=4");
    assert!(["Logged a sighting", "Jetty"].iter().all(|words| volunteer.page(&logged).contains(words)));
}

#[test]
fn a_role_changes_at_once_and_the_last_administrator_stays() {
    let site = Site::staffed(&[]);
    let [admin, volunteer] = ["admin", "volunteer"].map(|name| site.sign_in("desk", name));
    for (path, form) in [("/staff/role", "name=admin&role=caseworker"), ("/staff/remove", "name=admin")] {
        let reply = admin.ask(&format!("POST {path}"), &format!("{form}&own_password=high+ground"));
        assert!(reply.contains("only administrator"), "{reply}");
    }
    for form in ["name=volunteer&role=read", "name=volunteer&role=", "name=nobody&role=admin"] {
        assert!(admin.ask("POST /staff/role", &format!("{form}&own_password=high+ground")).starts_with("HTTP/1.1 422"));
    }
    admin.send("/staff/role", "name=volunteer&role=caseworker");
    assert!(volunteer.is_admitted_to("GET /waiting") && !volunteer.is_admitted_to("GET /staff"));

    // A new password leaves the role as it is, whoever sets it.
    admin.send("/staff", "name=volunteer&password=high+ground&existing=yes");
    site.with_password("desk", "staff volunteer", PASSWORD).unwrap();
    site.sign_in("desk", "volunteer").send("/password", "password=high+ground&name=admin&role=admin");
    let volunteer = site.sign_in("desk", "volunteer");
    assert!(
        volunteer.is_admitted_to("GET /waiting")
            && !volunteer.is_admitted_to("GET /staff")
            && admin.is_admitted_to("GET /staff")
    );

    site.with_password("desk", "staff noor", PASSWORD).unwrap();
    let noor = site.sign_in("desk", "noor");
    assert!(noor.is_admitted_to("GET /sighting") && !noor.is_admitted_to("GET /waiting"));
}

#[test]
fn a_volunteers_password_does_not_unlock_the_folder() {
    let mut site = Site::staffed(&[]);
    let admin = site.sign_in("desk", "admin");
    admin.send("/staff/protect", "");
    ["caseworker", "volunteer"].iter().for_each(|name| drop(site.sign_in("desk", name)));
    admin.send("/staff", "name=demoted&password=high+ground&role=caseworker");
    admin.send("/staff/role", "name=demoted&role=volunteer");
    site.signal("desk", "TERM");
    for (name, unlocks) in [("admin", true), ("caseworker", true), ("volunteer", false), ("demoted", false)] {
        let outcome = site.with_password("desk", &format!("verify --unlock-as {name}"), PASSWORD);
        assert_eq!(outcome.is_ok(), unlocks, "{name}: {outcome:?}");
    }
}

#[test]
fn a_familys_slip_has_only_what_they_said_and_does_not_show_that_somebody_is_protected() {
    let site = Site::staffed(&[]);
    let [volunteer, caseworker] = ["volunteer", "caseworker"].map(|name| site.sign_in("desk", name));
    let slip_on = |page: String| page.split('"').find(|it| it.ends_with("/print")).expect(&page).to_owned();
    caseworker.send("/waiting", "key=1&name=Bo+Lind&age=9");
    let unreported = slip_on(caseworker.page("/waiting"));
    assert!(["Bo Lind", "9 years", "Only this desk"].iter().all(|words| caseworker.page(&unreported).contains(words)));

    let report = volunteer.send("/report", "key=2&name=Zenobia+Quill&age=34&place=SECRET&contact=SECRET");
    let path = slip_on(volunteer.page(&report));
    let slip = |staff: &Staff| {
        let page = staff.page(&path);
        let (head, rest) = page.split_once("<article").unwrap().1.split_once("Printed").unwrap();
        head.to_owned() + rest.split_once("Reference").unwrap().1
    };
    let before = slip(&volunteer);
    assert!(before.contains("Zenobia Quill") && before.contains("North") && !before.contains("SECRET"), "{before}");
    caseworker.send("/sighting", "key=3&name=Zenobia+Quill&age=34&status=alive&place=SECRET&withheld=yes");
    assert_eq!(slip(&caseworker), before);
    for path in [&path, &unreported, "/waiting/nothing/print"] {
        assert!(volunteer.ask(&format!("GET {path}"), "").starts_with("HTTP/1.1 404"), "{path}");
    }
}

#[test]
fn a_volunteer_is_not_shown_somebody_whose_imported_note_nobody_has_read() {
    let site = Site::staffed(&[]);
    let volunteer = site.sign_in("desk", "volunteer");
    let sheet = "place,name,age,notes\nRefuge,Fatima Noor,30,her husband is dangerous\nRefuge,Bo Lind,40,\n";
    std::fs::write(site.path("guests.csv"), sheet).unwrap();
    site.run("desk", "import rosters guests.csv");
    let found = volunteer.page("/?q=Fatima+Noor");
    assert!(found.contains("Fetch a caseworker") && !found.contains("Refuge"), "{found}");
    let roster = volunteer.page("/rosters").split('"').find(|it| it.starts_with("/rosters/")).unwrap().to_owned();
    assert!(volunteer.page(&roster).contains("Bo Lind") && !volunteer.page(&roster).contains("Fatima"));

    let waiting: serde_json::Value = serde_json::from_str(&site.page("desk", "/unread/imports")).unwrap();
    site.run("desk", &format!("clear {}", waiting[0]["import"]));
    assert!(volunteer.page("/?q=Fatima+Noor").contains("Refuge"));
}
