#!/bin/bash
# Runs 20,000 transactions every 300 ms, with 1% of the messages 2 s late, while a cluster on three
# loopback hosts goes from 1 to 3 replicas, moves one to a fourth host, and loses a host, which then
# returns. It prints the slowest block of each phase and the time from that return until its replicas
# vote again. It fails if a root differs from the reference's or a block takes over 300 ms during a
# change of the members.
#
#   benchmarks/membership.sh OUTPUT_DIRECTORY [ARGUMENT_OF_INIT...]
#
#   KIROA         the binary                                        target/release/kiroa
#   CACHE         generated blocks and their roots, 2 GB            OUTPUT_DIRECTORY/cache
#   WORKLOAD      the workload                                      skewed
#   ACCOUNTS      the number of keys                                10000000
#   BLOCKS        an upper bound on the number of blocks            600
#   PHASE_BLOCKS  the blocks before the first change and after each 30
#   LOST_HOST     1 to 3; host 1 has the active coordinator         2
#   BASE_PORT     the first port of each host                       7400
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
output_directory=${1:?usage: benchmarks/membership.sh OUTPUT_DIRECTORY [ARGUMENT_OF_INIT...]}
shift
workload=${WORKLOAD:-skewed} account_count=${ACCOUNTS:-10000000} block_count=${BLOCKS:-600}
inputs=${CACHE:-$output_directory/cache}/membership-$workload-$account_count-$block_count
results=$output_directory/results.jsonl
mkdir -p "$inputs" "$output_directory"
cluster=$(mktemp -d "$output_directory/cluster-XXXX")
declare -A host_pids
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$cluster"' EXIT

start_host() {
  "$kiroa" up --dir "$cluster" --host "127.0.0.$1" --log-dir "$output_directory/logs" \
    --inject-latency 500us --inject-tail-delay 2s --inject-tail-probability 0.01 \
    2>"$output_directory/host-$1.log" &
  host_pids[$1]=$!
}

change_cluster() { "$kiroa" cluster --dir "$cluster" "$@" >&2; }

count_results() { wc -l <"$results"; }

# Waits for further blocks, and prints the figures of those since the last call as the phase $1.
finish_phase() {
  local last_height=$(($(count_results) + ${PHASE_BLOCKS:-30}))
  while (($(count_results) < last_height)); do
    kill -0 "$submit_pid" 2>/dev/null || {
      echo "the load ended during the phase $1; see submit.log, or raise BLOCKS" >&2
      exit 1
    }
    sleep 0.1
  done
  sed -n "$first_height,${last_height}p" "$results" | jq -sc --arg phase "$1" '
    sort_by(.latency_ms) | {$phase, blocks: length, median_ms: .[length / 2 | floor].latency_ms,
      max_ms: last.latency_ms, slowest_height: last.height}' | tee -a "$output_directory/phases.jsonl"
  first_height=$((last_height + 1))
}

if [[ ! -e $inputs/expected.jsonl ]]; then
  files=(--genesis "$inputs/genesis.json" --blocks "$inputs/blocks.bin")
  "$kiroa" generate "${files[@]}" --force --workload "$workload" --accounts "$account_count" \
    --block-count "$block_count" >&2
  "$kiroa" reference "${files[@]}" --json >"$inputs/expected.partial"
  mv "$inputs/expected.partial" "$inputs/expected.jsonl"
  sync -f "$inputs"
fi

"$kiroa" init --dir "$cluster" --genesis "$inputs/genesis.json" --replicas 1 \
  --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --base-port "${BASE_PORT:-7400}" "$@" >&2
for host in 1 2 3; do start_host $host; done
change_cluster wait --timeout 600s
: >"$output_directory/phases.jsonl"
: >"$results"
"$kiroa" submit --dir "$cluster" --blocks "$inputs/blocks.bin" --interval 300ms --json \
  >"$results" 2>"$output_directory/submit.log" &
submit_pid=$! first_height=1
finish_phase one-replica

change_cluster set-replicas 3
change_cluster wait --timeout 600s
finish_phase set-replicas
finish_phase three-replicas

change_cluster move state-0-0 --host 127.0.0.4
start_host 4
change_cluster wait --timeout 600s
finish_phase move

# The kernel kills the nodes with their supervisor.
kill -KILL "${host_pids[${LOST_HOST:-2}]}"
finish_phase lost-host

# Until the demoted replicas vote again, the loss of another would stop commits.
returned_at_ms=$(date +%s%3N)
start_host "${LOST_HOST:-2}"
change_cluster wait --timeout 600s
echo "every replica votes $(($(date +%s%3N) - returned_at_ms)) ms after the host's return"
finish_phase returned-host

list_roots() { head -n $((first_height - 1)) "$1" | jq -c '[.height, .block_hash, .state_root, .receipts_root]'; }
diff <(list_roots "$inputs/expected.jsonl") <(list_roots "$results")
echo "$((first_height - 1)) roots equal the reference's"
jq -se 'map(select(.phase | IN("set-replicas", "move", "returned-host")).max_ms) | max <= 300' \
  "$output_directory/phases.jsonl" >/dev/null || {
  echo "a block took over 300 ms during a change of the members" >&2
  exit 1
}
