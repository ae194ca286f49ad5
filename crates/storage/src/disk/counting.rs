//! A disk that counts its completed calls, which shows whether a long job advances.
#![deny(clippy::missing_trait_methods)]

use std::{
    any::Any,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use super::{Disk, DiskFile, FileRead, ImmutableFile, ReadVisitor};

/// A disk or one of its files, with the number of reads, writes and syncs that all of them have
/// completed.
struct Counted<T> {
    inner: T,
    call_count: Arc<AtomicU64>,
}

/// Returns `disk` in a form that adds each completed read, write and sync to `call_count`.
pub fn count_disk_calls(disk: Arc<dyn Disk>, call_count: Arc<AtomicU64>) -> Arc<dyn Disk> {
    Arc::new(Counted {
        inner: disk,
        call_count,
    })
}

impl<T> Counted<T> {
    fn wrap_file<F>(&self, inner: F) -> Counted<F> {
        let call_count = self.call_count.clone();
        Counted { inner, call_count }
    }

    fn count_call<R>(&self, result: io::Result<R>) -> io::Result<R> {
        self.call_count.fetch_add(result.is_ok().into(), Relaxed);
        result
    }
}

impl Disk for Counted<Arc<dyn Disk>> {
    fn describe_location(&self) -> String {
        self.inner.describe_location()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.inner.open_file(name, should_create)?;
        Ok(Arc::new(self.wrap_file(file)))
    }

    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(self.wrap_file(self.inner.open_read_only(name)?)))
    }

    fn open_immutable(&self, name: &str) -> io::Result<Box<dyn ImmutableFile>> {
        Ok(Box::new(self.wrap_file(self.inner.open_immutable(name)?)))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.inner.get_free_bytes()
    }

    fn get_sync_concurrency(&self) -> usize {
        self.inner.get_sync_concurrency()
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.count_call(self.inner.rename_file(from, to))
    }

    fn find_file_id(&self, name: &str) -> Option<(u64, u64)> {
        self.inner.find_file_id(name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.count_call(self.inner.remove_file(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.count_call(self.inner.sync_directory())
    }
}

impl DiskFile for Counted<Arc<dyn DiskFile>> {
    fn get_length(&self) -> io::Result<u64> {
        DiskFile::get_length(&*self.inner)
    }

    fn get_id(&self) -> Option<(u64, u64)> {
        self.inner.get_id()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.count_call(DiskFile::read_at(&*self.inner, offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.count_call(self.inner.write_at(offset, bytes))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.inner.allocate_space(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.count_call(self.inner.sync_data())
    }

    fn evict_cache(&self) -> io::Result<()> {
        self.inner.evict_cache()
    }

    fn sync_write_time(&self) -> io::Result<()> {
        self.count_call(self.inner.sync_write_time())
    }

    fn get_age(&self) -> io::Result<Duration> {
        self.inner.get_age()
    }
}

impl ImmutableFile for Counted<Box<dyn ImmutableFile>> {
    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.count_call(self.inner.read_at(offset, buffer))
    }

    fn read_many(&self, reads: &[FileRead<'_>], visit: &mut ReadVisitor<'_>) {
        let inner_reads = Vec::from_iter(reads.iter().map(|&read| {
            let file = (read.file as &dyn Any).downcast_ref::<Self>();
            let file = &*file.expect("the files of one call are on one disk").inner;
            FileRead { file, ..read }
        }));
        self.inner.read_many(&inner_reads, &mut |index, result| {
            visit(index, self.count_call(result))
        });
    }
}
