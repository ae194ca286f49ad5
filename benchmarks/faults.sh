#!/bin/bash
# Measures latency under late messages and failing nodes, verifies every root, and compares each
# figure with its limit. Each run writes OUTPUT_DIRECTORY/NAME-WORKLOAD.{json,html,log}.
#
#   benchmarks/faults.sh OUTPUT_DIRECTORY [NAME...]
#
# The runs of one group share the machine: they start once all their clusters are up, each at its
# own offset within the block interval. A run that is named alone, with one workload, has the
# machine to itself.
#
#   KIROA           the binary                                  target/release/kiroa
#   CACHE           generated blocks, 7 GB for each workload    OUTPUT_DIRECTORY/cache
#   WORKLOADS       the workloads                               "uniform skewed"
#   ACCOUNTS        the number of keys                          50000000
#   LENGTH_PERCENT  scales the numbers of blocks and faults     100
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
output_directory=${1:?usage: benchmarks/faults.sh OUTPUT_DIRECTORY [NAME...]}
shift
cache=${CACHE:-$output_directory/cache}
read -ra workloads <<<"${WORKLOADS:-uniform skewed}"

scale_count() { echo $((($1 * ${LENGTH_PERCENT:-100} + 99) / 100)); }

block_count=$(scale_count 2000)
# `chaos` ends with its last fault, so this is an upper bound.
max_block_count=$((block_count > 200 ? block_count : 200))
common=(--accounts "${ACCOUNTS:-50000000}" --cache "$cache" --json)
delayed="bench --blocks $block_count --inject-latency 500us"
tails="$delayed --inject-tail-delay 2s --inject-tail-probability"
chaos="chaos --blocks $max_block_count --fault-duration 0s --settle-blocks $(scale_count 50)"
single="$chaos --replicas 1 --coordinators 1"
replicated="$chaos --replicas 3 --coordinators 2"

declare -A commands=(
  [healthy]="bench --blocks $(scale_count 200) --inject-latency 500us"
  [tails-0.1]="$tails 0.001"
  [tails-1]="$tails 0.01"
  [stalls]="$delayed --inject-stall 2s --inject-stall-interval 10s"
  [shards]="$single --faults shard-kill,shard-pause,shard-cutoff --count $(scale_count 100)"
  [shard-loss]="$single --faults shard-loss --count $(scale_count 10)"
  [restarts]="$single --faults state-restart,coordinator-restart --count $(scale_count 50)"
  [coordinators]="$replicated --faults coordinator-kill,coordinator-pause --count $(scale_count 50)"
  [replicas]="$replicated --faults replica-kill,replica-pause,replica-cutoff --count $(scale_count 20)"
  [rejoin]="$replicated --faults replica-wipe,replica-old-disk --disk-age $(scale_count 200)"
)
# Loading a state node takes every core, so those runs are apart from the ones that limit p99.
groups=("tails-0.1 tails-1 stalls shards healthy" "restarts coordinators shard-loss" "replicas rejoin")

# jq conditions on a report. `chaos` itself fails on a lost block, an exit, a backlog or a leak.
within_slot='.latency_ms.max <= 300'
low_tail="$within_slot and .latency_ms.p99 <= 100"
all_shards_work='(.shards | length == 16 and all(.prefetched_keys > 0 and .executed_transactions > 0
  and .dependency_messages_sent > 0 and .dependency_messages_received > 0))'
late_fenced="$low_tail and $all_shards_work and .fenced_messages.stale.\"6\" > 0"
declare -A limits=(
  [healthy]=$low_tail
  [tails-0.1]=$late_fenced
  [tails-1]=$late_fenced
  [stalls]="$low_tail and $all_shards_work and .counters.transport_injected_stalls > 0"
  [shards]=$within_slot
  [coordinators]='.latency_ms.max <= 1000'
  [replicas]=$within_slot
  [rejoin]="$within_slot and ([.chaos.kinds[].rejoin_ms[]] | max <= 30000)"
)

# Fills the cache with the blocks and roots of the workload $1, so that no timed run computes them.
prepare_cache() {
  local marker=$cache/prepared-$1-${ACCOUNTS:-50000000}-$max_block_count
  [[ -e $marker ]] && return
  "$kiroa" bench "${common[@]}" --workload "$1" --blocks "$max_block_count" >/dev/null
  touch "$marker"
}

# Prints the figures of the report $2 of the run $1, and fails if they miss a limit.
print_figures() {
  jq -c --arg run "$(basename "$2" .json)" 'def percent(total): . * 10000 / total | round / 100;
    .traffic as $traffic | {$run, is_met: (.verified_block_count == .block_count and '"${limits[$1]:-true}"'),
    verified_block_count, latency_ms, fenced_after_6_blocks: .fenced_messages.stale."6",
    probe_percent: ($traffic.probes | percent($traffic.messages)),
    resent_byte_percent: ($traffic.resend_bytes | percent($traffic.message_bytes)),
    resident_bytes: .chaos.resident_bytes,
    faults: (.chaos.kinds // [] | map({kind, count, max_ms: .worst_latency_ms.max, rejoin_ms}))}' "$2" |
    tee -a "$output_directory/summary.jsonl" || return
  tail -n 1 "$output_directory/summary.jsonl" | jq -e .is_met >/dev/null
}

# Performs the named runs side by side.
run_group() {
  local name workload path input index arguments names=() paths=() inputs=() pids=()
  for name; do
    for workload in "${workloads[@]}"; do
      path=$output_directory/$name-$workload
      read -ra arguments <<<"${commands[$name]}"
      [[ ${arguments[0]} == chaos ]] && arguments+=(--history "$path.history.jsonl")
      : >"$path.log"
      exec {input}> >(exec "$kiroa" "${arguments[@]}" "${common[@]}" --workload "$workload" \
        --interval 300ms --report "$path.html" --wait-for-input >"$path.json" 2>"$path.log")
      names+=("$name") paths+=("$path") inputs+=("$input") pids+=($!)
      running_pids=("${pids[@]}")
    done
  done
  for index in "${!pids[@]}"; do
    until grep -q '^waiting for' "${paths[index]}.log" || [[ ! -e /proc/${pids[index]} ]]; do
      sleep 1
    done
  done
  for input in "${inputs[@]}"; do
    (echo >&"$input") || true
    exec {input}>&-
    sleep "$((300 / ${#pids[@]}))e-3"
  done
  for index in "${!pids[@]}"; do
    if ! wait "${pids[index]}"; then
      tail -n 12 "${paths[index]}.log" >&2
      failures+=("${paths[index]}")
    elif ! print_figures "${names[index]}" "${paths[index]}.json"; then
      failures+=("${paths[index]}")
    fi
  done
  running_pids=()
}

for name; do : "${commands[$name]:?is not one of: ${groups[*]}}"; done
failures=() running_pids=()
trap 'kill "${running_pids[@]}" 2>/dev/null || true' EXIT
mkdir -p "$output_directory"
for workload in "${workloads[@]}"; do prepare_cache "$workload"; done
for group in "${groups[@]}"; do
  selected=()
  for name in $group; do
    [[ $# == 0 || " $* " == *" $name "* ]] && selected+=("$name")
  done
  run_group "${selected[@]}"
done
if ((${#failures[@]})); then
  echo "failed or over a limit: ${failures[*]}" >&2
  exit 1
fi
