//! Export from moving partitions, verification, and bootstrap with another partition count.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use kiroa_storage::*;
use kiroa_trie::{Layout, StoreBuilder, fold_roots};
use kiroa_types::*;
use parking_lot::Mutex;
use proptest::{collection::vec, prelude::*, sample::Index};

struct Genesis(BTreeMap<Key, Value>);

impl GenesisSource for Genesis {
    fn estimate_record_count(&self) -> u64 {
        self.0.len() as u64
    }

    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        let mut records: Vec<_> = self.0.clone().into_iter().collect();
        records.retain(|(key, _)| partitioning.find_partition(key) == partition);
        sink(&records);
    }
}

fn create_key(index: u64) -> Key {
    Hash::digest(&index.to_le_bytes())
}

fn open_partition(
    disk: Arc<dyn Disk>,
    identity: Identity,
    genesis: Option<&dyn GenesisSource>,
) -> Recovered {
    write_bootstrap_marker(disk.clone(), &identity).unwrap();
    let options = Options {
        retained_block_count: 8,
        ..Options::for_tests()
    };
    match open(
        disk,
        &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
        &options,
        genesis,
    )
    .unwrap()
    {
        Opened::Recovered(recovered) => *recovered,
        Opened::Empty(_) => panic!("expected a bootstrap"),
    }
}

fn create_identity(partitioning: Partitioning, partition: u16, base: Header) -> Identity {
    Identity {
        cluster_id: Hash::ZERO,
        partition,
        replica: 0,
        partition_count: partitioning.partition_count(),
        base,
    }
}

/// One replica of each partition. If `is_moving`, each request for segments commits a block.
struct Cluster {
    partitioning: Partitioning,
    replicas: Vec<Recovered>,
    headers: Mutex<Vec<Header>>,
    is_moving: bool,
    is_corrupt: bool,
    target: ExportTarget,
}

impl Cluster {
    fn create(partition_count: usize, record_count: u64) -> Self {
        let records =
            (0..record_count).map(|index| (create_key(index), Value::from_counter(index + 1)));
        let genesis = Genesis(records.collect());
        let builder = StoreBuilder::new(Layout::new(Partitioning::new(1).unwrap(), 0, 1).unwrap());
        builder.load_genesis(&genesis).unwrap();
        let version = StateVersion::default();
        let root = builder
            .finish(version)
            .unwrap()
            .compute_root(version)
            .unwrap();
        let base = Header::from_genesis_root(fold_roots(&[root]).unwrap());
        let partitioning = Partitioning::new(partition_count).unwrap();
        let create_replica = |partition| {
            let identity = create_identity(partitioning, partition, base);
            open_partition(Arc::new(MemoryDisk::new()), identity, Some(&genesis))
        };
        Self {
            partitioning,
            replicas: (0..partition_count as u16).map(create_replica).collect(),
            headers: vec![base].into(),
            is_moving: false,
            is_corrupt: false,
            target: ExportTarget::Committed(0),
        }
    }

    fn commit_block(&self) {
        let mut headers = self.headers.lock();
        let base_version = headers.last().unwrap().version;
        let block_hash = create_key(base_version.height);
        let version = base_version.derive_child(&block_hash);
        let mut roots = Vec::new();
        for (Recovered { store, storage, .. }, partition) in self.replicas.iter().zip(0..) {
            let mut updates = UpdateListBuilder::default();
            for index in (0..30).map(|index| index * 11 + version.height) {
                if self.partitioning.find_partition(&create_key(index)) == partition {
                    updates.push_set(
                        &create_key(index),
                        &Value::from_counter(index % 3 * version.height),
                    );
                }
            }
            let write_set = store.resolve(base_version, &[updates.finish()]).unwrap();
            let record = BlockRecord {
                builds: vec![kiroa_types::BuildId(7)],
                version,
                base_version,
                block_hash,
                epoch: 1,
                write_set: write_set.encode(),
                write_set_digest: write_set.digest(),
                receipts: Default::default(),
            };
            storage.append(&[LogEntry::Block(record)], true).unwrap();
            store.stage(base_version, version, write_set).unwrap();
            roots.push(store.compute_root(version).unwrap());
        }
        let header = Header {
            version,
            block_hash,
            state_root: fold_roots(&roots).unwrap(),
            receipts_root: Hash::ZERO,
        };
        for (replica, subtree_root) in self.replicas.iter().zip(roots) {
            let entry = LogEntry::Commit(CommittedHeader {
                header,
                subtree_root,
            });
            replica.storage.append(&[entry], false).unwrap();
            replica.store.prune(version).unwrap();
        }
        headers.push(header);
    }

