//! An AVL tree of amounts, with the sum of any prefix in logarithmic time.

use std::cmp::Ordering;

#[derive(Debug)]
pub(crate) struct SumTree<K>(Option<Box<Node<K>>>);

#[derive(Debug)]
struct Node<K> {
    key: K,
    amount: u128,
    /// Of this node and its descendants.
    sum: u128,
    height: u8,
    /// The lower keys, and the higher ones.
    children: [SumTree<K>; 2],
}

impl<K> Default for SumTree<K> {
    fn default() -> Self {
        Self(None)
    }
}

impl<K: Ord> Node<K> {
    fn update_totals(&mut self) {
        let [lower, higher] = &self.children;
        self.sum = lower.get_sum() + self.amount + higher.get_sum();
        self.height = 1 + lower.get_height().max(higher.get_height());
    }

    /// Exchanges the node with its child on `side`.
    fn rotate(self: &mut Box<Self>, side: usize) {
        let child = self.children[side].0.take();
        let mut child = child.expect("the taller side has a node");
        self.children[side] = std::mem::take(&mut child.children[1 - side]);
        self.update_totals();
        let parent = std::mem::replace(self, child);
        self.children[1 - side] = SumTree(Some(parent));
        self.update_totals();
    }

    /// Restores the totals and the balance after a change of one child.
    fn rebalance(self: &mut Box<Self>) {
        let heights = self.children.each_ref().map(SumTree::get_height);
        let side = usize::from(heights[1] > heights[0]);
        match &mut self.children[side].0 {
            Some(child) if heights[side] > heights[1 - side] + 1 => {
                if child.children[1 - side].get_height() > child.children[side].get_height() {
                    child.rotate(1 - side);
                }
                self.rotate(side);
            }
            _ => self.update_totals(),
        }
    }
}

impl<K: Ord> SumTree<K> {
    fn get_sum(&self) -> u128 {
        self.0.as_ref().map_or(0, |node| node.sum)
    }

    fn get_height(&self) -> u8 {
        self.0.as_ref().map_or(0, |node| node.height)
    }

    /// Returns the sum of the amounts whose keys are less than `key`.
    pub(crate) fn sum_below(&self, key: &K) -> u128 {
        let (mut tree, mut sum) = (self, 0);
        while let Some(node) = &tree.0 {
            let is_below = node.key < *key;
            tree = &node.children[usize::from(is_below)];
            if is_below {
                sum += node.sum - tree.get_sum();
            }
        }
        sum
    }

    /// Adds `key`, which must be absent.
    pub(crate) fn insert(&mut self, key: K, amount: u128) {
        let Some(node) = &mut self.0 else {
            self.0 = Some(Box::new(Node {
                key,
                amount,
                sum: amount,
                height: 1,
                children: Default::default(),
            }));
            return;
        };
        let ordering = key.cmp(&node.key);
        assert!(ordering.is_ne(), "a key has one amount");
        node.children[usize::from(ordering.is_gt())].insert(key, amount);
        node.rebalance();
    }

    /// Removes `key`, which must be present.
    pub(crate) fn remove(&mut self, key: &K) {
        let node = self.0.as_mut().expect("a removed key is present");
        match key.cmp(&node.key) {
            Ordering::Equal => match node.children[1].pop_first() {
                Some(successor) => (node.key, node.amount) = successor,
                None => return *self = std::mem::take(&mut node.children[0]),
            },
            ordering => node.children[usize::from(ordering.is_gt())].remove(key),
        }
        node.rebalance();
    }

    fn pop_first(&mut self) -> Option<(K, u128)> {
        let node = self.0.as_mut()?;
        if let Some(first) = node.children[0].pop_first() {
            node.rebalance();
            return Some(first);
        }
        let higher = std::mem::take(&mut node.children[1]);
        let first = std::mem::replace(self, higher).0?;
        Some((first.key, first.amount))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::SumTree;

    fn assert_balanced(tree: &SumTree<u32>) {
        let Some(node) = &tree.0 else { return };
        let [lower, higher] = node.children.each_ref().map(SumTree::get_height);
        assert!(lower.abs_diff(higher) <= 1 && node.height == 1 + lower.max(higher));
        node.children.iter().for_each(assert_balanced);
    }

    #[test]
    fn tree_stays_balanced_and_has_the_sums_of_a_map() {
        let (mut tree, mut map) = (SumTree::default(), BTreeMap::new());
        let mut random = StdRng::seed_from_u64(1);
        for step in 0..20_000 {
            let key = match step / 300 % 8 {
                0 => step % 300,
                4 => 300 - step % 300,
                _ => random.random_range(0..300),
            };
            if map.remove(&key).is_some() {
                tree.remove(&key);
            } else {
                tree.insert(
                    key,
                    *map.entry(key).or_insert(random.random::<u64>().into()),
                );
            }
            assert_balanced(&tree);
            let bound = random.random_range(0..302);
            let expected: u128 = map.range(..bound).map(|(_, amount)| amount).sum();
            assert_eq!(tree.sum_below(&bound), expected, "step {step}");
        }
    }
}
