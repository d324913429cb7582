//! The strongly connected components of a graph, worked out only as far as they are asked for.

/// Gabow's path-based algorithm. The components are numbered as they are finished, so a node reaches none with a
/// greater number than its own.
pub struct Components {
    numbers: Vec<Option<usize>>,
    finished: usize,
    /// For each node that has been visited: its position among the unfinished nodes at that time.
    depths: Vec<Option<usize>>,
}

impl Components {
    pub fn new(nodes: usize) -> Self {
        Self { numbers: vec![None; nodes], finished: 0, depths: vec![None; nodes] }
    }

    /// Nothing if no root that has been explored reaches this node.
    pub fn of(&self, node: usize) -> Option<usize> {
        self.numbers[node]
    }

    /// Numbers every node that the root reaches. A node's edges lead to those of its `candidates` that `has_edge` accepts.
    pub fn explore<I: Iterator<Item = usize>>(
        &mut self,
        root: usize,
        candidates: impl Fn(usize) -> I,
        has_edge: impl Fn(usize, usize) -> bool,
    ) {
        let (mut path, mut unfinished, mut boundaries) = (Vec::new(), Vec::new(), Vec::new());
        let mut entering = self.depths[root].is_none().then_some(root);
        loop {
            if let Some(node) = entering.take() {
                self.depths[node] = Some(unfinished.len());
                boundaries.push(unfinished.len());
                unfinished.push(node);
                path.push((node, candidates(node)));
            }
            let Some((node, untried)) = path.last_mut() else { return };
            match untried.find(|&next| self.numbers[next].is_none() && has_edge(*node, next)) {
                Some(next) => match self.depths[next] {
                    Some(depth) => while boundaries.pop_if(|boundary| *boundary > depth).is_some() {},
                    None => entering = Some(next),
                },
                None => {
                    if let Some(depth) = boundaries.pop_if(|boundary| Some(*boundary) == self.depths[*node]) {
                        unfinished.drain(depth..).for_each(|member| self.numbers[member] = Some(self.finished));
                        self.finished += 1;
                    }
                    path.pop();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_of_one_circle_share_a_component() {
        let edges = [(0, 1), (1, 2), (2, 3), (3, 1), (3, 4), (4, 5), (5, 4)];
        let mut components = Components::new(7);
        let mut explore = |root| {
            components.explore(root, |_| 0..7, |from, to| edges.contains(&(from, to)));
            Vec::from_iter((0..7).map(|node| components.of(node)))
        };
        assert_eq!(explore(5), [None, None, None, None, Some(0), Some(0), None]);
        explore(0);
        assert_eq!(explore(6), [2, 1, 1, 1, 0, 0, 3].map(Some));
    }
}
