//! A bound on connections that idle ones cannot exhaust.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::Notify;

struct Entry {
    use_count: usize,
    /// The value of `Connections::clock` at the admission or at the end of the last use.
    last_used: u64,
    eviction: Arc<Notify>,
}

struct Connections<K> {
    /// No group is empty.
    groups: BTreeMap<K, BTreeMap<u64, Entry>>,
    connection_count: usize,
    clock: u64,
}

impl<K: Ord + Clone> Connections<K> {
    fn remove_entry(&mut self, group: &K, id: u64) -> Option<Entry> {
        let entries = self.groups.get_mut(group)?;
        let entry = entries.remove(&id)?;
        if entries.is_empty() {
            self.groups.remove(group);
        }
        self.connection_count -= 1;
        Some(entry)
    }

    /// Selects the connection that makes room for one of `group`.
    fn select_victim(&self, group: &K) -> Option<(K, u64)> {
        // Among equal groups the oldest one loses, whatever its key.
        let rank_group = |(key, entries): &(&K, &BTreeMap<u64, _>)| {
            let first_id = entries.keys().next().copied();
            (
                entries.len() + usize::from(*key == group),
                *key == group,
                Reverse(first_id),
            )
        };
        let (largest, entries) = self.groups.iter().max_by_key(rank_group)?;
        let (&id, entry) =
            (entries.iter()).min_by_key(|(_, entry)| (entry.use_count > 0, entry.last_used))?;
        (entry.use_count == 0 || largest != group).then(|| (largest.clone(), id))
    }
}

/// Admits up to a number of connections, each of which belongs to a group, such as a source address.
/// A further one evicts the longest idle connection of the largest group. A connection in use is
/// evicted only for a smaller group.
pub struct ConnectionBudget<K> {
    limit: usize,
    connections: Mutex<Connections<K>>,
}

/// A connection's share of a [`ConnectionBudget`], until it is dropped or evicted.
pub struct Admission<K: Ord + Clone> {
    budget: Arc<ConnectionBudget<K>>,
    group: K,
    id: u64,
}

/// Marks a connection as in use until it is dropped.
pub struct ConnectionUse<K: Ord + Clone>(Arc<Admission<K>>);

impl<K: Ord + Clone> ConnectionBudget<K> {
    /// Creates a budget of `limit` connections.
    pub fn new(limit: usize) -> Arc<Self> {
        let connections = Connections {
            groups: BTreeMap::new(),
            connection_count: 0,
            clock: 0,
        };
        Arc::new(Self {
            limit,
            connections: Mutex::new(connections),
        })
    }

    /// Returns the number of connections that the budget admits.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Returns the number of admitted connections.
    pub fn count_connections(&self) -> usize {
        self.connections.lock().connection_count
    }

    /// Admits a connection of `group`, whose owner must close it once `eviction` is notified.
    /// Returns `None` if the budget is full, `group` is the largest and all of it is in use.
    pub fn admit_connection(
        self: &Arc<Self>,
        group: K,
        eviction: Arc<Notify>,
    ) -> Option<Admission<K>> {
        let mut connections = self.connections.lock();
        if connections.connection_count >= self.limit {
            let (victim_group, id) = connections.select_victim(&group)?;
            connections
                .remove_entry(&victim_group, id)?
                .eviction
                .notify_one();
        }
        connections.clock += 1;
        connections.connection_count += 1;
        let id = connections.clock;
        let entry = Entry {
            use_count: 0,
            last_used: id,
            eviction,
        };
        (connections.groups.entry(group.clone()).or_default()).insert(id, entry);
        Some(Admission {
            budget: self.clone(),
            group,
            id,
        })
    }
}

impl<K: Ord + Clone> Admission<K> {
    fn update_use_count(&self, update: impl FnOnce(usize) -> usize) {
        let connections = &mut *self.budget.connections.lock();
        connections.clock += 1;
        let entries = connections.groups.get_mut(&self.group);
        if let Some(entry) = entries.and_then(|entries| entries.get_mut(&self.id)) {
            (entry.use_count, entry.last_used) = (update(entry.use_count), connections.clock);
        }
    }

    /// Marks the connection as in use.
    pub fn begin_use(self: &Arc<Self>) -> ConnectionUse<K> {
        self.update_use_count(|count| count + 1);
        ConnectionUse(self.clone())
    }
}

impl<K: Ord + Clone> Drop for Admission<K> {
    fn drop(&mut self) {
        self.budget
            .connections
            .lock()
            .remove_entry(&self.group, self.id);
    }
}

impl<K: Ord + Clone> Drop for ConnectionUse<K> {
    fn drop(&mut self) {
        self.0.update_use_count(|count| count - 1);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    struct Connection(Arc<Admission<char>>, Arc<Notify>);

    fn connect(budget: &Arc<ConnectionBudget<char>>, group: char) -> Option<Connection> {
        let eviction = Arc::<Notify>::default();
        let admission = budget.admit_connection(group, eviction.clone())?;
        Some(Connection(admission.into(), eviction))
    }

    fn list_evictions<const N: usize>(connections: &[Connection; N]) -> [bool; N] {
        connections.each_ref().map(|connection| {
            let notification = std::pin::pin!(connection.1.notified());
            (notification.poll(&mut Context::from_waker(Waker::noop()))).is_ready()
        })
    }

    #[test]
    fn longest_idle_connection_of_the_largest_group_is_evicted() {
        let budget = ConnectionBudget::new(4);
        let connections = ['a', 'b', 'b', 'b'].map(|group| connect(&budget, group).unwrap());
        drop(connections[1].0.begin_use());
        let _added = connect(&budget, 'b').unwrap();
        assert_eq!(list_evictions(&connections), [false, false, true, false]);
        assert_eq!(budget.count_connections(), 4);
        drop(connections);
        assert_eq!(budget.count_connections(), 1);
    }

    #[test]
    fn newest_connection_outlasts_older_groups_of_its_size() {
        let budget = ConnectionBudget::new(3);
        let connections = ['a', 'b', 'z', 'c', 'd'].map(|group| connect(&budget, group).unwrap());
        assert_eq!(
            list_evictions(&connections),
            [true, true, false, false, false]
        );
    }

    #[test]
    fn connection_in_use_is_evicted_only_for_a_smaller_group() {
        let budget = ConnectionBudget::new(2);
        let connections = ['a', 'a'].map(|group| connect(&budget, group).unwrap());
        let _uses = connections.each_ref().map(|it| it.0.begin_use());
        assert!(connect(&budget, 'a').is_none());
        let added = connect(&budget, 'b').unwrap();
        assert_eq!(list_evictions(&connections), [true, false]);
        let _use = added.0.begin_use();
        assert!(connect(&budget, 'a').is_none() && connect(&budget, 'b').is_none());
    }
}
