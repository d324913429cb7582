//! The OpenAPI description. `utoipa` derives most of it from the routes and types. This file adds what every operation
//! shares, and rewrites the forms that are inexact or that client generators cannot read.

use floodline_record::{MAX_AMOUNT, MAX_FIELD_NAME_BYTES, MAX_FIELDS};
use serde_json::{Map, Value, json};
use utoipa::OpenApi;

use super::permissions::permission_for;
use super::routes::Description;

const SCHEMAS: &str = "#/components/schemas/";

pub fn openapi() -> Value {
    let mut description = serde_json::to_value(Description::openapi()).expect("a description is JSON");
    description["components"]["securitySchemes"] = json!({"token": {"type": "http", "scheme": "bearer"}});
    for (route, path) in description["paths"].as_object_mut().into_iter().flatten() {
        for (method, operation) in path.as_object_mut().into_iter().flatten() {
            add_shared_parts(operation);
            let needed = permission_for(&method.to_uppercase(), route).expect("a described route is in the table");
            operation["x-token-scopes"] = json!(Vec::from_iter(needed.scopes()));
        }
    }
    state_limits_of_writes(&mut description);
    widen_unsigned_integers(&mut description);
    if let Some(schemas) = description["components"]["schemas"].as_object_mut() {
        flatten_compositions(schemas);
    }
    description
}

fn add_shared_parts(operation: &mut Value) {
    let session = json!({
        "name": "Floodline-Session", "in": "header", "required": false,
        "description": "The `session` of this client's latest reply. A device that is behind it says `catching_up`. \
                        Text that this device did not issue is refused as `invalid`.",
        "schema": {"type": "string"},
    });
    match operation["parameters"].as_array_mut() {
        Some(parameters) => parameters.push(session),
        None => operation["parameters"] = json!([session]),
    }
    operation["responses"]["default"] = json!({
        "description": "What went wrong, and what to do",
        "content": {"application/json": {"schema": {"$ref": format!("{SCHEMAS}Problem")}}},
    });
    operation.as_object_mut().map(|operation| operation.remove("tags"));
}

/// JSON Schema counts characters, so a name within `maxLength` may still have too many bytes.
fn state_limits_of_writes(description: &mut Value) {
    let name = json!({
        "type": "string", "minLength": 1, "maxLength": MAX_FIELD_NAME_BYTES,
        "pattern": r"^[^\u0000-\u001f\u007f-\u009f]*$",
        "description": format!("A field's name, of at most {MAX_FIELD_NAME_BYTES} bytes."),
    });
    let schemas = &mut description["components"]["schemas"];
    for (schema, property) in [("Create", "fields"), ("Edit", "set"), ("Edit", "add"), ("Edit", "keep")] {
        schemas[schema]["properties"][property]["propertyNames"] = name.clone();
    }
    let fields = &mut schemas["Create"]["properties"]["fields"];
    (fields["minProperties"], fields["maxProperties"]) = (json!(1), json!(MAX_FIELDS));
    schemas["Edit"]["properties"]["unset"]["items"] = name;

    // Replies have an `Edit` too, which may sum up any number of writes, so these bind only the request.
    let edit = &mut description["paths"]["/v1/records/{id}"]["patch"]["requestBody"]["content"]["application/json"];
    let (none, at_most) = (json!({"maxProperties": 0}), json!({"type": "object", "maxProperties": MAX_FIELDS}));
    let amounts = json!({"type": "object", "additionalProperties": {"type": "integer", "minimum": -MAX_AMOUNT, "maximum": MAX_AMOUNT}});
    edit["schema"]["properties"] =
        json!({"set": at_most, "unset": {"type": "array", "maxItems": MAX_FIELDS}, "add": amounts});
    edit["schema"]["not"] = json!({"properties": {"set": none, "unset": {"maxItems": 0}, "add": none, "keep": none}});
}

/// `utoipa` calls a `u32` an `int32` with a minimum, but half of its values do not fit in one.
fn widen_unsigned_integers(value: &mut Value) {
    match value {
        Value::Object(schema) => {
            if schema.get("format").is_some_and(|format| format == "int32") && schema.contains_key("minimum") {
                schema.insert("format".into(), json!("int64"));
                schema.entry("maximum").or_insert(json!(u32::MAX));
            }
            schema.values_mut().for_each(widen_unsigned_integers);
        }
        Value::Array(items) => items.iter_mut().for_each(widen_unsigned_integers),
        _ => {}
    }
}

/// Serde's `flatten` and `tag` come out as `allOf` and `oneOf` nested in each other, which generators do not follow.
/// Each such schema becomes one plain object, or a `oneOf` of plain objects that have names and a discriminator.
fn flatten_compositions(schemas: &mut Map<String, Value>) {
    let original = schemas.clone();
    let is_composed = |schema: &Value| schema.get("allOf").or(schema.get("oneOf")).is_some();
    for (name, schema) in original.iter().filter(|(_, schema)| is_composed(schema)) {
        let mut flat = match &variants(schema, &original)[..] {
            [only] => only.clone(),
            several => name_variants(name, several, schemas),
        };
        if let Some(description) = schema.get("description") {
            flat["description"] = description.clone();
        }
        schemas.insert(name.clone(), flat);
    }
}

/// The plain objects that a schema allows.
fn variants(schema: &Value, schemas: &Map<String, Value>) -> Vec<Value> {
    if let Some(name) = schema["$ref"].as_str().and_then(|reference| reference.strip_prefix(SCHEMAS)) {
        variants(&schemas[name], schemas)
    } else if let Some(choices) = schema["oneOf"].as_array() {
        choices.iter().flat_map(|choice| variants(choice, schemas)).collect()
    } else if let Some(parts) = schema["allOf"].as_array() {
        parts.iter().fold(vec![json!({})], |so_far, part| {
            let additions = variants(part, schemas);
            so_far.iter().flat_map(|object| additions.iter().map(move |addition| merge(object, addition))).collect()
        })
    } else {
        vec![schema.clone()]
    }
}

fn merge(one: &Value, other: &Value) -> Value {
    let properties = [one, other].into_iter().filter_map(|object| object["properties"].as_object()).flatten();
    let properties: Map<_, _> = properties.map(|(name, schema)| (name.clone(), schema.clone())).collect();
    let required: Vec<_> = [one, other].into_iter().filter_map(|it| it["required"].as_array()).flatten().collect();
    json!({"type": "object", "properties": properties, "required": required})
}

/// Adds each variant to `schemas`, as `NAME_TAG`, and returns the schema that chooses among them.
fn name_variants(name: &str, variants: &[Value], schemas: &mut Map<String, Value>) -> Value {
    let (mut tag_property, mut mapping) = ("", Map::new());
    for variant in variants {
        let mut properties = variant["properties"].as_object().into_iter().flatten();
        let tagged = properties.find_map(|(property, schema)| match schema["enum"].as_array()?.as_slice() {
            [Value::String(tag)] => Some((property, tag)),
            _ => None,
        });
        let (property, tag) = tagged.expect("the API's enums with data are internally tagged");
        tag_property = property;
        schemas.insert(format!("{name}_{tag}"), variant.clone());
        mapping.insert(tag.clone(), json!(format!("{SCHEMAS}{name}_{tag}")));
    }
    let choices: Vec<_> = mapping.values().map(|reference| json!({"$ref": reference})).collect();
    json!({"oneOf": choices, "discriminator": {"propertyName": tag_property, "mapping": mapping}})
}
