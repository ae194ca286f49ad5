//! Tracks the holders of each contended class, and derives rounds and exports from them.

use std::collections::HashMap;

use foldhash::fast::FixedState;

use crate::{
    Deferral, Export, TaskId,
    components::Components,
    contention::ContendedAccess,
    summary::{MODIFIES, OBSERVES, get_fingerprint},
};

/// A holder is a task, encoded as `round << 8 | !slice`, or a member of the last round, encoded as
/// `FIRST_MEMBER + index`. The greatest holder of a class thus determines its consumer's round.
type Holder = u32;

const FIRST_MEMBER: Holder = 1 << 16;
/// Below every task, because rounds are stored plus one.
const NO_HOLDER: Holder = 0;
/// Ends a list of links. Link 0 is a placeholder.
const NO_LINK: u32 = 0;

fn encode_holder(task: TaskId) -> Holder {
    Holder::from(task.round + 1) << 8 | Holder::from(!task.slice)
}

fn decode_holder(holder: Holder) -> TaskId {
    TaskId {
        round: (holder >> 8) as u8 - 1,
        slice: !(holder as u8),
    }
}

/// The holders of one class: tasks with a written value or with unconsumed credits.
#[derive(Clone, Copy, Default)]
struct Class {
    greatest: Holder,
    latest: Holder,
    /// Head of the list of the holders before `latest`, which may repeat.
    link: u32,
}

/// The parts of one slice's program. For a task of the last round, `slice` is not yet known.
#[derive(Default)]
pub(crate) struct Draft {
    pub(crate) deferrals: Vec<Deferral>,
    pub(crate) exports: Vec<Export>,
    /// For each export, the member index of its consumer, if that is in the last round.
    pub(crate) export_members: Vec<u32>,
}

/// The planner's state after a prefix of the block.
pub(crate) struct Ownership {
    last_round: u8,
    class_indexes: HashMap<u32, u32, FixedState>,
    classes: Vec<Class>,
    /// Each link is a holder and the next link.
    links: Vec<(Holder, u32)>,
    /// Class index of each access of the current slice.
    access_classes: Vec<u32>,
    pub(crate) components: Components,
    pub(crate) drafts: Vec<Draft>,
}

impl Ownership {
    pub(crate) fn new(slice_count: usize, last_round: u8, class_capacity: usize) -> Self {
        Self {
            last_round,
            class_indexes: HashMap::with_capacity_and_hasher(class_capacity, FixedState::default()),
            classes: Vec::with_capacity(class_capacity),
            links: vec![(NO_HOLDER, NO_LINK)],
            access_classes: Vec::new(),
            components: Components::default(),
            drafts: (0..slice_count).map(|_| Draft::default()).collect(),
        }
    }

    /// Plans the next slice from its contended `accesses`.
    pub(crate) fn plan_slice(
        &mut self,
        slice: u8,
        first_transaction: u32,
        accesses: &[ContendedAccess],
    ) {
        let mut access_classes = std::mem::take(&mut self.access_classes);
        access_classes.clear();
        access_classes.extend(accesses.iter().map(|access| {
            let next_index = self.class_indexes.len() as u32;
            *self
                .class_indexes
                .entry(get_fingerprint(access.entry))
                .or_insert(next_index)
        }));
        self.classes
            .resize(self.class_indexes.len(), Class::default());
        let mut start = 0;
        for accesses in accesses.chunk_by(|left, right| left.transaction == right.transaction) {
            let classes = &access_classes[start..][..accesses.len()];
            start += accesses.len();
            let task = TaskId {
                round: self.select_round(slice, accesses, classes),
                slice,
            };
            if task.round > 0 {
                let offset = (accesses[0].transaction - first_transaction).into();
                let draft = &mut self.drafts[usize::from(slice)];
                draft.deferrals.push(Deferral { offset, task });
            }
            self.apply_accesses(task, accesses, classes);
        }
        self.access_classes = access_classes;
    }

    /// Returns the lowest round in which a transaction can consume every class that it observes:
    /// the round of a holder in its own slice, or one above that of a holder in another.
    #[inline]
    fn select_round(&self, slice: u8, accesses: &[ContendedAccess], classes: &[u32]) -> u8 {
        let greatest = std::iter::zip(accesses, classes)
            .map(|(access, &class)| {
                self.classes[class as usize].greatest * (access.entry & OBSERVES)
            })
            .fold(NO_HOLDER, Holder::max);
        match greatest {
            NO_HOLDER => 0,
            FIRST_MEMBER.. => self.last_round,
            _ => {
                let holder = decode_holder(greatest);
                holder.round + u8::from(holder.slice != slice)
            }
        }
    }

    #[inline]
    fn apply_accesses(&mut self, task: TaskId, accesses: &[ContendedAccess], classes: &[u32]) {
        let holder = if task.round == self.last_round {
            FIRST_MEMBER + self.components.add_member(task.slice)
        } else {
            encode_holder(task)
        };
        for (access, &index) in std::iter::zip(accesses, classes) {
            let class = self.classes[index as usize];
            let sole_holder = Class {
                greatest: holder,
                latest: holder,
                link: NO_LINK,
            };
            self.classes[index as usize] = if class.latest == NO_HOLDER {
                // A read of an unmodified class uses the base value and takes no ownership.
                if access.entry & MODIFIES == 0 {
                    continue;
                }
                sole_holder
            } else if access.entry & OBSERVES != 0 {
                self.consume_class(class, access, task, holder);
                sole_holder
            } else if class.latest == holder {
                continue;
            } else {
                self.links.push((class.latest, class.link));
                Class {
                    greatest: class.greatest.max(holder),
                    latest: holder,
                    link: self.links.len() as u32 - 1,
                }
            };
        }
    }

    /// Makes every other holder of `class` export to `consumer`, or join its component.
    #[inline]
    fn consume_class(
        &mut self,
        class: Class,
        access: &ContendedAccess,
        destination: TaskId,
        consumer: Holder,
    ) {
        let (mut holder, mut link) = (class.latest, class.link);
        while holder != NO_HOLDER {
            if holder >= FIRST_MEMBER {
                self.components
                    .merge_members(holder - FIRST_MEMBER, consumer - FIRST_MEMBER);
            } else if holder != consumer {
                let source = decode_holder(holder);
                let export = Export {
                    consumer: access.transaction.into(),
                    fingerprint: get_fingerprint(access.entry).into(),
                    round: source.round,
                    destination,
                };
                // A repeated export moves nothing, so only adjacent repeats are removed.
                let draft = &mut self.drafts[usize::from(source.slice)];
                if draft.exports.last() != Some(&export) {
                    draft.exports.push(export);
                    draft
                        .export_members
                        .push(consumer.saturating_sub(FIRST_MEMBER));
                }
            }
            (holder, link) = self.links[link as usize];
        }
    }
}
