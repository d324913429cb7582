//! What each token may do.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::Value;

use crate::site::Site;

/// Each scope, with the routes that it adds to those of some other scopes. It is written apart from the program's table.
const ALLOWED: [(&str, &[&str], &[&str]); 5] = [
    ("metrics", &[], &["GET /metrics", "GET /v1/status", "GET /v1/overview"]),
    ("search", &[], &["POST /public/search"]),
    ("export", &[], &["GET /exchange/{subject}", "GET /exchange/exported"]),
    (
        "read",
        &["metrics", "search", "export"],
        &[
            "GET /v1/records",
            "GET /v1/records/{id}",
            "POST /v1/records/{id}/fetch",
            "POST /v1/changes",
            "POST /v1/search",
            "POST /v1/links",
            "GET /v1/marks",
            "POST /cautions",
            "GET /v1/updates/{id}/stage",
            "GET /v1/stranded",
            "GET /v1/held-back",
        ],
    ),
    (
        "write",
        &["read"],
        &["GET /v1/key", "POST /v1/records", "PATCH /v1/records/{id}", "POST /v1/records/{id}/release"],
    ),
];

pub fn allowed(scope: &str) -> BTreeSet<String> {
    let (_, included, own) = ALLOWED.iter().find(|row| row.0 == scope).unwrap();
    included.iter().flat_map(|scope| allowed(scope)).chain(own.iter().map(|&route| route.into())).collect()
}

/// The described routes, and those that the routers' sources name.
fn every_path(description: &Value) -> BTreeSet<String> {
    let sources = [
        ("/v1/roll", include_str!("../../../node/src/http/roll.rs")),
        ("/v1/freight", include_str!("../../../node/src/http/freight.rs")),
        ("", include_str!("../../../desk/src/pages/mod.rs")),
        ("", include_str!("../../../desk/src/pages/overview/mod.rs")),
        ("", include_str!("../../../desk/src/pages/fleet/mod.rs")),
    ];
    let named = sources.into_iter().flat_map(|(prefix, source)| {
        source.split(".route(\"").skip(1).map(move |rest| prefix.to_owned() + rest.split('"').next().unwrap())
    });
    let others = ["/metrics", "/public/search", "/tray", "/unread", "/visit", "/get"].map(String::from);
    description["paths"].as_object().unwrap().keys().cloned().chain(named).chain(others).collect()
}

/// Its parameters and its body are not valid, so a request that is admitted changes nothing.
fn status_of(to: SocketAddr, route: &str, token: &str) -> u16 {
    let (mut stream, route) = (TcpStream::connect(to).unwrap(), route.replace(['{', '}'], ""));
    let head = format!("Host: {to}\r\nAuthorization: Bearer {token}\r\nContent-Length: 0\r\nConnection: close");
    stream.write_all(format!("{route} HTTP/1.1\r\n{head}\r\n\r\n").as_bytes()).unwrap();
    let line = BufReader::new(stream).lines().next().unwrap().unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

pub fn token(site: &Site, device: &str, scope: &str) -> String {
    site.run(device, &format!("token create for-{scope} --scope {scope}")).trim().into()
}

#[test]
fn every_route_admits_exactly_the_scopes_that_it_should() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.run("", "delegate desk");
    site.serve("desk");
    let (api, description) = (site.addresses("desk").api.unwrap(), site.json("", "openapi"));
    let paths = every_path(&description);
    let routes = paths.iter().flat_map(|path| ["GET", "POST", "PATCH"].map(|method| format!("{method} {path}")));
    let routes = BTreeSet::from_iter(routes);
    assert!(routes.len() > 300);
    let admitted = |token: &str| {
        BTreeSet::from_iter(routes.iter().filter(|route| ![401, 403].contains(&status_of(api, route, token))).cloned())
    };
    for (scope, ..) in ALLOWED {
        assert_eq!(admitted(&token(&site, "desk", scope)), allowed(scope), "{scope}");
        for (path, methods) in description["paths"].as_object().unwrap() {
            for (method, operation) in methods.as_object().unwrap() {
                let is_described = operation["x-token-scopes"].as_array().unwrap().contains(&scope.into());
                assert_eq!(is_described, allowed(scope).contains(&format!("{} {path}", method.to_uppercase())));
            }
        }
    }
    assert_eq!(admitted("fl_admin_for-read_0"), BTreeSet::new());
    for everything in [token(&site, "desk", "admin"), site.folder("desk").token().unwrap()] {
        assert_eq!(Vec::from_iter(routes.difference(&admitted(&everything))), Vec::<&String>::new());
    }
}

#[test]
fn a_token_keeps_its_own_scope_through_a_restart_until_it_is_revoked() {
    let mut site = Site::with(&["desk,shelter,North"]);
    let metrics = token(&site, "desk", "metrics");
    site.serve("desk");
    let death = |token: &str| format!("sighting 'Ana Ruiz' --status dead --token {token}");
    site.refuses("desk", &death(&metrics), "scope `write`");
    site.refuses("desk", &death(&metrics.replace("fl_metrics", "fl_write")), "Authorization");
    site.run("desk", &death(&token(&site, "desk", "write")));
    site.shows("desk", &format!("search 'Ana Ruiz' --token {}", token(&site, "desk", "read")), &["Ana Ruiz"]);

    site.signal("desk", "KILL");
    site.serve("desk");
    site.run("desk", &format!("status --token {metrics}"));
    site.refuses("desk", "token create for-metrics --scope admin", "already");
    site.refuses("desk", "token create ../token --scope admin", "a-z");
    site.refuses("desk", "token create other --scope all", "metrics, search");
    site.shows("desk", "token list", &["for-metrics", "for-write"]);
    site.run("desk", "token revoke for-metrics");
    site.refuses("desk", &format!("status --token {metrics}"), "Authorization");
    site.refuses("desk", "token revoke for-metrics", "no token called");
}

#[test]
fn a_token_that_may_not_read_records_is_not_given_the_names_that_were_searched_for() {
    use floodline_disk::{Disk, Table};

    let mut site = Site::with(&["hill,handheld,Hill"]);
    site.serve("hill");
    site.signal("hill", "TERM");
    // The row that a search leaves once no shelter has answered it for two weeks.
    let ledger = [&[0, 0, 0, 0, 0, 1, 1, 12][..], b"Olga Petrova", &[0]].concat();
    let mut store = site.folder("hill").store().unwrap();
    store.put(Table::State, b"fetch ledger", &ledger);
    store.commit().unwrap();
    drop(store);
    site.serve("hill");
    let names_her = ["metrics", "read"].map(|scope| {
        site.json("hill", &format!("status --token {}", token(&site, "hill", scope))).to_string().contains("Olga")
    });
    assert_eq!(names_her, [false, true]);
}
