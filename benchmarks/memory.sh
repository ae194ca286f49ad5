#!/bin/bash
# Streams blocks to a cluster at the 300 ms cadence, prints the resident memory of each role once a
# minute, and verifies every root. The default of 6,000 blocks takes 30 minutes.
#
#   benchmarks/memory.sh NEW_DIRECTORY [ARGUMENT OF kiroa init...]
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
directory=${1:?usage: benchmarks/memory.sh NEW_DIRECTORY [ARGUMENT OF kiroa init...]}
shift
generate=("$kiroa" generate --accounts "${ACCOUNTS:-10000000}" --block-count "${BLOCKS:-6000}"
  --workload "${WORKLOAD:-uniform}")

mkdir "$directory"
"${generate[@]}" --genesis "$directory/genesis.json" >/dev/null
"$kiroa" init --dir "$directory/cluster" --genesis "$directory/genesis.json" "$@" >/dev/null
trap 'kill $(jobs -rp) 2>/dev/null || true' EXIT
"$kiroa" up --dir "$directory/cluster" &>"$directory/up.log" &
supervisor=$!
"$kiroa" status --dir "$directory/cluster" --wait 300s >/dev/null

"${generate[@]}" --blocks - |
  "$kiroa" reference --genesis "$directory/genesis.json" --blocks - --json >"$directory/expected.jsonl" &
reference=$!
"${generate[@]}" --blocks - |
  "$kiroa" submit --dir "$directory/cluster" --blocks - --interval 300ms --json >"$directory/results.jsonl" &
submission=$!
while sleep 60 && [[ -e /proc/$submission ]]; do
  ps -ww --ppid $supervisor -o rss=,args= | awk -v height="$(wc -l <"$directory/results.jsonl")" '
    match($0, /--name [a-z]+/) { mb[substr($0, RSTART + 7, RLENGTH - 7)] += $1 * 1024 / 1e6 }
    END { printf "height %d: state %d MB, shards %d MB, coordinator %d MB\n",
      height, mb["state"], mb["shard"], mb["coordinator"] }'
done
wait $submission
wait $reference
fields='[.height, .block_hash, .state_root, .receipts_root]'
cmp <(jq -c "$fields" "$directory/results.jsonl") <(jq -c "$fields" "$directory/expected.jsonl")
echo "$(wc -l <"$directory/results.jsonl") roots verified"
