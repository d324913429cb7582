//! The OpenAPI description agrees with what a running device accepts and answers.

use std::collections::BTreeSet;

use floodline_client::{Call, Client};
use serde_json::{Value, json};

use crate::site::{Site, radio, until};

const DOCUMENT: &str = "urn:floodline:openapi";

/// Makes any property that a schema does not list an error.
fn close_objects(value: &mut Value) {
    match value {
        Value::Object(schema) => {
            if schema.get("type").is_some_and(|it| it == "object") && schema.contains_key("properties") {
                schema.insert("additionalProperties".into(), json!(false));
            }
            schema.values_mut().for_each(close_objects);
        }
        Value::Array(items) => items.iter_mut().for_each(close_objects),
        _ => {}
    }
}

struct Api {
    client: Client,
    description: Value,
    /// The operations that have given a successful reply.
    answered: BTreeSet<(String, String)>,
}

impl Api {
    fn of(site: &Site, device: &str) -> Self {
        let url = format!("http://{}", site.addresses(device).api.unwrap());
        let client = Client::new(&url, &site.folder(device).token().unwrap());
        let mut description = serde_json::from_str(&site.run("", "openapi")).unwrap();
        close_objects(&mut description);
        Self { client, description, answered: BTreeSet::new() }
    }

    /// Checks a value against one of an operation's bodies, such as `responses/200`.
    fn validate(&self, method: &str, route: &str, body: &str, value: &Value) -> Result<(), String> {
        let route = route.replace('/', "~1").replace('{', "%7B").replace('}', "%7D");
        let location =
            format!("{DOCUMENT}#/paths/{route}/{}/{body}/content/application~1json/schema", method.to_lowercase());
        let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
        compiler.add_resource(DOCUMENT, self.description.clone()).unwrap();
        let schema = compiler.compile(&location, &mut schemas).unwrap();
        schemas.validate(value, schema).map_err(|error| format!("{error:#}"))
    }

    /// Returns the reply, having checked it against the description. `id` fills the route's parameter or its query.
    fn send(&mut self, method: &'static str, route: &str, id: &str, request: Option<&Value>) -> Value {
        let path = if route.contains('{') {
            route.replace("{id}", id).replace("{number}", id)
        } else {
            format!("{route}{id}")
        };
        let body = request.map(Value::to_string).unwrap_or_default().into_bytes();
        let reply: Value = serde_json::from_slice(&self.client.call(Call { method, path, body }).unwrap()).unwrap();
        let is_success = reply.get("error").is_none();
        if let Err(error) =
            self.validate(method, route, if is_success { "responses/200" } else { "responses/default" }, &reply)
        {
            panic!("{method} {route} answered {reply}: {error}");
        }
        self.answered.extend(is_success.then(|| (method.to_lowercase(), route.to_owned())));
        reply
    }
}

#[test]
fn real_replies_have_exactly_the_described_form() {
    let mut site = Site::with(&["desk,shelter,North", "one,handheld,North", "two,handheld,North", "gone,truck,"]);
    site.run("", "delegate desk");
    site.tune(&["desk", "one", "two"], radio());
    ["desk", "one", "two"].into_iter().for_each(|device| site.serve(device));
    let mut api = Api::of(&site, "desk");
    let mut create =
        |request: Value| api.send("POST", "/v1/records", "", Some(&request))["record"].as_str().unwrap().to_owned();
    let ana =
        create(json!({"kind": "person", "fields": {"name": "Ana Ruiz", "withheld": true, "notes": "x".repeat(3000)}}));
    let hall = create(
        json!({"kind": "roster", "fields": {"guest/1": {"name": "Ana Ruiz"}, "guest/2": {"name": "Bo"}, "beds": 9}}),
    );
    create(json!({"kind": "sighting", "about": ana, "fields": {"name": "Ana Ruiz"}}));
    api.send("PATCH", "/v1/records/{id}", &hall, Some(&json!({"unset": ["guest/2"], "add": {"beds": -1}})));
    api.send("PATCH", "/v1/records/{id}", "2-1-9", Some(&json!({"set": {"status": "alive"}})));
    for (record, availability) in
        [(&*ana, "whole"), (&hall, "whole"), ("2-1-9", "partial"), ("3-1-9", "unavailable_here")]
    {
        assert_eq!(api.send("GET", "/v1/records/{id}", record, None)["availability"], availability);
        api.send("POST", "/v1/records/{id}/fetch", record, None);
    }
    api.send("GET", "/v1/records", "?kind=person&limit=1", None);
    api.send("POST", "/v1/search", "", Some(&json!({"name": "Ana Ruiz", "limit": 9})));
    api.send("POST", "/v1/changes", "", Some(&json!({})));
    api.send("POST", "/v1/links", "", Some(&json!([ana, format!("{hall}.1")])));
    api.send("POST", "/v1/invitations", "", Some(&json!({"seconds": 60})));
    until("it is custodied", || api.send("GET", "/v1/updates/{id}/stage", &ana, None)["stage"] != "saved");
    api.send(
        "POST",
        "/v1/positions",
        "",
        Some(&json!({"camp": "North", "position": {"latitude": -1.5, "longitude": 30}})),
    );
    for route in ["/v1/key", "/v1/overview", "/v1/marks", "/v1/stranded", "/v1/held-back", "/v1/status"] {
        api.send("GET", route, "", None);
    }
    api.send("POST", "/v1/records/{id}/release", &ana, None);
    api.send("POST", "/v1/devices/{number}/lost", "4", None);
    api.send("POST", "/v1/devices/{number}/revoke", "4", None);
    api.send("POST", "/v1/marks/accept", "", None);
    let order = json!({"entries": [ana, format!("{hall}.1")], "staff": "Noor"});
    let id_of = |erasure: Value| erasure["id"].as_str().unwrap().to_owned();
    let undone = id_of(api.send("POST", "/v1/erasures", "", Some(&order)));
    api.send("POST", "/v1/erasures/{id}/undo", &undone, Some(&json!({})));
    let erasure = id_of(api.send("POST", "/v1/erasures", "", Some(&order)));
    api.send("GET", "/v1/erasures", "", None);
    site.run("desk", &format!("erasures confirm {erasure} --with-fleet-key --yes"));
    assert_eq!(api.send("POST", "/v1/erasures/{id}/confirm", &erasure, Some(&json!({})))["state"], "final");
    assert_eq!(api.send("GET", "/v1/records/{id}", &ana, None)["availability"], "erased");
    api.send("GET", "/v1/records/{id}", &hall, None);
    api.send("POST", "/v1/changes", "", Some(&json!({})));
    assert_eq!(api.send("POST", "/v1/carry-on", "", None)["error"], "invalid", "nothing has been lost");
    Api::of(&site, "one").send("GET", "/v1/status", "", None);

    let paths = api.description["paths"].as_object().unwrap().iter();
    let operations =
        paths.flat_map(|(route, it)| it.as_object().unwrap().keys().map(|method| (method.clone(), route.clone())));
    let untried: Vec<_> = operations.filter(|operation| !api.answered.contains(operation)).collect();
    assert_eq!(untried, [("post".to_owned(), "/v1/carry-on".to_owned())]);
}