    fn export_to(&self, path: &Path) -> Result<Header, SnapshotError> {
        self.export_with_layout(path, ExportLayout::SingleFile)
    }

    fn export_partitions(&self, path: &Path, partitions: &[u16]) -> Result<Header, SnapshotError> {
        let layout = ExportLayout::Partitions {
            partitions: partitions.to_vec(),
            job_count: 3.try_into().unwrap(),
        };
        self.export_with_layout(path, layout)
    }

    fn export_with_layout(
        &self,
        path: &Path,
        layout: ExportLayout,
    ) -> Result<Header, SnapshotError> {
        let export = Export {
            source: self,
            partitioning: self.partitioning,
            runtime: "test-runtime",
            path,
            layout,
            report_progress: &|_, _, _| (),
        };
        export.write_snapshot()
    }
}

impl PieceSource for Cluster {
    fn find_target(&self) -> Result<ExportTarget, SnapshotError> {
        Ok(self.target)
    }

    fn fetch_piece(
        &self,
        partition: u16,
        request: TransferRequest,
        is_usable: &dyn Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece, String> {
        if self.is_moving && matches!(request, TransferRequest::Segments { .. }) {
            self.commit_block();
        }
        let _headers = self.headers.lock();
        let replica = &self.replicas[usize::from(partition)];
        let mut piece = replica.storage.serve(&replica.store, &request).unwrap();
        if let (TransferPiece::Segments { segments, .. }, true) = (&mut piece, self.is_corrupt) {
            let header = kiroa_trie::SegmentHeader::decode(&segments[0]).unwrap();
            let empty = kiroa_trie::encode_segments(
                header.range(),
                header.height(),
                &[],
                Default::default(),
            );
            segments[0] = empty.unwrap().remove(0).bytes;
        }
        Some(piece)
            .filter(is_usable)
            .ok_or("unusable piece".to_owned())
    }
}

fn verify_file(path: &Path, header: Header) -> Result<Snapshot, SnapshotError> {
    let snapshot = Snapshot::open(path)?;
    snapshot.verify(&header, &|_, _, _| ())?;
    Ok(snapshot)
}

fn get_fixture_path() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/snapshot-v3.bin")
}

/// Returns the file of one partition as the import of an earlier release wrote it.
fn remove_partition_roots(bytes: &[u8]) -> Vec<u8> {
    let (content, index_offset) = bytes.split_last_chunk().unwrap();
    let (records, index) = content.split_at(u64::from_le_bytes(*index_offset) as usize);
    let ((header, runtime, _, _, _), chunks) = postcard::take_from_bytes::<(
        Header,
        Option<String>,
        Option<Rules>,
        Vec<SubtreeRoot>,
        u16,
    )>(&index[12..index.len() - 4])
    .unwrap();
    let metadata = (header, runtime, Vec::<SubtreeRoot>::new(), 0u16);
    let index = [
        &index[..8],
        &2u32.to_le_bytes(),
        &postcard::to_stdvec(&metadata).unwrap(),
        chunks,
    ]
    .concat();
    let checksum = crc32fast::hash(&index).to_le_bytes();
    [records, &index, &checksum, index_offset].concat()
}

