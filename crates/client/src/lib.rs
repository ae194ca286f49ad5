//! The Rust client of a Kiroa cluster.
//!
//! A [`Client`] follows the active coordinator and retries until its timeout. Queries verify
//! their proofs. [`Client::start_submitter`] commits a sequence of blocks across failovers. It
//! uploads large blocks straight to the shards if it can reach them.
//!
//! ```no_run
//! # async fn submit(block: kiroa_types::Block) -> Result<(), kiroa_client::ClientError> {
//! use kiroa_client::{Client, ClientOptions, SubmitOptions};
//!
//! let client = Client::open("cluster", ClientOptions::default())?;
//! let (blocks, mut commits) = client.start_submitter(SubmitOptions::default());
//! blocks.send(block.into()).await.ok();
//! drop(blocks);
//! while let Some(commit) = commits.recv().await {
//!     println!("{}", commit?.result.header.state_root);
//! }
//! # Ok(())
//! # }
//! ```

mod causes;
mod check;
mod client;
mod connection;
mod directory;
mod discovery;
mod error;
mod feed;
mod jobs;
mod leader;
mod nodes;
mod preload;
mod queries;
mod request_body;
mod sender;
mod speculation;
mod submitter;
mod task;

pub use check::{CheckOptions, CheckReport, TransactionCheck};
pub use client::{Client, ClientOptions};
pub use error::ClientError;
pub use feed::BlockChanges;
pub use kiroa_protocol::api::{ApiError, BlockResult, ClusterStatus, Record};
pub use preload::Submission;
pub use speculation::FinalizedBlock;
pub use submitter::{ChainSubmission, Commit, SubmitOptions};
