"""Prints when each kind of message of a block is sent and received.

The nodes must have journal/harnesses/event-log.patch, and KIROA_EVENT_LOG set to a directory.
DIRECTORY holds their files, at any depth. Times are medians over the blocks, in ms after the leader
has received the block.
"""

import argparse
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import median

WARMUP_BLOCK_COUNT = 3
FRACTIONS = [0.0, 0.5, 0.9, 1.0]


@dataclass(frozen=True)
class Event:
    time_ms: float
    node: str
    # "S" for a sent message, "R" for a received one, and "T" for a stage.
    direction: str
    peer: str
    kind: str
    height: int
    byte_count: int


def read_events(path: Path) -> list[Event]:
    # The last line can be incomplete.
    lines = [line.split() for line in path.read_text().splitlines()[:-1]]
    node = next((fields[2] for fields in lines if fields[1] in "RS"), "")
    events = []
    for time_us, direction, *fields in lines:
        time_ms = int(time_us) / 1e3
        if direction == "T":
            events.append(Event(time_ms, node, "T", "", fields[0], int(fields[1]), 0))
        elif direction in "RS":
            _, peer, kind, height, size = fields
            events.append(Event(time_ms, node, direction, peer, kind, int(height), int(size)))
    return [event for event in events if event.height > 0]


def estimate_offsets(events: list[Event], leader: str) -> dict[str, float]:
    """Returns each node's clock minus the leader's, from the fastest message in each direction."""
    send_times: dict[tuple[str, str, str, int], float] = {}
    for event in events:
        if event.direction == "S":
            send_times.setdefault((event.node, event.peer, event.kind, event.height), event.time_ms)
    delays: dict[tuple[str, str], float] = {}
    for event in events:
        link = (event.peer, event.node)
        if event.direction == "R" and (sent := send_times.get((*link, event.kind, event.height))):
            delays[link] = min(delays.get(link, float("inf")), event.time_ms - sent)
    offsets, known_nodes = {leader: 0.0}, [leader]
    for known in known_nodes:
        for (sender, node), delay in delays.items():
            if sender == known and node not in offsets and (node, known) in delays:
                offsets[node] = offsets[known] + (delay - delays[node, known]) / 2
                known_nodes.append(node)
    return offsets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    paths = parser.parse_args().directory.rglob("events-*.txt")
    events = [event for path in paths for event in read_events(path)]
    arrivals = [event for event in events if event.kind == "Received"][WARMUP_BLOCK_COUNT:]
    offsets = estimate_offsets(events, arrivals[0].node)
    origins = {event.height: event.time_ms - offsets[event.node] for event in arrivals}
    rows: dict[str, dict[int, list[Event]]] = defaultdict(lambda: defaultdict(list))
    for event in events:
        if event.height in origins and event.node in offsets:
            rows[f"{event.direction} {event.kind}"][event.height].append(event)
    table = []
    for name, blocks in rows.items():
        block_times = [
            sorted(event.time_ms - offsets[event.node] - origins[height] for event in block)
            for height, block in blocks.items()
        ]
        quantiles = [
            median(times[round(fraction * (len(times) - 1))] for times in block_times)
            for fraction in FRACTIONS
        ]
        size = median(sum(event.byte_count for event in block) for block in blocks.values())
        table.append((quantiles, name, size))
    print(f"{'event':24}   first    half     90%    last      kB")
    for quantiles, name, size in sorted(table, key=lambda row: row[0][1]):
        print(f"{name:24}", *(f"{value:7.1f}" for value in [*quantiles, size / 1e3]))


if __name__ == "__main__":
    main()
