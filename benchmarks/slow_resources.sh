#!/bin/bash
# Compares a backlog with one block at a time, on three replicas whose disks or links are slow. The
# goal is at least 85 percent of the speed, with at most 120 percent of the reads and bytes.
#
#   benchmarks/slow_resources.sh DIRECTORY [disk|link:RATE:TRANSACTIONS:BLOCKS...]
#
# RATE is in reads a second, or in Mbit/s each way. The script runs in its own network namespace, and
# needs `cc`, `ip`, `tc`, `jq` and `unshare`. DIRECTORY must be on a file system with direct reads.
set -euo pipefail
if [ -z "${IS_IN_NAMESPACE:-}" ]; then
  IS_IN_NAMESPACE=1 exec unshare -rn "$0" "$@"
fi
kiroa=${KIROA:-target/release/kiroa}
directory=$(realpath -m "${1:?usage: benchmarks/slow_resources.sh DIRECTORY [disk|link:RATE:TRANSACTIONS:BLOCKS...]}")
shift
cluster=$directory/cluster

stop_cluster() {
  jobs -rp | xargs -r kill
  wait
  rm -rf "$cluster"
  tc qdisc del dev lo root 2>/dev/null || true
}
trap stop_cluster EXIT

# Shards dial replicas, so a replica's port selects its traffic.
limit_links() {
  local class=0 port direction
  tc qdisc add dev lo root handle 1: htb
  for port in $(awk '/^\[/ { is_replica = /nodes.state/ } is_replica && $1 == "port" { print $3 }' "$cluster/cluster.toml"); do
    for direction in sport dport; do
      class=$((class + 1))
      tc class add dev lo parent 1: classid 1:$class htb rate "${rate}mbit" burst 128k quantum 1500
      tc qdisc add dev lo parent 1:$class bfifo limit $((rate * 2500 + 131072))
      tc filter add dev lo parent 1: protocol ip u32 match ip $direction "$port" 0xffff flowid 1:$class
    done
  done
}

run_bench() {
  local settings=() environment=()
  if [ "$resource" = disk ]; then
    settings=(--set "storage.memory_bytes=${MEMORY_BYTES:-$((224 << 20))}")
    environment=("LD_PRELOAD=$directory/slow_reads.so" "READS_PER_SECOND=$rate")
  fi
  "$kiroa" init --dir "$cluster" --genesis "$directory/genesis.json" --shards 4 --partitions 1 \
    --replicas 3 "${settings[@]}" >/dev/null
  env "${environment[@]}" "$kiroa" up --dir "$cluster" --log-dir "$directory/logs" >/dev/null 2>&1 &
  "$kiroa" status --dir "$cluster" --wait 120s >/dev/null
  if [ "$resource" = link ]; then limit_links; fi
  "$kiroa" bench --dir "$cluster" --cache "$directory/cache" --json --timeout 5m \
    --transactions "$transaction_count" --blocks "$block_count" "$@"
  stop_cluster
}

ip link set lo up mtu 1500
mkdir -p "$directory"
cc -O2 -shared -fPIC -o "$directory/slow_reads.so" "$(dirname "$0")/slow_reads.c" -ldl
"$kiroa" generate --force --accounts 1000000 --signers 50000 --genesis "$directory/genesis.json" >/dev/null
for case in ${@:-disk:3000:1000:60 disk:3000:10000:6 link:100:20000:60 link:15:20000:30}; do
  IFS=: read -r resource rate transaction_count block_count <<<"$case"
  run_bench --max-pending 1 >"$directory/serial.json"
  run_bench >"$directory/backlog.json"
  jq -cs --arg case "$case" '
    def compare(value): map(value) | if .[0] == 0 then null else .[1] * 100 / .[0] | round end;
    {$case, serial: (.[0].transactions_per_second | round), backlog: (.[1].transactions_per_second | round),
     speed_percent: compare(.transactions_per_second), read_percent: compare(.counters.bucket_reads),
     byte_percent: compare(.counters.transport_sent_bytes)}
    + (.[1] | {verified_block_count} + (.counters | {bucket_reads, attempt_retries, backup_slices, read_hedges}))' \
    "$directory/serial.json" "$directory/backlog.json"
done
