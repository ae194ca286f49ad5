//! Properties of the stored formats.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use kiroa_ledger::Genesis;
use kiroa_storage::{
    BlockRecord, CommittedHeader, Identity, LogEntry, MemoryDisk, Opened, Options, Recovered,
    StorageError,
};
use kiroa_trie::StoreBuilder;
use kiroa_types::{Hash, Header, UpdateListBuilder};

static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    Genesis::parse(include_bytes!("../../testdata/vectors/tiny/genesis.json")).unwrap()
});

static IDENTITY: LazyLock<Identity> = LazyLock::new(|| Identity {
    cluster_id: Hash::ZERO,
    partition: 0,
    replica: 0,
    partition_count: 1,
    base: Header::from_genesis_root(kiroa_reference::compute_genesis_root(&*GENESIS)),
});

/// The files of a replica with a checkpoint, a committed block and an uncommitted one.
static FILES: LazyLock<BTreeMap<String, Vec<u8>>> = LazyLock::new(|| {
    let (disk, Recovered { store, storage, .. }) = create_replica();
    let mut header = IDENTITY.base;
    for height in 1..=2 {
        let (base_version, block_hash) = (header.version, Hash([height; 32]));
        let mut updates = UpdateListBuilder::default();
        updates.push_credit(&block_hash, 5);
        let write_set = store.resolve(base_version, &[updates.finish()]).unwrap();
        header = Header {
            version: base_version.derive_child(&block_hash),
            block_hash,
            ..header
        };
        let record = BlockRecord {
            builds: vec![kiroa_types::BuildId(7)],
            version: header.version,
            base_version,
            block_hash,
            epoch: 1,
            write_set: write_set.encode(),
            write_set_digest: write_set.digest(),
            receipts: vec![0; 3].into(),
        };
        store
            .stage(base_version, header.version, write_set)
            .unwrap();
        let subtree_root = store.compute_root(header.version).unwrap();
        let commit = (height == 1).then_some(LogEntry::Commit(CommittedHeader {
            header,
            subtree_root,
        }));
        let entries: Vec<_> = [LogEntry::PromisedEpoch(1), LogEntry::Block(record)]
            .into_iter()
            .chain(commit)
            .collect();
        storage.append(&entries, true).unwrap();
    }
    disk.export_files()
});

fn open_disk(disk: &MemoryDisk) -> Result<Opened, StorageError> {
    kiroa_storage::open(
        Arc::new(disk.clone()),
        &kiroa_storage::ReplicaConfig::new(*IDENTITY, 3, Default::default()),
        &Options::for_tests(),
        Some(&*GENESIS),
    )
}

fn create_replica() -> (MemoryDisk, Recovered) {
    let disk = MemoryDisk::new();
    kiroa_storage::write_bootstrap_marker(Arc::new(disk.clone()), &IDENTITY).unwrap();
    match open_disk(&disk).unwrap() {
        Opened::Recovered(recovered) => (disk, *recovered),
        Opened::Empty(_) => panic!("the bootstrap marker was ignored"),
    }
}

/// The input is a file index, then edits of three bytes: an offset and a value. The checksum of
/// each edited unit is recomputed, so the edits reach the decoders. A state that opens has the
/// root of its header.
pub fn check_data_directory(bytes: &[u8]) -> bool {
    let [file_index, edits @ ..] = bytes else {
        return false;
    };
    let mut files = FILES.clone();
    let (name, contents) = files
        .iter_mut()
        .nth(usize::from(*file_index) % FILES.len())
        .unwrap();
    let unit_bytes = match name.as_str() {
        "headers" => Some(256),
        "identity" | "manifest" => Some(contents.len()),
        _ => name.starts_with("log-").then_some(512),
    };
    for &[low, high, value] in edits.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([low, high])) % contents.len();
        contents[offset] = value;
        if let Some(size) = unit_bytes {
            let (body, checksum) = contents[offset / size * size..][..size].split_at_mut(size - 4);
            checksum.copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        }
    }
    let disk = MemoryDisk::new();
    disk.replace_files(files);
    let Ok(Opened::Recovered(recovered)) = open_disk(&disk) else {
        return false;
    };
    let CommittedHeader {
        header,
        subtree_root,
    } = recovered.committed;
    assert_eq!(
        recovered.store.compute_root(header.version).unwrap(),
        subtree_root
    );
    true
}

/// The input is read as a write set, as in a log record, and as a segment, as in a checkpoint.
pub fn check_write_set(bytes: &[u8]) -> bool {
    static REPLICA: LazyLock<Recovered> = LazyLock::new(|| create_replica().1);
    let (store, base) = (&REPLICA.store, IDENTITY.base.version);
    let builder = StoreBuilder::new(store.layout());
    if builder.load_segment(0, bytes).is_ok() {
        assert_eq!(
            builder
                .finish(base)
                .unwrap()
                .export_segment(base, 0)
                .unwrap(),
            bytes
        );
    }
    let Ok(write_set) = store.decode_write_set(base, bytes) else {
        return false;
    };
    assert_eq!(
        store
            .decode_write_set(base, &write_set.encode())
            .unwrap()
            .digest(),
        write_set.digest()
    );
    let version = base.derive_child(&Hash::ZERO);
    store.stage(base, version, write_set).unwrap();
    store.compute_root(version).unwrap();
    store.discard(version).unwrap();
    true
}
