#!/bin/bash
# Runs the named measurements of docs/performance.md one after another, and writes the report of each
# to OUTPUT_DIRECTORY/NAME.json. Generated blocks are kept in $CACHE (7 GB for 2,000 blocks).
#
#   benchmarks/performance.sh OUTPUT_DIRECTORY [NAME...]
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
output_directory=$1
shift
cache=${CACHE:-$output_directory/cache}

paced="--interval 300ms"
# A default checkpoint is due about every 4,000 blocks; this makes a paced run span two.
checkpoints="--set storage.checkpoint_log_percent=20"
# An unpaced run has no idle time, and spans two only if they are continuous and three times as fast.
continuous_checkpoints="--set storage.checkpoint_log_percent=0 --set storage.min_checkpoint_log_bytes=1048576"
continuous_checkpoints+=" --set replica.checkpoint_bytes_per_log_byte=6"
latency="--inject-latency 500us"
tails="$latency --inject-tail-delay 2s --inject-tail-probability 0.01"

declare -A measurements=(
  [replicas-latency]="$paced --blocks 200 --replicas 3 --coordinators 2"
  [replicas-throughput]="--blocks 1000 --replicas 3 --coordinators 2"
  [bad-signatures]="$paced --blocks 50 --workload bad-signatures"
  [block-1]="--interval 20ms --blocks 500 --transactions 1"
  [block-200000]="--interval 500ms --blocks 30 --transactions 200000"
)
for workload in uniform skewed; do
  measurements[latency-$workload]="$paced --blocks 2000 $checkpoints --workload $workload"
  measurements[tails-$workload]="$paced --blocks 2000 $checkpoints $tails --workload $workload"
  measurements[throughput-$workload]="--blocks 2000 $continuous_checkpoints --workload $workload"
done
for workload in uniform chain single-sender sponsor hub; do
  measurements[contention-$workload]="$paced --blocks 50 $latency --workload $workload"
done

mkdir -p "$output_directory"
for name in ${@:-${!measurements[@]}}; do
  read -ra arguments <<<"${measurements[$name]:?is not one of: ${!measurements[*]}}"
  "$kiroa" bench --accounts 50000000 --cache "$cache" --json "${arguments[@]}" \
    >"$output_directory/$name.json"
  jq -c --arg name "$name" \
    '{$name, latency_ms, transactions_per_second, checkpoint_count, verified_block_count}' \
    "$output_directory/$name.json"
done
