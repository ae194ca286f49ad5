//! The lock with which one writer holds a location.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::{runtime::Handle, sync::oneshot, task::JoinHandle, time};

use crate::{BackupError, Location, catalog::Head, error::Result, store::wrap_cause};

const LOCK_NAME: &str = "lock";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
/// A lease that has not changed for this long is that of a writer that has ended.
const LEASE_DURATION: Duration = Duration::from_secs(15);

/// A process that was just killed releases its file within this time.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Excludes other writers, and shows whether the location is still the one that was locked.
pub(crate) trait LocationLock: Send + Sync {
    /// Fails unless this process holds the location.
    fn verify_ownership(&self) -> Result<()>;

    /// Locks the location again if its lock has disappeared or expires.
    fn restore_ownership(&mut self) -> Result<()>;
}

/// A lock of the kernel on a file in a directory.
pub(crate) struct FileLock {
    location: Location,
    directory: PathBuf,
    file: File,
}

impl FileLock {
    /// Locks `directory`, which must exist.
    pub(crate) fn acquire(directory: &Path) -> Result<Self> {
        let location = Location::Directory(directory.to_owned());
        let open_file = || -> io::Result<_> {
            let (directory, mut options) = (directory.canonicalize()?, File::options());
            options.create(true).append(true);
            Ok((options.open(directory.join(LOCK_NAME))?, directory))
        };
        let (file, directory) = open_file().map_err(wrap_cause("lock", &location))?;
        let start = Instant::now();
        while let Err(error) = file.try_lock() {
            match error {
                TryLockError::Error(error) => return Err(wrap_cause("lock", &location)(error)),
                _ if start.elapsed() >= EXIT_TIMEOUT => return Err(BackupError::Locked(location)),
                _ => thread::sleep(EXIT_TIMEOUT / 100),
            }
        }
        Ok(Self {
            location,
            directory,
            file,
        })
    }
}

impl LocationLock for FileLock {
    fn verify_ownership(&self) -> Result<()> {
        let path = self.directory.join(LOCK_NAME);
        match [self.file.metadata(), fs::metadata(path)] {
            [Ok(own), Ok(found)] if (own.dev(), own.ino()) == (found.dev(), found.ino()) => Ok(()),
            _ => Err(wrap_cause("write to", &self.location)(
                "its lock is gone, so it was emptied, moved or unmounted",
            )),
        }
    }

    fn restore_ownership(&mut self) -> Result<()> {
        let Err(error) = self.verify_ownership() else {
            return Ok(());
        };
        // An empty directory on another file system is a mount point without its volume.
        let is_same_device = matches!(
            [self.file.metadata(), fs::metadata(&self.directory)],
            [Ok(own), Ok(found)] if own.dev() == found.dev()
        );
        if !is_same_device && !self.directory.join(Head::NAME).exists() {
            return Err(error);
        }
        self.file = Self::acquire(&self.directory)?.file;
        Ok(())
    }
}

/// The object of a lease: its owner and a counter, or nothing once it is released.
#[derive(Clone)]
struct LeaseObject {
    objects: Arc<dyn ObjectStore>,
    owner: String,
}

impl LeaseObject {
    async fn read_content(&self) -> object_store::Result<Bytes> {
        match self.objects.get(&LOCK_NAME.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(Bytes::new()),
            result => result?.bytes().await,
        }
    }

    async fn write_content(&self, content: String) -> object_store::Result<()> {
        let path = LOCK_NAME.into();
        self.objects.put(&path, content.into()).await.map(drop)
    }

    fn is_own(&self, content: &[u8]) -> bool {
        content.starts_with(self.owner.as_bytes())
    }

    async fn replace_own_content(&self, content: String) -> object_store::Result<()> {
        match self.is_own(&self.read_content().await?) {
            true => self.write_content(content).await,
            false => Ok(()),
        }
    }

    /// Takes the lease unless its owner renews it twice, since the server may apply the last renewal of
    /// a killed process late. It compares no clocks of different hosts.
    async fn try_acquire(&self) -> object_store::Result<bool> {
        let (mut content, mut changed_at) = (self.read_content().await?, time::Instant::now());
        let mut is_renewed = false;
        // A renewal of this process may still have been in progress.
        let is_foreign = |content: &[u8]| !content.is_empty() && !self.is_own(content);
        while is_foreign(&content) && changed_at.elapsed() < LEASE_DURATION {
            time::sleep(RENEWAL_INTERVAL / 4).await;
            let previous_content = std::mem::replace(&mut content, self.read_content().await?);
            if is_foreign(&content) && content != previous_content {
                if is_renewed {
                    return Ok(false);
                }
                (is_renewed, changed_at) = (true, time::Instant::now());
            }
        }
        self.write_content(self.owner.clone()).await?;
        Ok(true)
    }

    /// Renews the lease until `stop` ends, and then releases it. It completes a renewal first, because
    /// the server could apply an abandoned one after the next owner's write.
    async fn renew_until_stop(self, mut stop: oneshot::Receiver<()>) {
        for counter in 1u64.. {
            if time::timeout(RENEWAL_INTERVAL, &mut stop).await.is_ok() {
                break;
            }
            let content = format!("{} {counter}", self.owner);
            if let Err(error) = self.replace_own_content(content).await {
                tracing::warn!(%error, "cannot renew the lock");
            }
        }
        // After a failure, the next writer waits for the lease to expire.
        self.replace_own_content(String::new()).await.ok();
    }
}

