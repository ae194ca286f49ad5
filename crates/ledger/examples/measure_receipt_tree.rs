//! Prints the time that one thread takes for the receipt tree of each block of a block file.

use std::{error::Error, fs::File, io::BufReader, time::Instant};

use kiroa_ledger::ReceiptTree;
use kiroa_types::{BlockReader, Hash};

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("expected a block file")?;
    for block in BlockReader::new(BufReader::new(File::open(path)?))? {
        let (block, started_at) = (block?, Instant::now());
        let statuses = vec![0; block.transaction_count()];
        let commitment = ReceiptTree::new(&block, &statuses, Hash::ZERO).compute_commitment();
        let (count, elapsed) = (statuses.len(), started_at.elapsed());
        println!("{count} transactions  {elapsed:.2?}  {commitment}");
    }
    Ok(())
}
