#!/bin/bash
# Runs preloaded blocks on three zones, each a network namespace, with 1% of the messages 2 s late.
# The client has a fourth. Most faults hit the current leader or its zone. The script prints the
# latencies during and after each fault, and fails if a root differs from the reference's.
#
#   unshare --net --mount benchmarks/zone_faults.sh OUTPUT_DIRECTORY FAULT...
#
# It needs root. A FAULT is one of:
#
#   none     no fault
#   one-way  the router drops what the zone sends
#   cut      the router drops what the zone sends and receives
#   starve   two busy loops run on each of the leader's COORDINATOR_CORES
#   both     the same for both coordinators
#   stalls   one random shard after another pauses for 40 to 100 ms, with 150 ms in between
#
#   KIROA              the binary                                   target/release/kiroa
#   CACHE              generated blocks                             OUTPUT_DIRECTORY/cache
#   TRANSACTIONS       in each block                                6000
#   INTERVAL_MS        between two blocks                           300
#   PHASE_BLOCKS       blocks during each fault, and after it       16
#   COORDINATOR_CORES  a CPU list for each, such as "0-3 4-7"       not pinned
#   OTHER_CORES        the CPU list of all other processes          not pinned
#   INIT_FLAGS         further flags of `kiroa init`
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
output_directory=${1:?usage: $0 OUTPUT_DIRECTORY FAULT...}
shift
[[ -z $(ip route 2>/dev/null) ]] || { echo "run it under 'unshare --net --mount'" >&2 && exit 2; }
transaction_count=${TRANSACTIONS:-6000} interval_ms=${INTERVAL_MS:-300} phase_blocks=${PHASE_BLOCKS:-16}
block_count=$(((2 * $# + 1) * (phase_blocks + 4)))
inputs=${CACHE:-$output_directory/cache}/zones-$transaction_count-$block_count
results=$output_directory/results.jsonl
read -ra coordinator_cores <<<"${COORDINATOR_CORES:-}"
mkdir -p "$inputs" "$output_directory"
cluster=$(mktemp -d "$output_directory/cluster-XXXX")
trap 'kill $(jobs -rp) 2>/dev/null || true; wait; rm -rf "$cluster"' EXIT
[[ -z ${OTHER_CORES:-} ]] || taskset -pc "$OTHER_CORES" $$ >/dev/null

create_network() {
  mount -t tmpfs tmpfs /run
  echo 1 >/proc/sys/net/ipv4/ip_forward
  for zone in 0 1 2 3; do
    ip netns add "zone-$zone"
    ip link add name "zone-$zone" mtu 60000 type veth peer name uplink mtu 60000 netns "zone-$zone"
    ip address add "10.42.$zone.1/24" dev "zone-$zone"
    ip link set "zone-$zone" up
    ip -n "zone-$zone" -batch - <<<"address add 10.42.$zone.2/24 dev uplink
      link set lo up
      link set uplink up
      route add default via 10.42.$zone.1"
  done
}

get_node_pid() { grep -ho "listening node=$1 .*" "$output_directory"/logs/* | tail -1 | grep -oP 'pid=\K\d+'; }
count_results() { wc -l <"$results"; }

# Waits for further blocks, and prints the latencies of those since the last call as the phase $1.
finish_phase() {
  local last_height=$(($(count_results) + phase_blocks))
  ((last_height <= block_count)) || last_height=$block_count
  while (($(count_results) < last_height)); do
    kill -0 "$submit_pid" 2>/dev/null || (($(count_results) >= last_height)) ||
      { echo "the load ended during the phase $1; see submit.log" >&2 && exit 1; }
    sleep 0.05
  done
  sed -n "$first_height,${last_height}p" "$results" |
    jq -sc --arg phase "$1" --argjson interval "$interval_ms" '[.[].latency_ms | round] |
      {$phase, max_ms: max, late_blocks: map(select(. > $interval)) | length, latencies_ms: .}'
  first_height=$((last_height + 1))
}

# Applies the routing verb $1, add or del, to the fault $2 of the zone $3.
change_rules() {
  [[ $2 != one-way && $2 != cut ]] || ip rule "$1" iif "zone-$3" blackhole
  [[ $2 != cut ]] || ip rule "$1" to "10.42.$3.2" blackhole
}

stall_shards() {
  local pids pid
  mapfile -t pids < <(grep -ho 'listening node=shard-.*' "$output_directory"/logs/* | grep -oP 'pid=\K\d+')
  trap 'kill -CONT "${pids[@]}"; exit' TERM
  while pid=${pids[RANDOM % ${#pids[@]}]} && kill -STOP "$pid"; do
    sleep "0.0$((40 + RANDOM % 60))"
    kill -CONT "$pid"
    sleep 0.15
  done
}

# Coordinator I is in zone I.
inject_fault() {
  local leader loop_pids=()
  leader=$(ip netns exec zone-3 "$kiroa" status --dir "$cluster" --json --wait 60s | jq -r .coordinator)
  leader=${leader#coordinator-}
  sleep "$(awk "BEGIN { print $RANDOM % $interval_ms / 1000 }")"
  echo "$(date -u +%T.%3N) $1 coordinator-$leader" >>"$output_directory/faults.txt"
  change_rules add "$1" "$leader"
  for index in 0 1; do
    [[ $1 == both || ($1 == starve && $index == "$leader") ]] || continue
    for _ in $(seq $((2 * $(taskset -c "${coordinator_cores[index]}" nproc)))); do
      setsid taskset -c "${coordinator_cores[index]}" timeout 600 sh -c 'while :; do :; done' &
      loop_pids+=($!)
    done
  done
  if [[ $1 == stalls ]]; then
    stall_shards &
    loop_pids+=($!)
  fi
  finish_phase "$1"
  echo "$(date -u +%T.%3N) end" >>"$output_directory/faults.txt"
  change_rules del "$1" "$leader"
  ((${#loop_pids[@]} == 0)) || kill "${loop_pids[@]}"
  finish_phase "after $1"
}

if [[ ! -e $inputs/expected.jsonl ]]; then
  files=(--genesis "$inputs/genesis.json" --blocks "$inputs/blocks.bin")
  "$kiroa" generate "${files[@]}" --force --workload skewed --accounts 1000000 --batches 16 \
    --transactions "$transaction_count" --block-count "$block_count" >&2
  "$kiroa" reference "${files[@]}" --json >"$inputs/expected.partial"
  mv "$inputs/expected.partial" "$inputs/expected.jsonl"
fi

create_network
rm -rf "$output_directory"/{logs,faults.txt}
# shellcheck disable=SC2086
"$kiroa" init --dir "$cluster" --genesis "$inputs/genesis.json" --replicas 3 --coordinators 2 \
  --hosts 10.42.0.2@a,10.42.1.2@b,10.42.2.2@c ${INIT_FLAGS:-} >/dev/null 2>"$output_directory/init.log"
for zone in 0 1 2; do
  ip netns exec "zone-$zone" "$kiroa" up --dir "$cluster" --host "10.42.$zone.2" --log-dir "$output_directory/logs" \
    --inject-latency 1ms --inject-tail-delay 2s --inject-tail-probability 0.01 2>"$output_directory/zone-$zone.log" &
done
ip netns exec zone-3 "$kiroa" cluster --dir "$cluster" wait --timeout 600s >/dev/null 2>&1
for index in "${!coordinator_cores[@]}"; do
  taskset -apc "${coordinator_cores[index]}" "$(get_node_pid "coordinator-$index")" >/dev/null
done
: >"$results"
ip netns exec zone-3 "$kiroa" submit --dir "$cluster" --blocks "$inputs/blocks.bin" --interval "${interval_ms}ms" \
  --preload --json >"$results" 2>"$output_directory/submit.log" &
submit_pid=$! first_height=1

finish_phase healthy
for fault; do inject_fault "$fault"; done
list_roots() { head -n $((first_height - 1)) "$1" | jq -c '[.height, .block_hash, .state_root, .receipts_root]'; }
diff <(list_roots "$inputs/expected.jsonl") <(list_roots "$results")
echo "$(cat "$output_directory"/logs/coordinator-* | grep -c 'election: active') epochs; $((first_height - 1)) roots equal the reference's"
