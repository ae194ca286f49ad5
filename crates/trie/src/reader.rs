//! Access to the stripes at one version.

use std::sync::Arc;

use crate::{
    Store, StoreError,
    path::{EMPTY_PATH, Path, PathCache},
    stripe::Stripe,
    version::Version,
    view::View,
};

/// Gives views of one version, reusing the path to it while the stripes' cursors agree.
#[derive(Clone)]
pub(crate) struct Reader<'a> {
    paths: &'a PathCache,
    version: &'a Arc<Version>,
    /// The last path, and its source.
    last_path: Option<(Arc<Path>, Arc<Version>)>,
}

impl Store {
    pub(crate) fn create_reader<'a>(&'a self, version: &'a Arc<Version>) -> Reader<'a> {
        Reader {
            paths: &self.paths,
            version,
            last_path: None,
        }
    }

    /// Returns a reader for lookups by key. It builds their filters now, while no lock is held.
    pub(crate) fn create_key_reader<'a>(
        &'a self,
        version: &'a Arc<Version>,
    ) -> Result<Reader<'a>, StoreError> {
        let mut reader = self.create_reader(version);
        if let Some(contents) = self.stripes.iter().find_map(Stripe::try_lock_contents) {
            // The lock keeps the cursor connected to every retained version.
            let path = reader.find_path(&contents.cursor)?;
            drop(contents);
            path.prepare_search();
        }
        Ok(reader)
    }
}

impl Reader<'_> {
    /// Returns the path to the version from `cursor`, whose stripe is locked.
    pub(crate) fn find_path(&mut self, cursor: &Arc<Version>) -> Result<&Path, StoreError> {
        if Arc::ptr_eq(cursor, self.version) {
            return Ok(&EMPTY_PATH);
        }
        let entry = match self.last_path.take() {
            Some((path, source)) if Arc::ptr_eq(&source, cursor) => (path, source),
            _ => (self.paths.find_path(cursor, self.version)?, cursor.clone()),
        };
        Ok(&self.last_path.insert(entry).0)
    }

    /// Calls `visit` with the records of `stripe` at the version, unless it is paged.
    pub(crate) fn view_records<R>(
        &mut self,
        stripe: &Stripe,
        visit: impl FnOnce(View<'_>) -> R,
    ) -> Result<Option<R>, StoreError> {
        let contents = stripe.lock_contents();
        let Some(table) = contents.table.get_resident() else {
            return Ok(None);
        };
        let path = self.find_path(&contents.cursor)?;
        Ok(Some(visit(View { table, path })))
    }
}
