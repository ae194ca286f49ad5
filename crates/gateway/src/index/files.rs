//! Verifies what `fjall` trusts in the files of a database. It runs before `fjall` opens them,
//! because `fjall` deletes the tables that a manifest omits, and compacts the others.
//!
//! It reads the manifests, the journals, and only a few blocks of each table. `fjall` verifies the
//! checksum of every other block when it reads that block.

use std::{
    fs::{self, File},
    io::{self, BufReader, ErrorKind, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use lsm_tree::{Cache, Checksum, SeqNo, Table, checksum::ChecksummedWriter};

use super::{IndexError, layout::KeyOwner};

/// The keyspace in which `fjall` has the names and options of the others.
const META_KEYSPACE: &str = "0";
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
const END_MAGIC: [u8; 4] = *b"FJL\x03";
/// `fjall` panics at twice this sequence number.
const MAX_SEQUENCE_NUMBER: SeqNo = 1 << 62;

/// A file that fails its verification.
struct Damage {
    path: PathBuf,
    cause: io::Error,
}

fn verify_path<T>(path: &Path, verify: impl FnOnce(&Path) -> io::Result<T>) -> Result<T, Damage> {
    verify(path).map_err(|cause| Damage {
        path: path.to_owned(),
        cause,
    })
}

fn ensure_valid(is_valid: bool, message: &str) -> io::Result<()> {
    (is_valid.then_some(())).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, message))
}

fn verify_owner(found: Option<KeyOwner>, expected: KeyOwner) -> io::Result<()> {
    let is_valid = found.is_none_or(|it| it == expected);
    ensure_valid(is_valid, "it has the keys of another database")
}

/// Lists `directory`, which may be missing.
fn list_directory(directory: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(directory) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|it| Ok(it?.path())).collect(),
    }
}

fn parse_id(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.parse().ok()
}

fn read_array<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

