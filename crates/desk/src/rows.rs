//! What the desk keeps on this device alone.

use floodline_node::DeskRows;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::problem::Outcome;

/// The desk's rows, as JSON under keys such as `staff/NAME`.
pub struct Rows<'a, 'b>(pub &'a mut DeskRows<'b>);

impl Rows<'_, '_> {
    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        serde_json::from_slice(&self.0.get(key.as_bytes())?).ok()
    }

    /// Each row under a prefix, with the rest of its key.
    pub fn all<T: DeserializeOwned>(&self, prefix: &str) -> Vec<(String, T)> {
        let mut rows = Vec::new();
        self.0.scan(prefix.as_bytes(), |key, value| {
            let key = String::from_utf8_lossy(&key[prefix.len()..]).into_owned();
            rows.extend(serde_json::from_slice(value).ok().map(|value| (key, value)));
            true
        });
        rows
    }

    /// The rest of each key under a prefix.
    pub fn keys(&self, prefix: &str) -> Vec<String> {
        let mut keys = Vec::new();
        self.0.scan(prefix.as_bytes(), |key, _| {
            keys.push(String::from_utf8_lossy(&key[prefix.len()..]).into_owned());
            true
        });
        keys
    }

    pub fn put(&mut self, key: &str, value: &impl Serialize) -> Outcome<()> {
        Ok(self.0.put(key.as_bytes(), &serde_json::to_vec(value).expect("the desk's rows are plain data"))?)
    }

    pub fn delete(&mut self, key: &str) {
        self.0.delete(key.as_bytes());
    }
}