/// Opens a marked directory whose base snapshot has `bytes`, and returns its root. A refusal must
/// not be damage, and must change nothing.
fn load_base_file(identity: Identity, bytes: &[u8]) -> Result<SubtreeRoot, String> {
    let disk = MemoryDisk::new();
    disk.replace_files([(BASE_SNAPSHOT_NAME.to_owned(), bytes.to_vec())].into());
    write_bootstrap_marker(Arc::new(disk.clone()), &identity).unwrap();
    let files = disk.export_files();
    match open(
        Arc::new(disk.clone()),
        &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
        &Options::for_tests(),
        None,
    ) {
        Ok(Opened::Recovered(recovered)) => Ok(recovered.committed.subtree_root),
        Err(
            error @ StorageError::Bootstrap {
                is_snapshot_invalid: true,
                ..
            },
        ) if disk.export_files() == files => Err(error.to_string()),
        result => panic!("expected a state or an unchanged directory, got {result:?}"),
    }
}

#[test]
fn imported_file_is_loaded_only_by_its_own_partition() {
    let directory = tempfile::tempdir().unwrap();
    let (snapshot, partitioning) = (
        Snapshot::open(&get_fixture_path()).unwrap(),
        Partitioning::new(2).unwrap(),
    );
    let header = snapshot.get_header();
    let load_file = |partition, bytes: &[u8]| {
        load_base_file(create_identity(partitioning, partition, header), bytes)
    };
    let roots = [0, 1].map(|partition| {
        let path = directory.path().join(partition.to_string());
        snapshot
            .write_partition(partitioning, partition, &path)
            .unwrap();
        let bytes = fs::read(path).unwrap();
        let root = load_file(partition, &bytes).unwrap();
        let message = load_file(1 - partition, &bytes).unwrap_err();
        assert!(
            message.contains(&format!("holds partition {partition} of 2")),
            "{message}"
        );

        let bytes = remove_partition_roots(&bytes);
        assert_eq!(load_file(partition, &bytes), Ok(root));
        let message = load_file(1 - partition, &bytes).unwrap_err();
        assert!(
            message.contains("records of another partition"),
            "{message}"
        );
        let whole = create_identity(Partitioning::new(1).unwrap(), 0, header);
        let message = load_base_file(whole, &bytes).unwrap_err();
        assert!(message.contains("the records have state root"), "{message}");

        for name in ["snapshot-v1.bin", "snapshot-v2.bin", "snapshot-v3.bin"] {
            let bytes = fs::read(get_fixture_path().with_file_name(name)).unwrap();
            assert_eq!(load_file(partition, &bytes), Ok(root));
        }
        root
    });
    assert_eq!(fold_roots(&roots).unwrap(), header.state_root);
}

#[test]
fn damaged_base_snapshot_is_refused_and_keeps_the_marker() {
    let header = Snapshot::open(&get_fixture_path()).unwrap().get_header();
    let identity = create_identity(Partitioning::new(1).unwrap(), 0, header);
    let mut bytes = fs::read(get_fixture_path()).unwrap();
    bytes[20] ^= 1;
    for bytes in [&bytes[..], &bytes[..bytes.len() / 2]] {
        let message = load_base_file(identity, bytes).unwrap_err();
        assert!(message.contains("base.snapshot is damaged"), "{message}");
    }
}

#[test]
fn corrected_base_snapshot_is_loaded_with_the_promise_made_meanwhile() {
    let header = Snapshot::open(&get_fixture_path()).unwrap().get_header();
    let identity = create_identity(Partitioning::new(1).unwrap(), 0, header);
    let (memory_disk, options) = (MemoryDisk::new(), Options::for_tests());
    memory_disk.replace_files([(BASE_SNAPSHOT_NAME.to_owned(), vec![1])].into());
    let disk: Arc<dyn Disk> = Arc::new(memory_disk.clone());
    write_bootstrap_marker(disk.clone(), &identity).unwrap();
    for epoch in [4, 5] {
        open(
            disk.clone(),
            &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
            &options,
            None,
        )
        .unwrap_err();
        let mut receiver = open_without_base(
            disk.clone(),
            &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
            &options,
        )
        .unwrap();
        receiver.promise_epoch(epoch).unwrap();
    }
    let mut files = memory_disk.export_files();
    files.insert(
        BASE_SNAPSHOT_NAME.to_owned(),
        fs::read(get_fixture_path()).unwrap(),
    );
    memory_disk.replace_files(files);
    let Ok(Opened::Recovered(recovered)) = open(
        disk,
        &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
        &options,
        None,
    ) else {
        panic!("expected the base state");
    };
    assert_eq!(
        (recovered.committed.header, recovered.promised_epoch),
        (header, 5)
    );
}

