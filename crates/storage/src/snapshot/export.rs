//! Writing downloaded partitions to verified snapshot files.

use std::{num::NonZeroUsize, path::Path};

use kiroa_types::{Header, Partitioning, SubtreeRoot};
use rayon::prelude::*;

use super::{
    ExportTarget, Metadata, PieceSource, Progress, SnapshotError, check_root,
    download::{Spool, download_partitions, fetch_header, fetch_rules},
    get_partition_path, wrap_io,
    writer::SnapshotWriter,
};
use crate::{error::Result, new_file::get_parent};

/// The files of an export.
#[derive(Clone, Debug)]
pub enum ExportLayout {
    /// One file.
    SingleFile,
    /// A directory with the file `partition-N.snapshot` for each exported partition.
    Partitions {
        /// The distinct partitions to export; not empty. Other exports of the same height may
        /// add the rest.
        partitions: Vec<u16>,
        /// The number of partitions that are written at a time.
        job_count: NonZeroUsize,
    },
}

/// The parameters of an export. It needs space at `path` for twice the snapshot.
pub struct Export<'a> {
    /// The cluster's replicas.
    pub source: &'a dyn PieceSource,
    /// The cluster's partitioning.
    pub partitioning: Partitioning,
    /// The cluster's `Runtime::name`.
    pub runtime: &'a str,
    /// The file or directory to write.
    pub path: &'a Path,
    /// What `path` is.
    pub layout: ExportLayout,
    /// Receives the progress.
    pub report_progress: &'a Progress<'a>,
}

impl Export<'_> {
    /// Writes a snapshot that reaches the target of the source, verified against its height's
    /// state root, and returns its header. It overwrites no file.
    pub fn write_snapshot(&self) -> Result<Header, SnapshotError> {
        match &self.layout {
            ExportLayout::SingleFile => self.write_single_file(),
            ExportLayout::Partitions {
                partitions,
                job_count,
            } => self.write_partition_files(partitions, job_count.get()),
        }
    }

    fn write_single_file(&self) -> Result<Header, SnapshotError> {
        let mut writer = SnapshotWriter::create(self.path)?;
        let partitions = Vec::from_iter(0..self.partitioning.partition_count());
        let target = self.source.find_target()?;
        let (header, spools) = self.download(target, &partitions, get_parent(self.path))?;
        let mut roots = Vec::new();
        for spool in spools {
            (self.report_progress)("writing", roots.len() as u64, partitions.len() as u64);
            roots.push(spool.write_records(&header, &mut |it| writer.append_records(it))?);
        }
        check_root(&header, &roots)?;
        writer.finish(self.build_metadata(header, 0, Vec::new())?, 0)?;
        Ok(header)
    }

    fn write_partition_files(
        &self,
        partitions: &[u16],
        job_count: usize,
    ) -> Result<Header, SnapshotError> {
        // The directory appears with its files, so that an interruption leaves nothing.
        let existing_directory = self.path.ancestors().find(|it| it.exists());
        let existing_directory = existing_directory.unwrap_or(Path::new("."));
        let create_writer = |&partition: &u16| {
            SnapshotWriter::create_in(
                existing_directory,
                &get_partition_path(self.path, partition),
            )
        };
        let mut writers: Vec<_> = partitions
            .iter()
            .map(create_writer)
            .collect::<Result<_, _>>()?;
        let target = self.source.find_target()?;
        let (header, mut spools) = self.download(target, partitions, existing_directory)?;
        let mut computed_roots = Vec::new();
        for writers in writers.chunks_mut(job_count) {
            (self.report_progress)(
                "writing",
                computed_roots.len() as u64,
                partitions.len() as u64,
            );
            let jobs = spools.par_drain(..writers.len()).zip(writers);
            let roots = jobs.map(|(spool, writer)| {
                spool.write_records(&header, &mut |it| writer.append_records(it))
            });
            computed_roots.extend(roots.collect::<Result<Vec<_>, _>>()?);
        }
        let find_root = |partition| match partitions.iter().position(|&other| other == partition) {
            Some(index) => Ok(computed_roots[index]),
            None => self.find_root(partition, header, existing_directory),
        };
        let roots = (0..self.partitioning.partition_count()).map(find_root);
        let metadata =
            self.build_metadata(header, partitions[0], roots.collect::<Result<_, _>>()?)?;
        check_root(&header, &metadata.partition_roots)?;
        kiroa_types::create_durable_directory(self.path).map_err(wrap_io("create", self.path))?;
        (writers.into_par_iter().zip(partitions))
            .try_for_each(|(writer, &partition)| writer.finish(metadata.clone(), partition))?;
        Ok(header)
    }

    /// Returns the root at `header` of a `partition` that is not exported. The child of a split has no
    /// root in the headers that it has copied, so its records are then downloaded and hashed.
    fn find_root(
        &self,
        partition: u16,
        header: Header,
        spool_directory: &Path,
    ) -> Result<SubtreeRoot, SnapshotError> {
        let height = header.version.height;
        let root = fetch_header(self.source, partition, height)?.subtree_root;
        if root != SubtreeRoot::UNKNOWN {
            return Ok(root);
        }
        let (_, spools) =
            self.download(ExportTarget::Exact(height), &[partition], spool_directory)?;
        spools[0].write_records(&header, &mut |_| Ok(()))
    }

    fn download(
        &self,
        target: ExportTarget,
        partitions: &[u16],
        spool_directory: &Path,
    ) -> Result<(Header, Vec<Spool<'_>>), SnapshotError> {
        let create_spool = |&partition: &u16| {
            let layout = kiroa_trie::Layout::new(self.partitioning, partition, 1)?;
            Spool::create(self.source, target, layout, spool_directory)
        };
        let mut spools: Vec<_> = partitions.iter().map(create_spool).collect::<Result<_>>()?;
        let header = download_partitions(&mut spools, target, self.report_progress)?;
        Ok((header, spools))
    }

    /// Fetches the rules from `partition`, whose records were exported.
    fn build_metadata(
        &self,
        header: Header,
        partition: u16,
        partition_roots: Vec<SubtreeRoot>,
    ) -> Result<Metadata, SnapshotError> {
        Ok(Metadata {
            header,
            runtime: Some(self.runtime.to_owned()),
            rules: Some(fetch_rules(self.source, partition, header.version.height)?),
            partition_roots,
        })
    }
}
