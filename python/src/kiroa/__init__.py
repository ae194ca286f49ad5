"""A client of the Kiroa block executor: it signs payments, submits blocks and verifies proofs."""

import os

# Without this variable, gRPC restarts its threads in every forked process, where they use the
# parent's connections and can abort the process. Some versions read it when `grpc` is imported.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

from kiroa._block import Block, encode_batch, read_block_file, write_block_file
from kiroa._check import CheckReport, TransactionCheck
from kiroa._client import Client
from kiroa._encoding import parse_address
from kiroa._errors import (
    ApiError,
    CallError,
    ClusterTimeoutError,
    ConfigurationError,
    InvalidProofError,
    InvalidResponseError,
    KiroaError,
)
from kiroa._feed import BlockChanges
from kiroa._gateway import (
    Account,
    AssetStatus,
    BlockCommitment,
    ChainStatus,
    Gateway,
    GatewayError,
    HistoryEntry,
    TransactionReport,
)
from kiroa._keys import SigningKey
from kiroa._multisig import Multisig
from kiroa._proof import Leaf, Record, verify_records
from kiroa._receipts import ProvenReceipt, encode_timestamp, verify_receipt
from kiroa._records import (
    AUTHORITY_KEY,
    CONFIG_KEY,
    Asset,
    ChainConfig,
    decode_asset,
    decode_config,
    decode_counter,
    derive_asset_key,
    derive_balance_key,
    derive_config_key,
    derive_frozen_key,
    derive_nonce_key,
)
from kiroa._responses import BlockResult, ClusterStatus, Header, RecordSet, RulesDigest
from kiroa._transaction import (
    Burn,
    BurnFrozen,
    CreateAsset,
    Mint,
    Operation,
    Output,
    SetAuthority,
    SetFrozen,
    SetIssuer,
    SetMinFee,
    Status,
    Sweep,
    Transaction,
    Transfer,
    sign_payment,
)

__all__ = [
    "AUTHORITY_KEY",
    "CONFIG_KEY",
    "Account",
    "ApiError",
    "Asset",
    "AssetStatus",
    "Block",
    "BlockChanges",
    "BlockCommitment",
    "BlockResult",
    "Burn",
    "BurnFrozen",
    "CallError",
    "ChainConfig",
    "ChainStatus",
    "CheckReport",
    "Client",
    "ClusterStatus",
    "ClusterTimeoutError",
    "ConfigurationError",
    "CreateAsset",
    "Gateway",
    "GatewayError",
    "Header",
    "HistoryEntry",
    "InvalidProofError",
    "InvalidResponseError",
    "KiroaError",
    "Leaf",
    "Mint",
    "Multisig",
    "Operation",
    "Output",
    "ProvenReceipt",
    "Record",
    "RecordSet",
    "RulesDigest",
    "SetAuthority",
    "SetFrozen",
    "SetIssuer",
    "SetMinFee",
    "SigningKey",
    "Status",
    "Sweep",
    "Transaction",
    "TransactionCheck",
    "TransactionReport",
    "Transfer",
    "decode_asset",
    "decode_config",
    "decode_counter",
    "derive_asset_key",
    "derive_balance_key",
    "derive_config_key",
    "derive_frozen_key",
    "derive_nonce_key",
    "encode_batch",
    "encode_timestamp",
    "parse_address",
    "read_block_file",
    "sign_payment",
    "verify_receipt",
    "verify_records",
    "write_block_file",
]
