#!/bin/bash
# Commits the same blocks with each executor in turn, checks every root against the reference, and
# prints latency at the 300 ms cadence and throughput. Run it from the repository's root.
#
#   benchmarks/compare.sh WORK_DIRECTORY WORKLOAD EXECUTOR...
#
# An executor is `in-process`, `conventional`, or the path of a `kiroa` binary of any commit.
set -euo pipefail
kiroa=target/release/kiroa
work=$1
workload=$2
shift 2
block_count=${BLOCK_COUNT:-100}
genesis=$work/genesis.json
blocks=$work/$workload.bin
expected=$work/$workload.jsonl
results=$work/results.jsonl

mkdir -p "$work"
if [[ ! -e $expected ]]; then
  $kiroa generate --force --genesis "$genesis" --blocks "$blocks" --workload "$workload" \
    --accounts "${ACCOUNTS:-50000000}" --block-count "$block_count" >/dev/null
  $kiroa reference --genesis "$genesis" --blocks "$blocks" --json >"$results"
  mv "$results" "$expected"
fi

# Fails unless the results have the reference's hashes and roots at every height.
check_results() {
  local fields='[.height, .block_hash, .state_root, .receipts_root]'
  cmp <(jq -c "$fields" "$results") <(jq -c "$fields" "$expected")
}

# Prints the nearest-rank percentiles of the field $1.
format_latency() {
  jq -rs --arg field "$1" 'map(.[$field]) | sort | def rank(p): .[length * p | ceil - 1] * 10 | round / 10;
    "p50 \(rank(0.5)) ms, p99 \(rank(0.99)) ms"' "$results"
}

# Commits the blocks on a new cluster of the executor $1, with the remaining arguments for the
# submission, and sets `throughput`.
run_cluster() {
  local executor=$1 cluster=$work/cluster
  shift
  rm -rf "$cluster"
  "${executor/#in-process/$kiroa}" init --dir "$cluster" --genesis "$genesis" &>/dev/null
  if [[ $executor == in-process ]]; then
    throughput=$(target/release/examples/in_process --dir "$cluster" --blocks "$blocks" "$@" 2>&1 >"$results")
  else
    "$executor" up --dir "$cluster" &>"$work/up.log" &
    local supervisor=$!
    trap 'kill $(jobs -rp) 2>/dev/null || true' EXIT
    "$executor" status --dir "$cluster" --wait 300s >/dev/null
    local start_us=${EPOCHREALTIME/./}
    # A pipe, because `submit` would first check a whole regular file.
    "$executor" submit --dir "$cluster" --blocks - --json "$@" < <(cat "$blocks") >"$results"
    throughput="$((block_count * 20000 * 1000000 / (${EPOCHREALTIME/./} - start_us))) transactions/s"
    kill $supervisor
    wait $supervisor || true
  fi
  check_results
}

for executor in "$@"; do
  if [[ $executor == conventional ]]; then
    benchmarks/conventional/target/release/kiroa-conventional --genesis "$genesis" \
      --blocks "$blocks" --data-dir "$work" 2>&1 >"$results" | tail -n 2
    check_results
  else
    run_cluster "$executor" --interval 300ms
    latency=$(format_latency latency_ms)
    run_cluster "$executor"
    echo "$executor, $workload: $latency; $throughput"
  fi
done