#[test]
fn snapshot_of_a_moving_cluster_bootstraps_any_partition_count() {
    for (old_count, new_count) in [(1, 4), (4, 1), (2, 16)] {
        let directory = tempfile::tempdir().unwrap();
        let (mut cluster, path) = (
            Cluster::create(old_count, 300),
            directory.path().join("snapshot"),
        );
        cluster.is_moving = true;
        let header = cluster.export_to(&path).unwrap();
        assert!(header.version.height >= 4 && cluster.headers.lock().contains(&header));
        let snapshot = verify_file(&path, header).unwrap();

        let partitioning = Partitioning::new(new_count).unwrap();
        let bootstrap_partition = |partition: u16| {
            let data_directory = directory.path().join(partition.to_string());
            let disk = Arc::new(FileDisk::open(&data_directory).unwrap());
            let path = data_directory.join(BASE_SNAPSHOT_NAME);
            snapshot
                .write_partition(partitioning, partition, &path)
                .unwrap();
            let recovered =
                open_partition(disk, create_identity(partitioning, partition, header), None);
            assert!(!path.exists());
            assert_eq!(recovered.recent_headers, [header]);
            assert_eq!(recovered.storage.read_header(0).unwrap(), None);
            recovered.committed.subtree_root
        };
        let roots: Vec<_> = (0..new_count as u16).map(bootstrap_partition).collect();
        assert_eq!(fold_roots(&roots).unwrap(), header.state_root);
    }
}

#[test]
fn every_partition_count_writes_the_fixture() {
    for partition_count in [1, 4, 256] {
        let directory = tempfile::tempdir().unwrap();
        let (cluster, path) = (
            Cluster::create(partition_count, 10),
            directory.path().join("snapshot"),
        );
        cluster.commit_block();
        let header = cluster.export_to(&path).unwrap();
        let snapshot = verify_file(&get_fixture_path(), header).unwrap();
        assert_eq!(snapshot.get_runtime(), Some("test-runtime"));
        assert_eq!(snapshot.get_rules(), Some(&Rules::default()));
        let format_2 = verify_file(
            &get_fixture_path().with_file_name("snapshot-v2.bin"),
            header,
        )
        .unwrap();
        assert_eq!(format_2.get_runtime(), Some("test-runtime"));
        assert_eq!(format_2.get_rules(), None);
        let format_1 = verify_file(
            &get_fixture_path().with_file_name("snapshot-v1.bin"),
            header,
        );
        assert_eq!(format_1.unwrap().get_runtime(), None);
        assert!(fs::read(path).unwrap() == fs::read(get_fixture_path()).unwrap());
    }
}

#[test]
fn each_untrusted_header_field_is_named() {
    let header = Snapshot::open(&get_fixture_path()).unwrap().get_header();
    let (mut wrong, hash) = ([header; 5], Hash([0x11; 32]));
    wrong[0].version.height = 7;
    wrong[1].version.lineage = hash;
    wrong[2].state_root = hash;
    wrong[3].block_hash = hash;
    wrong[4].receipts_root = hash;
    let fields = [
        "height is 7",
        "lineage is 11",
        "state root is 11",
        "block hash is 11",
        "receipts root is 11",
    ];
    for (trusted, field) in wrong.into_iter().zip(fields) {
        let error = verify_file(&get_fixture_path(), trusted).err().unwrap();
        assert!(error.to_string().contains(field), "{error}");
    }
}

