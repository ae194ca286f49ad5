//! Open handles that keep a running replica's files when another process replaces or unlinks them.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use super::{Directory, NamedFile, convert_error};
use crate::{
    FileId, Identity,
    error::Result,
    inventory::Inventory,
    log::{LogExtent, parse_segment_name},
    sealed::SealedFile,
    startup::is_state_file,
};

/// Bounds the descriptors and the cost of a check. It covers twice the default `max_retained_bytes`.
const MAX_HELD_SEGMENTS: usize = 64;
const COPY_CHUNK_BYTES: u64 = 2 << 20;
const TEMPORARY_NAME: &str = "restore.tmp";

/// The file that each name must refer to. It follows the directory's own changes.
#[derive(Default)]
pub(super) struct HeldFiles(BTreeMap<String, (NamedFile, FileId)>);

fn is_held_name(name: &str) -> bool {
    name == Identity::NAME || (is_state_file(name) && name != Inventory::NAME)
}

impl HeldFiles {
    pub(super) fn get_file(&self, name: &str) -> Option<NamedFile> {
        self.0.get(name).map(|(file, _)| file.clone())
    }

    pub(super) fn remove_file(&mut self, name: &str) -> Option<NamedFile> {
        self.0.remove(name).map(|(file, _)| file)
    }

    /// Holds `file` if a start reads `name`.
    pub(super) fn insert_file(&mut self, name: &str, file: &NamedFile) -> Result<()> {
        if is_held_name(name) {
            let id = file.convert("inspect", file.file.get_id())?;
            self.0.insert(name.to_owned(), (file.clone(), id));
            let mut segments = self.0.keys().filter(|it| parse_segment_name(it).is_some());
            if let Some(oldest) = segments.nth_back(MAX_HELD_SEGMENTS).cloned() {
                self.0.remove(&oldest);
            }
        }
        Ok(())
    }
}

impl Directory {
    /// Returns this directory with an open handle for each current and later state file. All reads
    /// and writes use those handles, whatever another process does to the names.
    pub(crate) fn hold_files(&self) -> Result<Self> {
        let mut files = HeldFiles::default();
        for name in self.list_files()?.iter().filter(|name| is_held_name(name)) {
            match self.open_by_name(name, false) {
                // Recovery has opened the files that it needs.
                Err(error) if error.is_unreadable() => {}
                file => files.insert_file(name, &file?)?,
            }
        }
        Ok(Self {
            held_files: Some(Arc::new(Mutex::new(files))),
            ..self.clone()
        })
    }

    /// Continues in a directory that was deleted or replaced as a whole, if its files are held.
    pub(super) fn reopen_if_replaced(&self) -> Result<()> {
        if self.held_files.is_none() {
            return Ok(());
        }
        (self.disk.reopen_directory()).map_err(|it| convert_error("lock", self.get_path(), it))
    }

    /// Returns a held file that its name no longer refers to. The extent comes first, because it
    /// makes a start refuse an old log.
    pub(crate) fn find_replaced_file(&self) -> Result<Option<(String, NamedFile)>> {
        let Some(files) = self.lock_held_files() else {
            return Ok(None);
        };
        let extent = files.0.get_key_value(LogExtent::NAME);
        for (name, (file, expected_id)) in extent.into_iter().chain(&files.0) {
            if self.find_file_id(name)? != Some(*expected_id) {
                return Ok(Some((name.clone(), file.clone())));
            }
        }
        Ok(None)
    }

    /// Atomically and durably replaces `name` with a copy of `source`, which must have no writer.
    pub(crate) fn restore_file(&self, name: &str, source: &NamedFile) -> Result<()> {
        let (copy, length) = (self.create_file(TEMPORARY_NAME)?, source.get_length()?);
        for offset in (0..length).step_by(COPY_CHUNK_BYTES as usize) {
            let bytes = source.read_range(offset, COPY_CHUNK_BYTES.min(length - offset))?;
            copy.write_at(offset, &bytes)?;
        }
        copy.set_length(length)?;
        copy.sync_data()?;
        match self.rename_file(TEMPORARY_NAME, name) {
            // `rsync --delete` has removed the copy. The caller finds `name` replaced again.
            Err(_) if !self.contains_file(TEMPORARY_NAME)? => {}
            result => result?,
        }
        self.sync_entries()
    }
}
