//! The backups and validators from which a state is assembled.

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc, time::SystemTime};

use bytes::Bytes;
use kiroa_storage::{MAX_HEADER_RANGE, RangeRecords};
use kiroa_types::{Hash, Header, Rules};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::{
    BackupError, ClusterReader, Location, Selector,
    base::{BaseIndex, read_first_part},
    catalog::{Catalog, Head, iter_log_from, read_head, separate_damage},
    error::Result,
    log::{LogBatch, LogIndex, LogName, RootedHeader},
    store::Store,
};

/// The state to assemble.
#[derive(Clone, Serialize, Deserialize)]
pub struct Target {
    pub(crate) rooted: RootedHeader,
    pub(crate) runtime: String,
    /// The rules up to the target's height.
    pub(crate) rules: Rules,
    /// The sources that have failed before one has supplied it. They are the chunks of its stored form.
    #[serde(skip)]
    pub(crate) failed_source_names: Vec<Bytes>,
}

impl Target {
    /// Returns the height of the state.
    pub fn get_height(&self) -> u64 {
        self.rooted.get_height()
    }

    /// Returns the name of the chain's runtime.
    pub fn get_runtime(&self) -> &str {
        &self.runtime
    }

    /// Returns the rules up to the state's height.
    pub fn get_rules(&self) -> &Rules {
        &self.rules
    }
}

/// Returns the header hash, which covers `header`, `runtime` and `rules`.
pub(crate) fn compute_header_hash(header: &Header, runtime: &str, rules: &Rules) -> Hash {
    header.compute_hash(&rules.compute_digest(runtime, header.version.height))
}

/// A backup that is open for reading.
pub struct Backup {
    store: Store,
    catalog: Catalog,
    /// The description of its damage if it is unusable.
    head: Result<Head, String>,
    /// The head's chunk.
    settings: Option<String>,
}

impl Backup {
    /// Lists the backup at `location`.
    pub fn open(runtime: Handle, location: Location) -> Result<Self> {
        let store = Store::open(runtime, location)?;
        // The head is written after what it covers, so it is read before the rest is listed.
        let head = read_head(&store)?;
        let chunk = head.as_ref().ok().and_then(|it| it.chunks.first());
        let settings = chunk.map(|it| String::from_utf8_lossy(it).into_owned());
        let mut catalog = Catalog::load(&store)?;
        if let Ok(head) = &head {
            (_, catalog.exclusions) = head.decode_check_results();
        }
        if head.is_err() && catalog.log.is_empty() {
            return Err(BackupError::NotCovered(format!(
                "{} has no backup",
                store.location
            )));
        }
        Ok(Self {
            store,
            catalog,
            head: head.map(|it| it.body),
            settings,
        })
    }

    /// Lists the heights that can be restored, unless an object turns out to be damaged.
    pub fn list_covered_heights(&self) -> Vec<RangeInclusive<u64>> {
        self.catalog.list_covered_heights()
    }

    /// Lists the height and the time of completion of each intact base.
    pub fn list_bases(&self) -> Vec<(u64, SystemTime)> {
        let bases = self.catalog.bases.values().flatten();
        let bases = bases.filter(|it| !self.catalog.exclusions.base_heights.contains(&it.height));
        bases.map(|base| (base.height, base.completed_at)).collect()
    }

    /// Returns when the backup last had every committed block.
    pub fn get_current_time(&self) -> Option<SystemTime> {
        let head = self.head.as_ref().ok()?;
        head.height.map(|_| head.current_at)
    }

    /// Describes the damage that shows without reading the segments and write sets.
    pub fn list_damage(&self) -> Vec<String> {
        let bases = self
            .catalog
            .bases
            .values()
            .filter_map(|it| it.as_ref().err());
        let mut causes = Vec::from_iter(self.head.as_ref().err().into_iter().chain(bases).cloned());
        let covered_height = self.list_covered_heights().pop().map(|it| *it.end());
        if let Ok(Head {
            height: Some(height),
            ..
        }) = self.head
            && covered_height < Some(height)
        {
            causes.push(match self.find_stored_height() < Some(height) {
                true => format!("it once covered height {height}, so objects are missing"),
                false => {
                    format!("height {height} needs a write set or base that has failed a check")
                }
            });
        }
        causes
    }

    /// Returns where the backup is.
    pub fn get_location(&self) -> &Location {
        &self.store.location
    }

    /// Returns the result of [`Self::get_settings`], unless the head is damaged.
    pub fn get_head_settings(&self) -> Option<&str> {
        self.get_settings().filter(|_| self.head.is_ok())
    }

