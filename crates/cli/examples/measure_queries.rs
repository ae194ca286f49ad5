//! Measures record queries with verified proofs on a running cluster, for example while
//! `kiroa bench --dir` loads it. See `--help`.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::Parser;
use kiroa_client::{Client, ClientOptions};
use kiroa_types::Hash;

#[derive(Parser)]
struct Options {
    /// The cluster directory.
    directory: PathBuf,
    /// Number of queries in flight.
    #[arg(long, default_value_t = 1)]
    concurrency: u64,
    /// Random keys in each query. They are absent, and their proofs cost as much as others.
    #[arg(long, default_value_t = 1)]
    keys: u64,
    /// Queries the version this many blocks below the latest.
    #[arg(long, default_value_t = 0)]
    age: u64,
    /// Length of the measurement.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

async fn run_queries(client: &Client, options: &Options, task_index: u64) -> Result<Vec<Duration>> {
    let (deadline, mut latencies) = (Instant::now() + options.duration, Vec::new());
    while Instant::now() < deadline {
        let seed = [task_index, latencies.len() as u64].map(u64::to_le_bytes);
        let derive_key =
            |index: u64| Hash::digest_parts(&[seed.as_flattened(), &index.to_le_bytes()]);
        let keys: Vec<_> = (0..options.keys).map(derive_key).collect();
        let height = match options.age {
            0 => None,
            age => {
                let (header, _) = client.get_records(&keys[..1], None).await?;
                Some(header.version.height.saturating_sub(age))
            }
        };
        let start = Instant::now();
        client.get_records(&keys, height).await?;
        latencies.push(start.elapsed());
    }
    Ok(latencies)
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let client = Client::open(&options.directory, ClientOptions::default())?;
    client.wait_until_ready().await?;
    let tasks = (0..options.concurrency).map(|index| run_queries(&client, &options, index));
    let mut latencies = futures::future::try_join_all(tasks).await?.concat();
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let rate = (latencies.len() as u64 * options.keys) as f64 / options.duration.as_secs_f64();
    println!("{rate:.0} proofs/s; query p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    Ok(())
}
