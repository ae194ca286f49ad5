//! The metrics of the store's memory and of its segment files.

use kiroa_protocol::Metrics;
use kiroa_storage::Storage;
use kiroa_trie::Store;

pub(crate) fn collect_store_metrics(store: &Store, storage: &Storage, metrics: &mut Metrics) {
    let usage = store.get_memory_usage();
    for (part, byte_count) in [
        ("resident", usage.resident_bytes),
        ("index", usage.index_bytes),
        ("overlay", usage.overlay_bytes),
        ("cache", usage.cache_bytes),
    ] {
        let help = "Memory of the records and hashes, without the retained versions.";
        (metrics.add_gauge("store_bytes", help, byte_count)).add_label("part", part);
    }
    let help = "The part of storage.memory_bytes that bounds the sum of store_bytes.";
    metrics.add_gauge("store_limit_bytes", help, storage.options().memory_bytes);
    let help = "Size of the segment files.";
    metrics.add_gauge("segment_bytes", help, storage.count_segment_bytes());
    let counts = store.get_read_counts();
    for (name, help, value) in [
        (
            "bucket_reads",
            "Buckets that were read from segment files.",
            counts.bucket_count,
        ),
        (
            "bucket_read_bytes",
            "Size of those buckets.",
            counts.byte_count,
        ),
        (
            "imported_buckets",
            "Buckets that another replica has read and sent.",
            counts.imported_count,
        ),
        (
            "merged_bytes",
            "Bytes that merges have written to segment files.",
            storage.count_merged_bytes(),
        ),
    ] {
        metrics.add_counter(name, help, value);
    }
}