/// Returns whether the creation of the database at `path` has reached a keyspace for entries.
pub(super) fn has_keyspace(path: &Path) -> io::Result<bool> {
    for keyspace in list_directory(&path.join("keyspaces"))? {
        if keyspace.is_dir()
            && !keyspace.ends_with(META_KEYSPACE)
            && keyspace.join("current").try_exists()?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Compares the manifest, which lists the tables of `keyspace`, with its checksum in `current`.
/// Returns its version.
fn verify_manifest(keyspace: &Path) -> Result<u64, Damage> {
    let (version, checksum) = verify_path(&keyspace.join("current"), |path| {
        let mut file = File::open(path)?;
        let version = u64::from_le_bytes(read_array(&mut file)?);
        Ok((version, u128::from_le_bytes(read_array(&mut file)?)))
    })?;
    verify_path(&keyspace.join(format!("v{version}")), |path| {
        let mut hasher = ChecksummedWriter::new(io::sink());
        hasher.write_all(&fs::read(path)?)?;
        let is_valid = hasher.checksum().into_u128() == checksum;
        ensure_valid(is_valid, "its checksum differs from that in `current`").map(|()| version)
    })
}

/// Verifies that the table at `path` has the id in its name, and the keys of `owner`.
fn verify_table(path: &Path, owner: Option<KeyOwner>, cache: &Arc<Cache>) -> io::Result<()> {
    ensure_valid(!path.is_dir(), "it is a directory")?;
    let (checksum, cache) = (Checksum::from_raw(0), cache.clone());
    // A crash can leave an incomplete table. `fjall` refuses it only if the manifest lists it.
    let Ok(table) = Table::recover(path.to_owned(), checksum, 0, 0, cache, None, false, false)
    else {
        return Ok(());
    };
    let is_valid = parse_id(path).is_none_or(|it| it == table.id());
    ensure_valid(is_valid, "its table id differs from its name")?;
    let key_range = &table.metadata.key_range;
    let found = (KeyOwner::from_key(key_range.min()))
        .or_else(|| KeyOwner::from_key(key_range.max()))
        .or_else(|| {
            let mut entries = table.iter().map_while(Result::ok);
            entries.find_map(|it| KeyOwner::from_key(&it.key.user_key))
        });
    owner.map_or(Ok(()), |it| verify_owner(found, it))
}

/// Verifies the sequence numbers, which no checksum covers, and the first key that has an owner.
/// Only complete batches count, because a crash can tear the last one.
fn verify_batches(reader: &mut BufReader<File>, owner: KeyOwner) -> io::Result<()> {
    let (mut sequence_number, mut found) = (0, None);
    loop {
        match read_array(reader)? {
            [START_TAG] => {
                let [_, _, _, _, bytes @ ..] = read_array::<12>(reader)?;
                sequence_number = SeqNo::from_le_bytes(bytes);
            }
            [ITEM_TAG] => {
                // The value's type, its compression and the keyspace's id.
                reader.seek_relative(10)?;
                let key_length = u16::from_le_bytes(read_array(reader)?);
                // The value's length before its compression.
                reader.seek_relative(4)?;
                let value_length = u32::from_le_bytes(read_array(reader)?);
                if found.is_some() {
                    reader.seek_relative(key_length.into())?;
                } else {
                    let mut key = vec![0; key_length.into()];
                    reader.read_exact(&mut key)?;
                    found = KeyOwner::from_key(&key);
                }
                reader.seek_relative(value_length.into())?;
            }
            [END_TAG] if read_array::<12>(reader)?.ends_with(&END_MAGIC) => {
                let is_valid = sequence_number < MAX_SEQUENCE_NUMBER;
                ensure_valid(is_valid, "the sequence number of a batch is too high")?;
                verify_owner(found, owner)?;
            }
            _ => return Ok(()),
        }
    }
}

fn verify_journal(path: &Path, owner: KeyOwner) -> io::Result<()> {
    match verify_batches(&mut BufReader::new(File::open(path)?), owner) {
        Err(cause) if cause.kind() == ErrorKind::UnexpectedEof => Ok(()),
        result => result,
    }
}

fn verify_files(directory: &Path, owner: KeyOwner) -> Result<(), Damage> {
    if !verify_path(directory, has_keyspace)? {
        return Ok(());
    }
    // Without this file, `fjall` creates a database over the old one.
    verify_path(&directory.join("version"), |it| fs::metadata(it))?;
    let keyspaces = directory.join("keyspaces");
    // Version 0 names no keyspace, so `fjall` removes the others, or was interrupted in doing so.
    let has_names = verify_manifest(&keyspaces.join(META_KEYSPACE))? > 0;
    // Table ids repeat across keyspaces, so nothing may be cached.
    let cache = Arc::new(Cache::with_capacity_bytes(0));
    for keyspace in verify_path(&keyspaces, list_directory)? {
        if !keyspace.is_dir() {
            continue;
        }
        verify_path(&keyspace, |path| {
            ensure_valid(parse_id(path).is_some(), "its name is not a keyspace id")
        })?;
        let is_meta = keyspace.ends_with(META_KEYSPACE);
        if has_names && !is_meta {
            verify_manifest(&keyspace)?;
        }
        for table in verify_path(&keyspace.join("tables"), list_directory)? {
            verify_path(&table, |it| {
                verify_table(it, (!is_meta).then_some(owner), &cache)
            })?;
        }
    }
    for path in verify_path(directory, list_directory)? {
        if path.extension().is_some_and(|it| it == "jnl") {
            verify_path(&path, |it| verify_journal(it, owner))?;
        }
    }
    Ok(())
}

/// Verifies the files of the database in `directory`, which has the keys of `owner`, or is missing.
pub(super) fn verify_database(directory: &Path, owner: KeyOwner) -> Result<(), IndexError> {
    verify_files(directory, owner).map_err(|Damage { path, cause }| match cause.kind() {
        ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound => {
            IndexError::Damaged {
                directory: directory.to_owned(),
                path,
                cause,
            }
        }
        _ => IndexError::from_database(&path, cause),
    })
}
