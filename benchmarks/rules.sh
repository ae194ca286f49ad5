#!/usr/bin/env bash
# Commits the same `skewed` blocks under one rules version: first at the base load, then as fast as
# they are accepted. It checks every root against the reference. Alternate the versions to compare them.
#
#   benchmarks/rules.sh WORK_DIRECTORY 1|2
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa} directory=$1 rules=$2
paced_count=${PACED_BLOCK_COUNT:-60} unpaced_count=${UNPACED_BLOCK_COUNT:-500}
cluster=$directory/cluster genesis=$directory/genesis-$rules.json expected=$directory/expected-$rules.jsonl

generate_file() { "$kiroa" generate --force --workload skewed --accounts "${ACCOUNT_COUNT:-50000000}" "$@" >/dev/null; }

mkdir -p "$directory"
if [[ ! -e $directory/paced.bin ]]; then
  generate_file --blocks "$directory/all.bin" --block-count $((paced_count + unpaced_count))
  generate_file --blocks "$directory/paced.bin" --block-count "$paced_count"
fi
if [[ ! -e $expected ]]; then
  generate_file --genesis "$genesis" --rules "$rules"
  "$kiroa" reference --genesis "$genesis" --blocks "$directory/all.bin" --json >"$expected.partial"
  mv "$expected.partial" "$expected"
fi

rm -rf "$cluster"
"$kiroa" init --dir "$cluster" --genesis "$genesis" --base-port "${BASE_PORT:-7400}" --shards "${SHARD_COUNT:-16}" &>/dev/null
"$kiroa" up --dir "$cluster" &>"$directory/up.log" &
supervisor_id=$!
trap 'kill $supervisor_id; wait $supervisor_id' EXIT
"$kiroa" status --dir "$cluster" --wait 300s >/dev/null

# Prints the processor time of all nodes, in microseconds.
read_cpu_time() {
  pgrep -P $supervisor_id | sed 's|.*|/proc/&/stat|' | xargs cat |
    awk -v hz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { printf "%.0f", ticks * 1e6 / hz }'
}

# Submits the $2 blocks on standard input with the remaining arguments, and prints the figures of $1.
submit_blocks() {
  local name=$1 count=$(($2 * 20000)) cpu_us start_us=${EPOCHREALTIME/./}
  cpu_us=$(read_cpu_time)
  "$kiroa" submit --dir "$cluster" --blocks - --json "${@:3}" >"$directory/$name.jsonl"
  jq -crs --arg name "rules $rules, $name" --argjson rate $((count * 1000000 / (${EPOCHREALTIME/./} - start_us))) \
    --argjson cpu_ns $((($(read_cpu_time) - cpu_us) * 1000 / count)) \
    'map(.latency_ms) | sort | {$name, p50_ms: .[length / 2 | floor], max_ms: .[-1], $rate, $cpu_ns}' "$directory/$name.jsonl"
}

submit_blocks paced "$paced_count" --interval 300ms < <(cat "$directory/paced.bin")
offset=$(stat -c %s "$directory/paced.bin")
submit_blocks unpaced "$unpaced_count" < <(printf KIROABK1 && tail -c +$((offset + 1)) "$directory/all.bin")
cmp <(jq .header_hash "$directory"/{paced,unpaced}.jsonl) <(jq .header_hash "$expected")
