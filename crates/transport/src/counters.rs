//! Traffic totals.

use std::sync::atomic::{AtomicU64, Ordering};

use kiroa_protocol::Metrics;

#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Ordering::Relaxed);
    }
}

macro_rules! define_counters {
    ($($field:ident: $help:literal,)*) => {
        #[derive(Debug, Default)]
        pub(crate) struct Counters {
            $(pub(crate) $field: Counter,)*
        }

        impl Counters {
            pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
                $(metrics.add_counter(
                    concat!("transport_", stringify!($field)),
                    $help,
                    self.$field.0.load(Ordering::Relaxed),
                );)*
            }
        }
    };
}

define_counters! {
    sent_frames: "Frames written to peers.",
    sent_bytes: "Bytes written to peers, before encryption.",
    received_frames: "Frames read from peers.",
    received_bytes: "Bytes read from peers, after decryption.",
    dropped_frames: "Frames dropped for a missing connection or a full queue.",
    connects: "Peer connections established.",
    failed_dials: "Attempts to open a TCP connection to a peer that failed.",
    refused_connections: "Inbound connections that failed authentication or exceeded a limit.",
    injected_tail_delays: "Frames that fault injection made late.",
    injected_stalls: "Stalls that fault injection applied to a connection in use.",
    injected_drops: "Frames that fault injection discarded.",
}
