//! The list of files by which a copy of a sole replica's directory is known to be complete.
//!
//! Recovery takes a log that ends early for a torn tail, and no peer can contradict it. So the
//! replica lists its files when it stops, and its next recovery removes the list.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Disk,
    directory::Directory,
    error::Result,
    log::format_segment_name,
    manifest::Manifest,
    sealed::SealedFile,
    startup::{QUARANTINE_PREFIX, is_state_file},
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
}

impl Inventory {
    /// Lists the files of `directory`, whose log ends in the segment at `last_segment`.
    pub(crate) fn list_files(directory: &Directory, last_segment: u64) -> Result<Self> {
        let hashed_names = [Manifest::NAME.to_owned(), format_segment_name(last_segment)];
        let names = directory.list_files()?.into_iter();
        let files = names
            .filter(|name| !name.starts_with(Self::NAME) && !name.starts_with(QUARANTINE_PREFIX))
            // An operator's own file may be unreadable.
            .filter(|name| is_state_file(name) || directory.open_read_only(name).is_ok())
            .map(|name| FileEntry::inspect_file(directory, &name, hashed_names.contains(&name)));
        Ok(Self {
            files: files.collect::<Result<_>>()?,
        })
    }
}

/// Compares the files of `disk` with their list from [`Storage::write_inventory`](crate::Storage::write_inventory).
/// Returns false if there is no list, and reports a difference as damage. It writes nothing.
pub fn check_inventory(disk: Arc<dyn Disk>) -> Result<bool> {
    let directory = Directory::new(disk);
    let Some(inventory) = Inventory::read_from(&directory)? else {
        return Ok(false);
    };
    for expected in inventory.files {
        let FileEntry {
            name,
            length,
            digest,
        } = &expected;
        if FileEntry::inspect_file(&directory, name, digest.is_some())? != expected {
            let reason = format!("it is not the file of {length} bytes that the node left");
            return Err(directory.open_read_only(name)?.report_damage(reason));
        }
    }
    Ok(true)
}
