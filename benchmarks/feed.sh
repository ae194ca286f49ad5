#!/bin/bash
# Measures block latency without the change feed, with it, and with eight subscribers of which one
# is stalled. The three alternate, each on a new cluster. The subscribers share the machine.
#
#   cargo build --release -p kiroa --bin kiroa --example measure_feed
#   benchmarks/feed.sh OUTPUT_DIRECTORY [INIT_FLAG...]
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
subscriber=${SUBSCRIBER:-target/release/examples/measure_feed}
output_directory=${1:?usage: benchmarks/feed.sh OUTPUT_DIRECTORY [INIT_FLAG...]}
shift
block_count=${BLOCKS:-500}
cluster=$output_directory/cluster

stop_processes() {
  # A stalled subscriber handles SIGTERM only once it continues.
  { jobs -rp && jobs -sp; } | xargs -r kill 2>/dev/null || true
  { jobs -rp && jobs -sp; } | xargs -r kill -CONT 2>/dev/null || true
  wait
  rm -rf "$cluster"
}
trap stop_processes EXIT

mkdir -p "$output_directory"
"$kiroa" generate --force --accounts "${ACCOUNTS:-10000000}" --genesis "$output_directory/genesis.json" >&2
for run in $(seq "${RUNS:-3}"); do
  for name in disabled enabled subscribed; do
    is_enabled=$([ $name = disabled ] && echo false || echo true)
    "$kiroa" init --dir "$cluster" --genesis "$output_directory/genesis.json" \
      --set "storage.is_feed_enabled=$is_enabled" "$@" >/dev/null
    "$kiroa" up --dir "$cluster" >"$output_directory/$name-$run.log" 2>&1 &
    "$kiroa" status --dir "$cluster" --wait 120s >/dev/null
    if [ $name = subscribed ]; then
      "$subscriber" "$cluster" --subscribers 7 --blocks "$block_count" >&2 &
      "$subscriber" "$cluster" --blocks "$block_count" >&2 &
      stalled_pid=$!
      sleep 1
      kill -STOP $stalled_pid
    fi
    "$kiroa" bench --dir "$cluster" --interval 300ms --blocks "$block_count" --json \
      --cache "${CACHE:-$output_directory/cache}" >"$output_directory/$name-$run.json"
    jq -c --arg name $name '{$name, latency_ms, verified_block_count}' "$output_directory/$name-$run.json"
    sleep 1
    stop_processes
  done
done
