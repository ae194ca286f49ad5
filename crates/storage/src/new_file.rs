//! Files that have no name until they are complete.

use std::{
    fs::{File, Permissions},
    io,
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags},
    io::Errno,
};
use tempfile::TempPath;

const FILE_MODE: u32 = 0o644;

/// A file that appears at its path complete or not at all, however the process ends.
pub struct NewFile {
    /// The content.
    pub file: File,
    path: PathBuf,
    /// Only on a file system without `O_TMPFILE`, such as NFS.
    temporary_path: Option<TempPath>,
}

pub(crate) fn get_parent(path: &Path) -> &Path {
    let parent = path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

impl NewFile {
    /// Creates an empty file on the file system of `path`, whose directory must exist.
    pub fn create(path: &Path) -> io::Result<Self> {
        Self::create_in(get_parent(path), path)
    }

    /// Creates an empty file in `directory`. That of `path` must be on the same file system, and need
    /// exist only for [`Self::finish`].
    pub(crate) fn create_in(directory: &Path, path: &Path) -> io::Result<Self> {
        let flags = OFlags::TMPFILE | OFlags::RDWR;
        let mode = Mode::from_raw_mode(FILE_MODE);
        let (file, temporary_path) =
            match rustix::fs::open(directory, flags | OFlags::CLOEXEC, mode) {
                Err(Errno::OPNOTSUPP) => {
                    let (file, path) = tempfile::Builder::new()
                        .prefix("snapshot-")
                        .suffix(".tmp")
                        .permissions(Permissions::from_mode(FILE_MODE))
                        .tempfile_in(directory)?
                        .into_parts();
                    (file, Some(path))
                }
                result => (result?.into(), None),
            };
        Ok(Self {
            file,
            path: path.to_owned(),
            temporary_path,
        })
    }

    /// Returns the path that the file gets.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Syncs the file and durably gives it its path, unless that exists.
    pub fn finish(self) -> io::Result<()> {
        self.file.sync_all()?;
        match self.temporary_path {
            Some(temporary_path) => temporary_path.persist_noclobber(&self.path)?,
            None => {
                let link = format!("/proc/self/fd/{}", self.file.as_raw_fd());
                rustix::fs::linkat(CWD, link, CWD, &self.path, AtFlags::SYMLINK_FOLLOW)?;
            }
        }
        File::open(get_parent(&self.path))?.sync_all()
    }
}