#[test]
fn file_with_valid_checksums_but_missing_records_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (snapshot, path) = (
        Snapshot::open(&get_fixture_path()).unwrap(),
        directory.path().join("half"),
    );
    snapshot
        .write_partition(Partitioning::new(2).unwrap(), 0, &path)
        .unwrap();
    fs::write(&path, remove_partition_roots(&fs::read(&path).unwrap())).unwrap();
    let result = verify_file(&path, snapshot.get_header());
    assert!(matches!(result, Err(SnapshotError::WrongRoot { .. })));
}

#[test]
fn failed_export_leaves_no_file_and_overwrites_none() {
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, path) = (Cluster::create(2, 100), directory.path().join("snapshot"));
    cluster.is_corrupt = true;
    assert!(matches!(
        cluster.export_to(&path),
        Err(SnapshotError::WrongRoot { .. })
    ));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);

    cluster.is_corrupt = false;
    fs::write(&path, "earlier").unwrap();
    assert!(
        cluster
            .export_to(&path)
            .unwrap_err()
            .to_string()
            .contains("already exists")
    );
    assert_eq!(fs::read(path).unwrap(), b"earlier");
}

#[test]
fn export_at_an_earlier_height_equals_the_export_at_that_time() {
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, path) = (Cluster::create(2, 300), directory.path());
    for height in 0..4 {
        cluster.export_to(&path.join(height.to_string())).unwrap();
        cluster.commit_block();
    }
    // The checkpoints are then newer than every exported height.
    for Recovered { storage, store, .. } in &cluster.replicas {
        while storage.step_checkpoint(store).unwrap() != CheckpointProgress::Completed {}
    }
    cluster.is_moving = true;
    for height in 0..4 {
        cluster.target = ExportTarget::Exact(height);
        let later_path = path.join(format!("later-{height}"));
        cluster.export_to(&later_path).unwrap();
        assert!(fs::read(later_path).unwrap() == fs::read(path.join(height.to_string())).unwrap());
    }
}

/// A source whose first piece of segments comes from a replica with smaller segments.
struct DividedCluster {
    cluster: Cluster,
}

impl PieceSource for DividedCluster {
    fn find_target(&self) -> Result<ExportTarget, SnapshotError> {
        Ok(ExportTarget::Committed(0))
    }