    /// Returns the rules and the last height of the last readable log object.
    pub fn find_log_rules(&self) -> Option<(Rules, u64)> {
        let mut names = self.catalog.log.iter().rev();
        let (name, result) = names.find_map(|&name| {
            let result = separate_damage(LogIndex::read_from(&self.store, name));
            result.map(Result::ok).transpose().map(|it| (name, it))
        })?;
        Some((result.ok()?.rules, name.last_height))
    }

    /// Returns the settings of the head, or else those of the latest intact base.
    pub fn get_settings(&self) -> Option<&str> {
        let base = self.catalog.bases.values().flatten().next_back();
        self.settings.as_deref().or(base.map(|it| &*it.settings))
    }

    fn report_uncovered(&self, subject: &str) -> BackupError {
        let heights = self.list_covered_heights().into_iter();
        let heights = Vec::from_iter(heights.map(|it| format!("{} to {}", it.start(), it.end())));
        let mut parts = vec![match heights.is_empty() {
            true => "it has no complete base with its log".to_owned(),
            false => format!("it covers heights {}", heights.join(", ")),
        }];
        parts.extend(self.list_damage());
        BackupError::NotCovered(format!(
            "the backup does not have {subject}: {}",
            parts.join("; ")
        ))
    }

    /// Lists the bases from which `height` may be restored, beginning with the nearest that needs
    /// nothing that is excluded.
    fn list_bases_for(&self, height: u64) -> Result<Vec<&BaseIndex>> {
        let find_span =
            |spans: Vec<RangeInclusive<u64>>| spans.into_iter().find(|it| it.contains(&height));
        let span = find_span(self.catalog.list_stored_heights());
        let span = span.ok_or_else(|| self.report_uncovered(&format!("height {height}")))?;
        let covering_bases = find_span(self.catalog.list_spans())
            .into_iter()
            .flat_map(|it| self.catalog.iter_bases(&it));
        let covering_heights = BTreeSet::from_iter(covering_bases.map(|it| it.height));
        let mut bases = Vec::from_iter(self.catalog.iter_stored_bases(&span));
        bases.sort_by_key(|it| {
            (
                !covering_heights.contains(&it.height),
                it.height.abs_diff(height),
            )
        });
        Ok(bases)
    }

    /// Returns the highest height that has a base and its log.
    fn find_stored_height(&self) -> Option<u64> {
        self.catalog.list_stored_heights().pop().map(|it| *it.end())
    }

    /// Returns the highest stored height, unless the backup has or may have lost a later one.
    fn find_latest_height(&self) -> Result<u64> {
        let is_latest =
            |&height: &u64| self.head.as_ref().is_ok_and(|it| it.height <= Some(height));
        self.find_stored_height()
            .filter(is_latest)
            .ok_or_else(|| self.report_uncovered("its latest height"))
    }

    /// Searches the log backwards.
    fn find_target(&self, selector: Selector) -> Result<Target> {
        let height = match selector {
            Selector {
                height: None,
                header_hash: None,
            } => Some(self.find_latest_height()?),
            Selector { height, .. } => height,
        };
        height
            .map(|height| self.list_bases_for(height))
            .transpose()?;
        let has_height = |name: &&LogName| {
            height.is_none_or(|it| (name.parent_height..=name.last_height).contains(&it))
        };
        let mut first_damage = None;
        for &name in self.catalog.log.iter().rev().filter(has_height) {
            let index = match LogIndex::read_from(&self.store, name) {
                Err(error @ BackupError::Damaged { .. }) => {
                    first_damage.get_or_insert(error);
                    continue;
                }
                result => result?,
            };
            let LogIndex {
                runtime,
                rules,
                headers,
            } = index;
            let is_selected = |it: &RootedHeader| match height {
                Some(height) => it.get_height() == height,
                None => {
                    selector.header_hash == Some(compute_header_hash(&it.header, &runtime, &rules))
                }
            };
            if let Some(rooted) = headers.into_iter().find(is_selected) {
                let rules = rules.truncate_above(rooted.get_height());
                return Ok(Target {
                    rooted,
                    runtime,
                    rules,
                    failed_source_names: Vec::new(),
                });
            }
        }
        Err(first_damage.unwrap_or_else(|| self.report_uncovered("that header hash")))
    }

    fn can_reuse_state(&self, header: &Header, height: u64) -> bool {
        let old_height = header.version.height;
        let heights = old_height.min(height)..=old_height.max(height);
        let selector = Selector {
            height: Some(old_height),
            header_hash: None,
        };
        let mut spans = self.list_covered_heights().into_iter();
        spans.any(|span| span.contains(&old_height) && span.contains(&height))
            // Beyond a whole interval between two bases, the nearest base needs less.
            && self.catalog.bases.range(heights).nth(1).is_none()
            && self.find_target(selector).is_ok_and(|it| it.rooted.header == *header)
    }

