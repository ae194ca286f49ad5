"""A block generator, and a model of docs/ledger.md for transfers and sweeps with a persistent trie."""

import bisect
import random
import struct
import threading
from dataclasses import dataclass

from blake3 import blake3
from nacl import bindings

CHAIN_ID, GENESIS_SEED, GENESIS_AMOUNT = 9, 7, 1_000_000
SIGNER_COUNT = 300
ZERO = bytes(32)
# The model does not verify signatures: the generator uses this value for every invalid one.
INVALID_SIGNATURE = b"\x01" * 64


def compute_digest(data):
    return blake3(data).digest()


def derive_secret(index):
    return compute_digest(b"kiroa/synthetic/v1" + struct.pack("<QQ", GENESIS_SEED, index))


KEY_PAIRS = [
    bindings.crypto_sign_seed_keypair(derive_secret(index)) for index in range(SIGNER_COUNT)
]


def get_address(index):
    return KEY_PAIRS[index][0] if index < SIGNER_COUNT else derive_secret(index)


def derive_balance_key(address):
    return compute_digest(b"\x02\0\0\0\0" + address)


def derive_nonce_key(address):
    return compute_digest(b"\x01" + address)


def create_genesis(account_count):
    synthetic = {
        "seed": GENESIS_SEED,
        "asset": 0,
        "amount": GENESIS_AMOUNT,
        "account_count": account_count,
        "signer_count": SIGNER_COUNT,
    }
    return {
        "chain_id": CHAIN_ID,
        "min_fee": 0,
        "assets": [{"id": 0, "issuer": get_address(0).hex()}],
        "synthetic": synthetic,
    }


@dataclass(frozen=True)
class Block:
    height: int
    fee_recipient: bytes
    # Each batch is a tuple of transactions.
    batches: tuple

    def encode_batches(self):
        return [
            struct.pack("<I", len(batch))
            + b"".join(struct.pack("<I", len(it)) + it for it in batch)
            for batch in self.batches
        ]

    def encode_prefix(self):
        return struct.pack("<Q32sI", self.height, self.fee_recipient, len(self.batches))

    def encode(self):
        return self.encode_prefix() + b"".join(
            struct.pack("<I", len(it)) + it for it in self.encode_batches()
        )

    def compute_hash(self):
        return compute_digest(
            self.encode_prefix() + b"".join(map(compute_digest, self.encode_batches()))
        )


def sign_transaction(kind, sender, nonce, fee, payload, memo=b"", is_valid=True):
    body = (
        struct.pack("<BBIIQQQ", kind, 0, CHAIN_ID, 0, nonce, 1 << 60, fee)
        + get_address(sender)
        + bytes([len(memo)])
        + memo
        + payload
    )
    if not is_valid:
        return body + INVALID_SIGNATURE
    return body + bindings.crypto_sign(b"\x0bkiroa/tx/v1" + body, KEY_PAIRS[sender][1])[:64]


def create_transfer(sender, nonce, outputs, fee=0, **options):
    payload = struct.pack("<H", len(outputs)) + b"".join(
        address + struct.pack("<Q", amount) for address, amount in outputs
    )
    return sign_transaction(0, sender, nonce, fee, payload, **options)


class BlockSource:
    """Generates blocks. All variants of a height consume the same nonces, so each is effective on any parent."""

    def __init__(self, seed, account_count, sizes, padding_bytes=9000):
        self.seed, self.account_count, self.sizes = seed, account_count, sizes
        self.malformed = [b"\xff" * size for size in (0, 1, 200, 9000)] + [
            b"\xff" * padding_bytes
        ] * 4 * (padding_bytes > 9000)
        self.lock = threading.Lock()
        self.nonces = [0] * SIGNER_COUNT
        self.transactions = [[]]
        self.hashes = {}
        self.blocks = {}

    def create_transaction(self, rng):
        sender = rng.randrange(20 if rng.random() < 0.3 else SIGNER_COUNT)
        nonce, draw = self.nonces[sender], rng.random()

        def choose_recipient():
            limit = rng.choice(
                [8, 20, SIGNER_COUNT, SIGNER_COUNT, self.account_count, self.account_count + 500]
            )
            return get_address(rng.randrange(limit))

        if draw < 0.02:
            return rng.choice(self.malformed)
        if draw < 0.06:
            return create_transfer(
                sender, nonce + (draw < 0.04), [(choose_recipient(), 1)], is_valid=draw < 0.04
            )
        self.nonces[sender] += 1
        # Senders below 4 only pay fees and small amounts, so a fee is always covered.
        if sender < 4:
            return create_transfer(sender, nonce, [(choose_recipient(), 1)], fee=1)
        if draw < 0.12:
            return sign_transaction(1, sender, nonce, 0, get_address(rng.randrange(SIGNER_COUNT)))
        count = rng.randrange(2, 9) if draw < 0.2 else 1
        outputs = [(choose_recipient(), rng.randrange(1, 1000)) for _ in range(count)]
        if draw > 0.6:
            outputs = [(get_address(rng.randrange(SIGNER_COUNT)), rng.randrange(1, GENESIS_AMOUNT))]
        return create_transfer(sender, nonce, outputs, memo=b"m" * rng.choice([0, 0, 255]))

    def get_block(self, height, variant=0):
        """Returns the hash and the block."""
        with self.lock:
            if (height, variant) not in self.hashes:
                while len(self.transactions) <= height:
                    rng = random.Random(f"{self.seed}/{len(self.transactions)}")
                    self.transactions.append(
                        [self.create_transaction(rng) for _ in range(rng.choice(self.sizes))]
                    )
                rng, transactions = (
                    random.Random(f"{self.seed}/{height}/{variant}"),
                    self.transactions[height],
                )
                cuts = sorted(
                    rng.randrange(len(transactions) + 1) for _ in range(rng.choice([0, 0, 1, 3]))
                )
                batches = tuple(
                    tuple(transactions[start:end])
                    for start, end in zip([0, *cuts], [*cuts, len(transactions)], strict=False)
                )
                recipient = (
                    compute_digest(b"variant%d" % variant)
                    if variant
                    else get_address(rng.randrange(8))
                )
                block = Block(height, recipient, batches)
                self.hashes[height, variant] = block.compute_hash()
                self.blocks[self.hashes[height, variant]] = block
            block_hash = self.hashes[height, variant]
            return block_hash, self.blocks[block_hash]


