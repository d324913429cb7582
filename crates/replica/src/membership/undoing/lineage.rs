//! Which of a field's values replaced which, and so which would stand if some had never been written.

use std::collections::{BTreeMap, BTreeSet};

use floodline_record::{UpdateId, Value};

struct Node {
    value: Value,
    /// The update that first wrote the value, if this one only put it back, and otherwise its own.
    first: UpdateId,
    /// A value that is put back takes its first writing's place, and so has the same parents.
    parents: Vec<UpdateId>,
}

/// Every value that one field has had.
#[derive(Default)]
pub(super) struct Lineage(BTreeMap<UpdateId, Node>);

impl Lineage {
    /// Adds a value after all those that it `replaced`. `first` is given if it is one that was put back.
    pub fn add(&mut self, value: Value, first: Option<UpdateId>, replaced: Vec<UpdateId>) {
        let parents = first.and_then(|first| self.0.get(&first)).map_or(replaced, |first| first.parents.clone());
        self.0.insert(value.by, Node { first: first.unwrap_or(value.by), value, parents });
    }

    pub fn first_writer(&self, by: UpdateId) -> UpdateId {
        self.0.get(&by).map_or(by, |node| node.first)
    }

    /// The values that those ones replaced, and so on back through each value that `passes`.
    fn ancestors(&self, of: impl Iterator<Item = UpdateId>, passes: impl Fn(&Value) -> bool) -> Vec<&Value> {
        let parents = |by: UpdateId| self.0.get(&by).into_iter().flat_map(|node| &node.parents);
        let (mut next, mut found) = (Vec::from_iter(of.flat_map(parents)), BTreeMap::new());
        while let Some(by) = next.pop() {
            if let Some(Node { value, .. }) = self.0.get(by)
                && found.insert(by, value).is_none()
                && passes(value)
            {
                next.extend(parents(*by));
            }
        }
        found.into_values().collect()
    }

    /// The values that should come back in place of the void ones among those `standing`. One stays replaced if it
    /// leads to a value that stands or comes back, or to any that an honest device wrote.
    pub fn to_bring_back(
        &self,
        standing: &[Value],
        is_void: impl Fn(&Value) -> bool,
        is_honest: impl Fn(UpdateId) -> bool,
    ) -> Vec<&Value> {
        let (void, sound): (Vec<_>, Vec<_>) = standing.iter().partition(|value| is_void(value));
        let mut earlier = self.ancestors(void.iter().map(|value| value.by), &is_void);
        earlier.retain(|value| !is_void(value));

        let honest = self.0.values().filter(|node| is_honest(node.first) && !is_void(&node.value));
        let in_force = honest.map(|node| &node.value).chain(sound.iter().chain(&earlier).copied());
        let replaced = self.ancestors(in_force.map(|value| value.by), |_| true);
        let mut settled: BTreeSet<_> = replaced.iter().chain(&sound).map(|value| self.first_writer(value.by)).collect();
        earlier.retain(|value| settled.insert(self.first_writer(value.by)));
        earlier
    }
}