    fn fetch_log(&self, height: u64) -> Result<LogBatch> {
        let mut names = iter_log_from(&self.catalog.log, height)
            .ok_or_else(|| self.report_uncovered(&format!("the block of height {height}")))?;
        let batch: LogBatch = self
            .store
            .read_first_object(names.clone().map(|it| it.to_string()))?;
        let name = names.next().expect("the first object has the height");
        batch
            .body
            .check_shape(&self.store, name, batch.chunks.len())?;
        Ok(batch)
    }
}

/// Searches the heights that `cluster` retains backwards, unless `selector` has the height.
fn find_validator_target(cluster: &ClusterReader, selector: Selector) -> Result<Target> {
    // Unlike the query of the heights, this call names the cause of a refusal.
    let config = cluster.get_config();
    cluster.fetch_rules(config.base.version.height)?;
    let heights = cluster.wait_for_heights()?;
    let (runtime, rules) = (config.runtime, cluster.fetch_rules(*heights.end())?);
    let is_selected =
        |it: &&Header| selector.header_hash == Some(compute_header_hash(it, &runtime, &rules));
    let (mut height, mut end) = (selector.height, heights.end().saturating_add(1));
    while height.is_none() && end > *heights.start() {
        let first_height = end.saturating_sub(MAX_HEADER_RANGE).max(*heights.start());
        let headers = cluster.fetch_headers(first_height)?;
        height = headers.iter().find(is_selected).map(|it| it.version.height);
        end = first_height;
    }
    let Some(height) = height.filter(|height| heights.contains(height)) else {
        return Err(BackupError::NotCovered(format!(
            "the validator does not have that header among its retained heights, {} to {}",
            heights.start(),
            heights.end()
        )));
    };
    let mut rooted = cluster.fetch_header(height)?;
    rooted.refine_roots(cluster.query_fine_roots(height).as_ref());
    Ok(Target {
        rooted,
        runtime,
        rules: rules.truncate_above(height),
        failed_source_names: Vec::new(),
    })
}

/// Where a state can come from. Nothing that it supplies is trusted.
pub enum Source {
    /// A backup.
    Backup(Box<Backup>),
    /// A running cluster.
    Validator(Arc<ClusterReader>),
}

impl Source {
    /// Returns its location or directory.
    pub fn format_name(&self) -> String {
        match self {
            Self::Backup(backup) => backup.store.location.to_string(),
            Self::Validator(cluster) => cluster.directory.display().to_string(),
        }
    }

    /// Returns the state with the selector's height if it has one, or else with its header hash.
    pub(crate) fn find_target(&self, selector: Selector) -> Result<Target> {
        match self {
            Self::Backup(backup) => backup.find_target(selector),
            Self::Validator(cluster) => find_validator_target(cluster, selector),
        }
    }

    /// Returns whether its log should bring records of `header` to `height`, instead of fetching them again.
    pub(crate) fn can_reuse_state(&self, header: &Header, height: u64) -> bool {
        // A join names its state by a hash, so its repetition has the same one.
        matches!(self, Self::Backup(backup) if backup.can_reuse_state(header, height))
    }

    /// Lists the ways in which this source supplies the state of `height`, beginning with the best.
    pub(crate) fn list_suppliers(&self, height: u64) -> Result<Vec<Supplier<'_>>> {
        Ok(match self {
            Self::Backup(backup) => {
                let bases = backup.list_bases_for(height)?.into_iter();
                let store = &backup.store;
                bases.map(|base| Supplier::Base { store, base }).collect()
            }
            Self::Validator(cluster) => vec![Supplier::Replicas { cluster, height }],
        })
    }

    /// Fetches a log object with the write set of the first of `heights`, which are all needed.
    pub(crate) fn fetch_log(&self, heights: RangeInclusive<u64>) -> Result<LogBatch> {
        match self {
            Self::Backup(backup) => backup.fetch_log(*heights.start()),
            Self::Validator(cluster) => cluster.fetch_log_range(heights),
        }
    }
}

/// Segments that cover all keys.
#[derive(Clone, Copy)]
pub(crate) enum Supplier<'a> {
    Base {
        store: &'a Store,
        base: &'a BaseIndex,
    },
    /// Their current segments, at `height` or above.
    Replicas {
        cluster: &'a ClusterReader,
        height: u64,
    },
}

impl Supplier<'_> {
    /// Fetches consecutive segments, of which one should begin at or contain `prefix`.
    pub(crate) fn fetch_segments(self, prefix: u64) -> Result<Vec<RangeRecords>> {
        match self {
            Self::Base { store, base } => {
                match &base.parts[base.parts.partition_point(|it| it.last_prefix < prefix)..] {
                    [] => Ok(Vec::new()),
                    parts => read_first_part(store, parts),
                }
            }
            Self::Replicas { cluster, height } => cluster.fetch_segments(prefix, height),
        }
    }
}
