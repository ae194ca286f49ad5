//! The list of files by which a copy of a sole replica's directory is known to be complete.
//!
//! Recovery takes a log that ends early for a torn tail, and no peer can contradict it. So the
//! replica lists its files when it stops, and its next recovery removes the list. After a crash, the
//! release for a move writes the list.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Disk,
    directory::Directory,
    error::Result,
    log::{SegmentLink, format_segment_name, parse_segment_name},
    manifest::Manifest,
    sealed::SealedFile,
    startup::{QUARANTINE_PREFIX, is_state_file, sync_stored_files},
};

#[derive(Serialize, Deserialize)]
pub(crate) struct Inventory {
    files: Vec<FileEntry>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct FileEntry {
    name: String,
    length: u64,
    /// Only for the files of which recovery would accept an earlier content of the same length.
    digest: Option<kiroa_types::Hash>,
}

impl SealedFile for Inventory {
    const NAME: &'static str = "inventory";
    const MAGIC: &'static [u8; 8] = b"KIROAINV";
}

impl FileEntry {
    fn inspect_file(directory: &Directory, name: &str, has_digest: bool) -> Result<Self> {
        let file = directory.open_read_only(name)?;
        let content = has_digest.then(|| file.read_all()).transpose()?;
        Ok(Self {
            name: name.to_owned(),
            length: file.get_length()?,
            digest: content.map(|content| kiroa_types::Hash::digest(&content)),
        })
    }

    /// Reports damage unless `directory` has this file.
    fn check_file(&self, directory: &Directory) -> Result<()> {
        if Self::inspect_file(directory, &self.name, self.digest.is_some())? == *self {
            return Ok(());
        }
        let length = self.length;
        let reason = format!("it is not the file of {length} bytes that the node left");
        Err(directory.open_read_only(&self.name)?.report_damage(reason))
    }
}

impl Inventory {
    /// Reports damage if `directory` has a readable inventory, and another last log segment. One
    /// whose last segment is before `log_start` is from an older copy, and is ignored.
    pub(crate) fn check_last_segment(directory: &Directory, log_start: u64) -> Result<()> {
        let inventory = match Self::read_from(directory) {
            Err(error) if error.is_unreadable() => None,
            result => result?,
        };
        (inventory.iter().flat_map(|inventory| &inventory.files))
            .filter(|entry| {
                entry.digest.is_some() && parse_segment_name(&entry.name) >= Some(log_start)
            })
            .try_for_each(|entry| entry.check_file(directory))
    }

    fn contains_file(&self, name: &str) -> bool {
        self.files.iter().any(|entry| entry.name == name)
    }

    /// Lists the files of `directory`, whose log ends in the segment at `last_segment`.
    pub(crate) fn list_files(directory: &Directory, last_segment: u64) -> Result<Self> {
        let hashed_names = [Manifest::NAME.to_owned(), format_segment_name(last_segment)];
        let names = directory.list_files()?.into_iter();
        let files = names
            .filter(|name| !name.starts_with(Self::NAME) && !name.starts_with(QUARANTINE_PREFIX))
            .filter(|name| SegmentLink::parse_name(name).is_none())
            // An operator's own file may be unreadable.
            .filter(|name| is_state_file(name) || directory.open_read_only(name).is_ok())
            .map(|name| FileEntry::inspect_file(directory, &name, hashed_names.contains(&name)));
        Ok(Self {
            files: files.collect::<Result<_>>()?,
        })
    }
}

/// Durably gives the stopped replica on `disk` an inventory that includes the file `release_name`.
/// The entries of a clean stop are kept. `disk` must be the original directory, not a copy.
pub fn complete_inventory(disk: Arc<dyn Disk>, release_name: &str) -> Result<()> {
    let directory = Directory::new(disk);
    let inventory = match Inventory::read_from(&directory)? {
        Some(inventory) if inventory.contains_file(release_name) => return Ok(()),
        Some(mut inventory) => {
            let entry = FileEntry::inspect_file(&directory, release_name, false)?;
            inventory.files.push(entry);
            inventory
        }
        None => {
            sync_stored_files(&directory)?;
            let names = directory.list_files()?;
            let segments = names.iter().filter_map(|name| parse_segment_name(name));
            Inventory::list_files(&directory, segments.max().unwrap_or(0))?
        }
    };
    inventory.write_to(&directory)
}

/// Durably removes the inventory of `disk` if it omits the existing file `release_name`. Unlike
/// [`complete_inventory`], it may overlap a recovery, which changes the listed files.
pub fn remove_outdated_inventory(disk: Arc<dyn Disk>, release_name: &str) -> Result<()> {
    let directory = Directory::new(disk);
    if directory.contains_file(release_name)?
        && Inventory::read_from(&directory)?.is_some_and(|it| !it.contains_file(release_name))
    {
        directory.remove_files(|name| name == Inventory::NAME)?;
    }
    Ok(())
}

/// Compares the files of `disk` with their inventory, and returns false if there is none. It reports
/// as damage a difference, and an inventory that omits the file `release_name`, because that one
/// may be part of an earlier copy. It writes nothing.
pub fn check_inventory(disk: Arc<dyn Disk>, release_name: Option<&str>) -> Result<bool> {
    let directory = Directory::new(disk);
    let Some(inventory) = Inventory::read_from(&directory)? else {
        return Ok(false);
    };
    (inventory.files.iter()).try_for_each(|entry| entry.check_file(&directory))?;
    if let Some(name) = release_name.filter(|name| !inventory.contains_file(name)) {
        let file = directory.open_read_only(Inventory::NAME)?;
        return Err(file.report_damage(format!(
            "it predates {name} (if that of the original does too, run `kiroa cluster release` on \
             the old host)"
        )));
    }
    Ok(true)
}