/// A lease on a prefix of a bucket. Not every server has conditional writes, so of two processes that
/// take it at once, the one that wrote first fails its next check, and ends once the other renews the lease.
pub(crate) struct Lease {
    location: Location,
    runtime: Handle,
    object: LeaseObject,
    renewal: JoinHandle<()>,
    stop_sender: Option<oneshot::Sender<()>>,
}

impl Lease {
    pub(crate) fn acquire(
        runtime: Handle,
        location: Location,
        objects: Arc<dyn ObjectStore>,
    ) -> Result<Self> {
        let owner = getrandom::u64().map_err(wrap_cause("lock", &location))?;
        let owner = format!("{owner:016x}");
        let object = LeaseObject { objects, owner };
        let (stop_sender, stop) = oneshot::channel();
        let mut lease = Self {
            renewal: runtime.spawn(object.clone().renew_until_stop(stop)),
            stop_sender: Some(stop_sender),
            location,
            runtime,
            object,
        };
        lease.take_lease()?;
        Ok(lease)
    }

    fn take_lease(&mut self) -> Result<()> {
        match self.runtime.block_on(self.object.try_acquire()) {
            Ok(true) => Ok(()),
            Ok(false) => Err(BackupError::Locked(self.location.clone())),
            Err(error) => Err(wrap_cause("lock", &self.location)(error)),
        }
    }

    fn is_held(&self) -> Result<bool> {
        let content = self.runtime.block_on(self.object.read_content());
        let content = content.map_err(wrap_cause("read the lock of", &self.location))?;
        Ok(self.object.is_own(&content))
    }
}

impl LocationLock for Lease {
    fn verify_ownership(&self) -> Result<()> {
        match self.is_held()? {
            true => Ok(()),
            false => Err(BackupError::LostLease(self.location.clone())),
        }
    }

    fn restore_ownership(&mut self) -> Result<()> {
        match self.is_held()? {
            true => Ok(()),
            false => self.take_lease(),
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.stop_sender = None;
        let release = async { time::timeout(LEASE_DURATION, &mut self.renewal).await.ok() };
        self.runtime.block_on(release);
        self.renewal.abort();
    }
}

#[cfg(test)]
mod tests {
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lease_is_taken_only_after_its_release_or_expiry_and_then_stays_lost() {
        let objects: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let [first, second] = ["first", "second"].map(|owner| LeaseObject {
            objects: objects.clone(),
            owner: owner.to_owned(),
        });
        assert!(first.try_acquire().await.unwrap());
        let (_stop_sender, stop) = oneshot::channel();
        let renewal = tokio::spawn(first.clone().renew_until_stop(stop));
        assert!(!second.try_acquire().await.unwrap());

        renewal.abort();
        assert!(second.try_acquire().await.unwrap());
        first.replace_own_content("first 9".into()).await.unwrap();
        assert!(second.is_own(&first.read_content().await.unwrap()));

        second.replace_own_content(String::new()).await.unwrap();
        let start = time::Instant::now();
        assert!(first.try_acquire().await.unwrap());
        assert_eq!(start.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn late_renewal_of_a_killed_owner_only_postpones_the_expiry() {
        let objects: Arc<dyn ObjectStore> = Arc::new(InMemory::new());
        let [killed, next] = ["killed", "next"].map(|owner| LeaseObject {
            objects: objects.clone(),
            owner: owner.to_owned(),
        });
        assert!(killed.try_acquire().await.unwrap());
        let (start, delay) = (time::Instant::now(), LEASE_DURATION / 2);
        let renew_late = async {
            time::sleep(delay).await;
            killed.write_content("killed 1".into()).await.unwrap();
        };
        assert!(tokio::join!(next.try_acquire(), renew_late).0.unwrap());
        assert!(start.elapsed() >= delay + LEASE_DURATION);
    }

    #[tokio::test(start_paused = true)]
    async fn own_renewals_are_not_taken_for_those_of_another_owner() {
        let object = LeaseObject {
            objects: Arc::new(InMemory::new()),
            owner: "owner".to_owned(),
        };
        object.write_content("killed 1".into()).await.unwrap();
        let (_stop_sender, stop) = oneshot::channel();
        tokio::spawn(object.clone().renew_until_stop(stop));
        let renew_late = async {
            time::sleep(RENEWAL_INTERVAL / 2).await;
            object.write_content("owner 0".into()).await.unwrap();
        };
        assert!(tokio::join!(object.try_acquire(), renew_late).0.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn release_follows_the_renewal_in_progress() {
        let write_duration = Duration::from_secs(2);
        let config = ThrottleConfig {
            wait_put_per_call: write_duration,
            ..ThrottleConfig::default()
        };
        let object = LeaseObject {
            objects: Arc::new(ThrottledStore::new(InMemory::new(), config)),
            owner: "owner".to_owned(),
        };
        assert!(object.try_acquire().await.unwrap());
        let (stop_sender, stop) = oneshot::channel();
        let renewal = tokio::spawn(object.clone().renew_until_stop(stop));
        time::sleep(RENEWAL_INTERVAL + write_duration / 2).await;
        drop(stop_sender);
        time::sleep(write_duration).await;
        assert_eq!(object.read_content().await.unwrap(), "owner 1");
        renewal.await.unwrap();
        assert_eq!(object.read_content().await.unwrap(), "");
    }
}