    fn fetch_piece(
        &self,
        partition: u16,
        request: TransferRequest,
        is_usable: &dyn Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece, String> {
        let mut piece = self.cluster.fetch_piece(partition, request, is_usable)?;
        if let TransferPiece::Segments {
            first_prefix: 0,
            segments,
            ..
        } = &mut piece
        {
            let (header, records) = kiroa_trie::decode_segment(&segments[0]).unwrap();
            let limits = kiroa_trie::SegmentLimits {
                max_segment_bytes: records.len() / 3,
                ..Default::default()
            };
            let parts =
                kiroa_trie::encode_segments(header.range(), header.height(), records, limits);
            *segments = vec![parts.unwrap().remove(0).bytes];
        }
        Ok(piece)
    }
}

#[test]
fn export_continues_from_a_replica_with_other_segments() {
    let directory = tempfile::tempdir().unwrap();
    let [expected_path, path] = ["expected", "actual"].map(|name| directory.path().join(name));
    let cluster = Cluster::create(2, 300);
    cluster.export_to(&expected_path).unwrap();
    let source = DividedCluster { cluster };
    let export = Export {
        source: &source,
        partitioning: source.cluster.partitioning,
        runtime: "test-runtime",
        path: &path,
        layout: ExportLayout::SingleFile,
        report_progress: &|_, _, _| (),
    };
    export.write_snapshot().unwrap();
    assert!(fs::read(path).unwrap() == fs::read(expected_path).unwrap());
}

#[test]
fn partition_files_of_separate_exports_are_verified_alone_and_together() {
    let directory = tempfile::tempdir().unwrap();
    let (mut cluster, path) = (Cluster::create(4, 300), directory.path().join("parts"));
    cluster.is_moving = true;
    let header = cluster.export_partitions(&path, &[2]).unwrap();
    assert_eq!(
        verify_file(&path, header)
            .unwrap()
            .list_missing_partitions(),
        [0, 1, 3]
    );
    cluster.target = ExportTarget::Exact(header.version.height);
    cluster.export_partitions(&path, &[3, 0, 1]).unwrap();
    let snapshot = verify_file(&path, header).unwrap();
    assert_eq!(snapshot.list_missing_partitions(), []);

    let [joined_path, single_path] = ["joined", "single"].map(|name| directory.path().join(name));
    snapshot
        .write_partition(Partitioning::new(1).unwrap(), 0, &joined_path)
        .unwrap();
    cluster.export_to(&single_path).unwrap();
    assert!(fs::read(joined_path).unwrap() == fs::read(single_path).unwrap());

    cluster.target = ExportTarget::Committed(0);
    fs::remove_file(path.join("partition-1.snapshot")).unwrap();
    cluster.export_partitions(&path, &[1]).unwrap();
    let message = Snapshot::open(&path).err().unwrap().to_string();
    assert!(message.contains("not of the same snapshot"), "{message}");
}

#[test]
fn node_loads_only_its_own_partition_file_with_the_right_records() {
    let directory = tempfile::tempdir().unwrap();
    let (cluster, path) = (Cluster::create(2, 300), directory.path());
    let header = cluster.export_partitions(path, &[0, 1]).unwrap();
    let open_with_file = |partition, bytes: &[u8]| {
        let disk = MemoryDisk::new();
        disk.replace_files([(BASE_SNAPSHOT_NAME.to_owned(), bytes.to_vec())].into());
        let identity = create_identity(cluster.partitioning, partition, header);
        write_bootstrap_marker(Arc::new(disk.clone()), &identity).unwrap();
        open(
            Arc::new(disk),
            &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
            &Options::for_tests(),
            None,
        )
        .map_err(|error| error.to_string())
    };
    let mut bytes = fs::read(path.join("partition-1.snapshot")).unwrap();
    assert!(matches!(
        open_with_file(1, &bytes),
        Ok(Opened::Recovered(_))
    ));
    assert!(
        open_with_file(0, &bytes)
            .unwrap_err()
            .contains("holds partition 1 of 2")
    );

    // XOR with the CRC-32 polynomial changes the first value and keeps the chunk's checksum.
    for (byte, mask) in bytes[8 + 33..]
        .iter_mut()
        .zip([0x41, 0x06, 0x71, 0xdb, 0x01])
    {
        *byte ^= mask;
    }
    assert!(
        open_with_file(1, &bytes)
            .unwrap_err()
            .contains("the records have state root")
    );
    fs::write(path.join("partition-1.snapshot"), bytes).unwrap();
    let result = verify_file(&path.join("partition-1.snapshot"), header);
    assert!(matches!(result, Err(SnapshotError::WrongRoot { .. })));
}

proptest! {
    #[test]
    fn mutated_or_truncated_file_never_verifies_with_other_records(
        offset: Index,
        replacement in vec(any::<u8>(), 0..9),
        is_truncated: bool,
    ) {
        let original = fs::read(get_fixture_path()).unwrap();
        let (mut bytes, offset) = (original.clone(), offset.index(original.len()));
        bytes[offset..].iter_mut().zip(replacement).for_each(|(byte, new)| *byte = new);
        // With a correct checksum, mutations of the index reach its decoder.
        let index_start = u64::from_le_bytes(*original.last_chunk().unwrap()) as usize;
        let index_end = bytes.len() - 12;
        let checksum = crc32fast::hash(&bytes[index_start..index_end]);
        bytes[index_end..][..4].copy_from_slice(&checksum.to_le_bytes());
        bytes.truncate(if is_truncated { offset } else { usize::MAX });

        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, &bytes).unwrap();
        let header = Snapshot::open(&get_fixture_path()).unwrap().get_header();
        if let Ok(snapshot) = verify_file(file.path(), header) {
            prop_assert_eq!(snapshot.get_header(), header);
            prop_assert_eq!(&bytes[..index_start], &original[..index_start]);
        }
    }
}
