//! A host bundle that is copied over a used directory never adopts or destroys another cluster's state.

use std::collections::BTreeMap;

use kiroa_storage::*;
use kiroa_types::{Hash, Header};

use crate::{formats::read_fixture, harness::*};

type Files = BTreeMap<String, Vec<u8>>;

/// Returns a disk with `files`, overwritten by the data directory of a bundle for `identity`.
fn install_bundle(mut files: Files, identity: &Identity) -> MemoryDisk {
    let disk = MemoryDisk::new();
    write_bootstrap_marker(share_disk(&disk), identity).unwrap();
    files.extend(disk.export_files());
    disk.replace_files(files);
    disk
}

/// Asserts that `disk` is refused unchanged and not as damaged, with an error that contains `expected`.
#[track_caller]
fn assert_refused(disk: &MemoryDisk, identity: &Identity, expected: &str) {
    let (files, options) = (disk.export_files(), Options::for_tests());
    let Err(error) = open(
        share_disk(disk),
        &ReplicaConfig::new(*identity, 3, Default::default()),
        &options,
        Some(&CHAIN.genesis),
    ) else {
        panic!("expected a refusal with `{expected}`");
    };
    assert!(
        !error.is_unreadable() && error.to_string().contains(expected),
        "{error}"
    );
    assert!(disk.export_files() == files);
}

/// Returns the identities of a new cluster with the same base, and of one with a later base.
fn list_new_identities() -> [Identity; 2] {
    [CHAIN.identity.base, CHAIN.headers[1].header].map(|base: Header| Identity {
        cluster_id: Hash::ZERO,
        base,
        ..CHAIN.identity
    })
}

#[test]
fn bundle_of_another_cluster_is_refused_beside_any_used_files() {
    let files = create_replica(12).0.export_files();
    let (mut without_manifest, mut with_damage) = (files.clone(), files.clone());
    without_manifest.remove("manifest");
    with_damage.get_mut("manifest").unwrap()[20] ^= 1;
    let empty_disk = MemoryDisk::new();
    open_receiver(&empty_disk)
        .unwrap()
        .promise_epoch(3)
        .unwrap();
    for mut files in [
        files,
        without_manifest,
        with_damage,
        empty_disk.export_files(),
        create_replica(0).0.export_files(),
        read_fixture(1),
        read_fixture(2),
    ] {
        files.insert(BASE_SNAPSHOT_NAME.to_owned(), vec![1]);
        for identity in list_new_identities() {
            let disk = install_bundle(files.clone(), &identity);
            assert_refused(&disk, &identity, "move this directory away");
        }
    }
}

#[test]
fn identity_of_another_cluster_is_refused_without_its_marker() {
    let [same_base, later_base] = list_new_identities();
    for (files, identity, expected) in [
        (
            create_replica(12).0.export_files(),
            same_base,
            "has cluster id",
        ),
        (read_fixture(2), later_base, "has base height 0"),
    ] {
        let disk = install_bundle(files, &identity);
        disk.remove_file("bootstrap").unwrap();
        assert_refused(&disk, &identity, expected);
    }
}

#[test]
fn bundle_of_the_same_cluster_keeps_the_state() {
    let upgraded_disk = MemoryDisk::new();
    upgraded_disk.replace_files(read_fixture(2));
    open_disk(&upgraded_disk).unwrap();
    for (disk, height) in [(create_replica(12).0, 12), (upgraded_disk, 2)] {
        let disk = install_bundle(disk.export_files(), &CHAIN.identity);
        let Ok(Opened::Recovered(recovered)) = open_disk(&disk) else {
            panic!("expected a state");
        };
        assert_eq!(recovered.committed, CHAIN.headers[height]);
        assert!(!has_bootstrap_marker(share_disk(&disk)).unwrap());
    }
}
