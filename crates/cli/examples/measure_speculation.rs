//! Compares submitting a block with speculating and then finalizing it.
//!
//! Usage: `measure_speculation CLUSTER_DIRECTORY BLOCK_FILE`, on a running cluster at height 0.
//! Blocks alternate between the two methods. The last header goes to standard output, for
//! comparison with `kiroa reference`.

use std::{
    collections::BTreeMap,
    fs::File,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use kiroa_client::{Client, ClientOptions};
use kiroa_types::BlockReader;

const INTERVAL: Duration = Duration::from_millis(100);

#[tokio::main]
async fn main() -> Result<()> {
    let get_argument = |index| {
        (std::env::args().nth(index)).context("expected a cluster directory and a block file")
    };
    let client = Client::open(get_argument(1)?, ClientOptions::default())?;
    let mut header = client.wait_until_ready().await?.committed;
    client.prepare_uploads().await?;
    let mut latencies = BTreeMap::<_, Vec<Duration>>::new();
    for block in BlockReader::new(File::open(get_argument(2)?)?)? {
        let block = block?;
        tokio::time::sleep(INTERVAL).await;
        let mut start = Instant::now();
        let (call, result) = if block.context().height % 2 == 0 {
            ("submit", client.commit_block(block).await?)
        } else {
            let version = client.speculate_block(block, None).await?.header.version;
            latencies
                .entry("speculate")
                .or_default()
                .push(start.elapsed());
            tokio::time::sleep(INTERVAL).await;
            start = Instant::now();
            ("finalize", client.finalize_version(version).await?)
        };
        latencies.entry(call).or_default().push(start.elapsed());
        header = result.header;
    }
    for (call, mut samples) in latencies {
        samples.sort();
        let [min, p50, p90, max] =
            [0, 50, 90, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
        println!("{call:9} min {min:.1?}, p50 {p50:.1?}, p90 {p90:.1?}, max {max:.1?}");
    }
    println!(
        "height {}, root {}",
        header.version.height, header.state_root
    );
    Ok(())
}
