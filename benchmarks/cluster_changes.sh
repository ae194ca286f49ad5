# The functions of membership.sh, split.sh and takeover.sh, which source this file with their own arguments.
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
output_directory=${1:?usage: $0 OUTPUT_DIRECTORY [ARGUMENT_OF_INIT...]}
shift
workload=${WORKLOAD:-skewed} account_count=${ACCOUNTS:-10000000} block_count=${BLOCKS:-600}
inputs=${CACHE:-$output_directory/cache}/changes-$workload-$account_count-$block_count
results=$output_directory/results.jsonl
mkdir -p "$inputs" "$output_directory"
cluster=$(mktemp -d "$output_directory/cluster-XXXX")
declare -A host_pids
trap 'kill $(jobs -rp) 2>/dev/null || true; wait; rm -rf "$cluster"' EXIT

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

# Creates the cluster with the given arguments of `kiroa init`, and starts it and the load.
start_cluster() {
  "$kiroa" init --dir "$cluster" --genesis "$inputs/genesis.json" \
    --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --base-port "${BASE_PORT:-7400}" "$@" >&2
  for host in 1 2 3; do start_host $host; done
  change_cluster wait --timeout 600s
  : >"$output_directory/phases.jsonl"
  : >"$results"
  "$kiroa" submit --dir "$cluster" --blocks "$inputs/blocks.bin" --interval 300ms --json \
    >"$results" 2>"$output_directory/submit.log" &
  submit_pid=$! first_height=1
}

list_roots() { head -n $((first_height - 1)) "$1" | jq -c '[.height, .block_hash, .state_root, .receipts_root]'; }

# Fails if a root differs from the reference's, or a block of one of the given phases took over
# MAX_LATENCY_MS.
check_results() {
  local max_latency_ms=${MAX_LATENCY_MS:-300}
  diff <(list_roots "$inputs/expected.jsonl") <(list_roots "$results")
  echo "$((first_height - 1)) roots equal the reference's"
  jq -se "map(select(.phase | IN(\$ARGS.positional[])).max_ms) | max <= $max_latency_ms" --args "$@" \
    <"$output_directory/phases.jsonl" >/dev/null || {
    echo "a block took over $max_latency_ms ms during one of the phases $*" >&2
    exit 1
  }
}
