//! The HTTP gateway of Kiroa Ledger, which `docs/gateway.md` describes.
//!
//! [`run_gateway`] passes transactions to a mempool, and answers from an index of the committed
//! blocks. [`GatewayClient`] calls a gateway.

mod budget;
mod client;
mod follower;
mod index;
mod messages;
mod replay;
mod server;
mod states;

pub use client::{GatewayClient, GatewayClientError};
pub use messages::{
    Account, Asset, Balance, BlockCommitment, ChainStatus, ErrorDetail, HistoryEntry, HistoryPage,
    PageQuery, TransactionProof, TransactionReport, TransactionState, parse_submission,
};
pub use server::{GatewayError, GatewayOptions, RateLimits, describe_api, run_gateway};
