//! Binds a summary, a program or a relocation to the keys that its sender declared.
//!
//! These refer to keys by position, so a host that declares other keys must not use them. From
//! protocol 7 on they may begin with [`KEY_DIGEST_TAG`] and a [`KeyDigest`] as a little-endian `u64`.

use std::hash::{BuildHasher, Hasher};

use bytes::Bytes;
use foldhash::quality::FixedState;
use kiroa_types::Key;

/// The first protocol version that has key digests.
pub const KEY_DIGEST_PROTOCOL_VERSION: u16 = 7;

/// As a count of transactions it exceeds the limit, and no program has its first byte.
const KEY_DIGEST_TAG: [u8; 4] = [0xff, 0xff, 0xff, 0xfe];

/// A digest of declared keys and modes in their order. Only processes of one build compare them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyDigest(pub u64);

impl KeyDigest {
    /// Adds `key` with `index` to the digest, or removes it again. A placeholder can thus be replaced
    /// without the other keys.
    #[inline]
    pub fn toggle_key(&mut self, index: u32, key: &Key) {
        let mut hasher = FixedState::default().build_hasher();
        hasher.write_u32(index);
        hasher.write(&key.0);
        self.0 ^= hasher.finish();
    }
}

/// Returns `payload` with `digest`, if there is one.
pub fn attach_key_digest(digest: Option<KeyDigest>, payload: Bytes) -> Bytes {
    match digest {
        Some(digest) => [&KEY_DIGEST_TAG[..], &digest.0.to_le_bytes(), &payload]
            .concat()
            .into(),
        None => payload,
    }
}

/// Reverses [`attach_key_digest`].
pub fn split_key_digest(bytes: &Bytes) -> (Option<KeyDigest>, Bytes) {
    match (bytes.strip_prefix(&KEY_DIGEST_TAG)).and_then(<[u8]>::split_first_chunk) {
        Some((digest, payload)) => (
            Some(KeyDigest(u64::from_le_bytes(*digest))),
            bytes.slice(bytes.len() - payload.len()..),
        ),
        None => (None, bytes.clone()),
    }
}
