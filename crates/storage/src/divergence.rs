//! The file that records a [`Divergence`]. It belongs to no state, so a transfer, a quarantine and
//! a recovery all leave it in place.

use std::sync::Arc;

use kiroa_types::{Divergence, Hash};
use serde::{Deserialize, Serialize};

use crate::{Disk, directory::Directory, error::Result, sealed::SealedFile};

#[derive(Serialize, Deserialize)]
struct DivergenceFile {
    cluster_id: Hash,
    divergence: Divergence,
}

impl SealedFile for DivergenceFile {
    const NAME: &'static str = "divergence";
    const MAGIC: &'static [u8; 8] = b"KIROADIV";
}

/// Durably records `divergence` for the cluster with `cluster_id`.
pub fn store_divergence(
    disk: Arc<dyn Disk>,
    cluster_id: Hash,
    divergence: Divergence,
) -> Result<()> {
    let file = DivergenceFile {
        cluster_id,
        divergence,
    };
    file.write_to(&Directory::new(disk))
}

/// Returns what [`store_divergence`] has recorded for `cluster_id`. A damaged file still proves a
/// divergence, which then stops every height.
pub fn read_divergence(disk: Arc<dyn Disk>, cluster_id: Hash) -> Result<Option<Divergence>> {
    match DivergenceFile::read_from(&Directory::new(disk)) {
        Ok(file) => Ok((file.filter(|it| it.cluster_id == cluster_id)).map(|it| it.divergence)),
        Err(error) if error.is_damage() => Ok(Some(Divergence {
            height: 0,
            detail: format!("a replica has recorded a divergence, but not its height: {error}"),
        })),
        Err(error) => Err(error),
    }
}