#[test]
fn a_request_at_a_described_limit_is_accepted_and_one_beyond_it_is_refused() {
    let mut site = Site::with(&["desk,shelter,North"]);
    site.run("", "delegate desk");
    site.serve("desk");
    let (mut api, record) = (Api::of(&site, "desk"), site.write("desk", "sighting 'Ana Ruiz'"));
    let create = |fields: Value| json!({"kind": "person", "fields": fields});
    let named = |name: String| create(json!({name: 1}));
    let many = |count: usize| create((0..count).map(|n| (n.to_string(), json!(n))).collect());
    let search = |name: String, skip: u64| json!({"name": name, "limit": 1, "skip": skip});
    let add = |amount: i64| json!({"add": {"beds": amount}});
    let limits = [
        ("POST", "/v1/records", many(1), many(0)),
        ("POST", "/v1/records", many(512), many(513)),
        ("POST", "/v1/records", named("x".repeat(96)), named("x".repeat(97))),
        ("POST", "/v1/records", named("a b".into()), named("a\nb".into())),
        ("PATCH", "/v1/records/{id}", json!({"unset": ["status"]}), json!({"unset": []})),
        ("PATCH", "/v1/records/{id}", add(1_000_000_000_000), add(1_000_000_000_001)),
        ("POST", "/v1/search", search("x".repeat(1024), 0), search("x".repeat(1025), 0)),
        ("POST", "/v1/search", search("x".into(), u32::MAX.into()), search("x".into(), 1 << 32)),
        ("POST", "/v1/links", json!(vec![&record; 500]), json!(vec![&record; 501])),
        ("POST", "/v1/links", json!(["4294967295-f-4294967295"]), json!(["4294967296-f-1"])),
        ("POST", "/v1/links", json!(["0-0-1.guest"]), json!(["0-0-0.guest"])),
        ("POST", "/v1/invitations", json!({"seconds": 1}), json!({"seconds": 0})),
        ("POST", "/v1/invitations", json!({"seconds": 3600}), json!({"seconds": 3601})),
    ];
    for (method, route, at, beyond) in limits {
        for (request, is_valid) in [(at, true), (beyond, false)] {
            let reply = api.send(method, route, if method == "PATCH" { &record } else { "" }, Some(&request));
            let described = api.validate(method, route, "requestBody", &request);
            assert_eq!(
                (reply.get("error").is_none(), described.is_ok()),
                (is_valid, is_valid),
                "{request}: {reply} {described:?}"
            );
        }
    }
}

/// Generators make a class of each named object, and cannot tell the variants of a union apart otherwise.
#[test]
fn every_schema_has_a_form_that_client_generators_read() {
    let text = Site::with(&["desk,shelter,North"]).run("", "openapi");
    assert!(!text.contains("allOf") && !text.contains("int32"));
    let description: Value = serde_json::from_str(&text).unwrap();
    let reading = &description["components"]["schemas"]["Answer_Reading"];
    assert_eq!(reading["discriminator"]["propertyName"], "availability");
    assert!(reading["oneOf"].as_array().unwrap().iter().all(|variant| variant["$ref"].is_string()));
}