# A trie node is None, a leaf (hash, None, key, value) or an internal node (hash, True, left, right).
def hash_leaf(key, value_hash):
    digest = compute_digest(key + value_hash)
    return bytes([digest[0] | 0x80]) + digest[1:]


def hash_internal(left, right):
    digest = compute_digest(left + right)
    return bytes([digest[0] & 0x7F]) + digest[1:]


def get_bit(key, depth):
    return key[depth >> 3] >> (7 - (depth & 7)) & 1


def update_trie(node, changes, depth=0):
    """`changes` is a sorted list of (key, value); an empty value deletes."""
    if not changes:
        return node
    if node is None or node[1] is None:
        if node is not None and all(key != node[2] for key, _ in changes):
            changes = sorted([*changes, (node[2], node[3])])
        changes = [change for change in changes if change[1]]
        if len(changes) <= 1:
            return (
                (hash_leaf(changes[0][0], compute_digest(changes[0][1])), None, *changes[0])
                if changes
                else None
            )
        left = right = None
    else:
        left, right = node[2], node[3]
    middle = bisect.bisect_left(changes, 1, key=lambda change: get_bit(change[0], depth))
    left, right = (
        update_trie(left, changes[:middle], depth + 1),
        update_trie(right, changes[middle:], depth + 1),
    )
    if left is None and (right is None or right[1] is None):
        return right
    if right is None and left[1] is None:
        return left
    return (
        hash_internal(left[0] if left else ZERO, right[0] if right else ZERO),
        True,
        left,
        right,
    )


def read_trie(node, key):
    path, depth = int.from_bytes(key, "big"), 255
    while node is not None and node[1]:
        node, depth = node[2 + (path >> depth & 1)], depth - 1
    return node[3] if node is not None and node[2] == key else b""


def verify_proof(root, key, value, siblings, leaf):
    """Applies the four steps of docs/api.md. `leaf` is None or (key, value_hash)."""
    if value:
        if leaf != (key, compute_digest(value)):
            return False
    elif leaf and (
        leaf[0] == key
        or any(get_bit(leaf[0], index) != get_bit(key, index) for index in range(len(siblings)))
    ):
        return False
    node = hash_leaf(*leaf) if leaf else ZERO
    for index in reversed(range(len(siblings))):
        node = (
            hash_internal(siblings[index], node)
            if get_bit(key, index)
            else hash_internal(node, siblings[index])
        )
    return node == root


@dataclass
class Version:
    trie: tuple
    # (height, lineage, block_hash, state_root, receipts_root)
    header: tuple
    receipts: bytes
    changes: list


def create_genesis_version(account_count):
    records = {
        derive_balance_key(get_address(index)): struct.pack("<Q", GENESIS_AMOUNT)
        for index in range(account_count)
    }
    records[compute_digest(b"\0")] = struct.pack("<IQ", CHAIN_ID, 0)
    records[compute_digest(b"\x04\0\0\0\0")] = get_address(0) + struct.pack(
        "<Q", GENESIS_AMOUNT * account_count
    )
    trie = update_trie(None, sorted(records.items()))
    return Version(trie, (0, trie[0], ZERO, trie[0], ZERO), b"", [])


def execute_block(parent, block):
    original, current = {}, {}

    def read_counter(key):
        if key not in current:
            original[key] = current[key] = int.from_bytes(read_trie(parent.trie, key), "little")
        return current[key]

    def add_amount(key, amount):
        current[key] = read_counter(key) + amount

    def execute_transaction(data):
        if not data or data[0] > 1:
            return 1
        nonce, _, fee = struct.unpack_from("<QQQ", data, 10)
        sender, payload = data[34:66], data[67 + data[66] : -64]
        nonce_key, balance_key = derive_nonce_key(sender), derive_balance_key(sender)
        if data[-64:] == INVALID_SIGNATURE:
            return 5
        if read_counter(nonce_key) != nonce:
            return 6
        if read_counter(balance_key) < fee:
            return 8
        add_amount(nonce_key, 1)
        add_amount(balance_key, -fee)
        add_amount(fee_key, fee)
        outputs = (
            [(payload, read_counter(balance_key))]
            if data[0]
            else list(struct.iter_unpack("<32sQ", payload[2:]))
        )
        total = sum(amount for _, amount in outputs)
        if total > read_counter(balance_key):
            return 9
        add_amount(balance_key, -total)
        for address, amount in outputs:
            add_amount(derive_balance_key(address), amount)
        return 0

    fee_key = derive_balance_key(block.fee_recipient)
    receipts = bytes(execute_transaction(data) for batch in block.batches for data in batch)
    changes = sorted(
        (key, struct.pack("<Q", value) if value else b"")
        for key, value in current.items()
        if value != original[key]
    )
    trie, block_hash = update_trie(parent.trie, changes), block.compute_hash()
    header = (
        block.height,
        compute_digest(parent.header[1] + block_hash),
        block_hash,
        trie[0],
        compute_digest(receipts),
    )
    return Version(trie, header, receipts, changes)
