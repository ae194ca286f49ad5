#!/bin/bash
# Offers 1,024-key queries at each RATE a second beside a block every 300 ms, on a new local cluster
# each, and prints the queries' outcomes a second and the blocks' latency. Rate 0 is the baseline.
#
#   cargo build --release --bins --example measure_overload
#   benchmarks/query-overload.sh RATE...
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
block_count=${BLOCKS:-100}
directory=$(mktemp -d)
trap 'kill $(jobs -rp) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

"$kiroa" generate --genesis "$directory/genesis.json" --blocks "$directory/blocks.bin" \
  --block-count "$block_count" >/dev/null
for rate in "$@"; do
  cluster=$directory/cluster
  "$kiroa" init --dir "$cluster" --genesis "$directory/genesis.json" --shards 4 \
    --base-port "${BASE_PORT:-7400}" >/dev/null
  "$kiroa" up --dir "$cluster" --log-dir "$cluster/logs" 2>/dev/null &
  up=$!
  "$kiroa" status --dir "$cluster" --wait 120s >/dev/null
  # Its own session keeps the generator out of the scheduling group of the nodes.
  setsid -w "${kiroa%/*}/examples/measure_overload" "$cluster" --rate "$rate" \
    --duration "$((block_count * 300))ms" >"$cluster/queries.json" &
  queries=$!
  "$kiroa" submit --dir "$cluster" --blocks "$directory/blocks.bin" --interval 300ms --json \
    >"$cluster/blocks.jsonl"
  wait $queries
  jq -sc --argjson rate "$rate" --slurpfile queries "$cluster/queries.json" \
    'map(.latency_ms)[3:] | sort | {$rate} + $queries[0] +
      {p50_ms: .[length / 2 | floor] | round, p99_ms: .[length * 0.99 | floor] | round}' \
    "$cluster/blocks.jsonl"
  kill $up
  wait $up
  rm -rf "$cluster"
done
