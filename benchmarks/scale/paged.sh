#!/bin/bash
# The measurements of a state on disk: 312.5 million keys for each partition, in 10 bytes of memory
# a key. 16 partitions have 5 billion keys, 50 million signers and the full load; fewer have their
# share of each. LAYOUT is as for run.sh. Start a step once the previous one has ended everywhere.
#
#   paged.sh expect LAYOUT ROW...     on one large machine: the genesis and the expected roots
#   paged.sh init LAYOUT [FLAG...]    once; then copy LAYOUT to every machine
#   paged.sh genesis LAYOUT HOST      on every machine: writes the segment files, once for all rows
#   paged.sh run LAYOUT HOST ROW      on every machine; the nodes keep running
#   paged.sh sustained LAYOUT HOST    on every machine: 400 blocks of sustained load that fill the
#                                     caches, 300 on schedule, and 300 without a zone
#   paged.sh prepare LAYOUT HOST      on the client and the feeders: signs the blocks of `target`
#   paged.sh target LAYOUT HOST       on every machine: sustained and then peak load, with faults. It
#                                     consumes the genesis, since two copies exceed a disk of 32 GiB
#   paged.sh stop LAYOUT              on every machine, before the next row
#   paged.sh restart LAYOUT HOST      on a replica's machine: kills it, and times its start
#   paged.sh refill LAYOUT HOST       the same with an empty disk; use it during the row `long`
#
# With 16 partitions and 16 shards, `expect` takes 33 minutes on 32 cores; five-billion/ has its result,
# which can be copied into LAYOUT instead.
#
# `target` needs LAYOUT/feeders.txt. It and `sustained` need LAYOUT/zones.txt, and
# LAYOUT/expected/STEP/drifting.jsonl. Without that file, `sustained` verifies nothing; compare
# `state_root` in its last report with another program's. These chains take about 3 hours of CPU:
#
#   cargo run --release --example predict_roots -- --accounts 5000000000 --signers 50000000 \
#     drifting,1000x60000 drifting,3000x60000 drifting,3000x60000,200x300000
#
# To compare two programs on one genesis, run `init` and `genesis` without PROTOCOL, `init` with the
# older one. Then give each run its KIROA, PROTOCOL and OUTPUT_DIRECTORY.
#
# In `target`, after a tenth of the sustained load, a replica loses its disk. After seven tenths, the zone
# of the first coordinator, which that replica is not in, falls silent for good.
#
# The rows are base, payday, peak and long. Besides the variables of run.sh:
#
#   PARTITIONS   the number of partitions                      16
#   KEYS         the keys of each partition                    312500000
#   PASS_KEYS    the keys that `expect` holds at a time        640000000
#   SUSTAINED    the blocks of `target` at sustained load      3000
#   PEAK         those at peak load                            200
set -euo pipefail
step=$1 layout=$2
scripts=$(dirname "$0")
kiroa=${KIROA:-target/release/kiroa}
partition_count=${PARTITIONS:-16}
shard_count=$(wc -l <"$layout/shards.txt")
work_directory=${WORK_DIRECTORY:-/var/tmp/kiroa/work}
output_directory=${OUTPUT_DIRECTORY:-/var/tmp/kiroa/output}
initial_disk=$work_directory/initial
late_flags="--inject-tail-delay 2s --inject-tail-probability 0.01"
key_count=${KEYS:-312500000}
state_flags=(--accounts $((partition_count * key_count)) --signers $((partition_count * key_count / 100)))

# Sets the parameters of the row $1. Its first `warmup_count` blocks run one by one, to fill the caches.
select_row() {
  workload=uniform warmup_count=0 batch_count=1 interval=300ms preload_flags=()
  case $1 in
  base) transaction_count=20000 block_count=203 ;;
  long) transaction_count=20000 block_count=703 ;;
  payday) transaction_count=60000 block_count=203 interval=200ms ;;
  peak)
    workload=drifting transaction_count=300000 warmup_count=130 block_count=63
    batch_count=$shard_count preload_flags=(--preload)
    ;;
  *) echo "unknown row '$1'; see the head of $0" >&2 && exit 2 ;;
  esac
  block_flags=(--transactions $((transaction_count * partition_count / 16)) --batches "$batch_count")
}

compute_expected_roots() {
  local row rows=("$@") directory reference_flags=() index=2
  directory=$(mktemp -d -p /var/tmp)
  "$kiroa" generate --genesis "$layout/genesis.json" "${state_flags[@]}"
  for row in "${rows[@]}"; do
    select_row "$row"
    "$kiroa" generate --blocks "$directory/$row" --workload $workload "${state_flags[@]}" \
      "${block_flags[@]}" --block-count $((warmup_count + block_count))
    reference_flags+=(--blocks "$directory/$row")
  done
  "$kiroa" reference --genesis "$layout/genesis.json" "${reference_flags[@]}" --final-only --json \
    --heights 0 --pass-keys "${PASS_KEYS:-640000000}" >"$layout/roots.jsonl"
  rm -r "$directory"
  for row in "${rows[@]}"; do
    select_row "$row"
    mkdir -p "$layout/expected/$row"
    sed -n $((index++))p "$layout/roots.jsonl" >"$layout/expected/$row/$workload.jsonl"
  done
}

run_nodes() {
  WORK_DIRECTORY=$work_directory/nodes "$scripts/hosts.sh" "$@"
}

# Runs the command $3... and prints the time until this machine's replica logs the pattern $2.
time_replica() {
  local start=$EPOCHREALTIME
  export OUTPUT_DIRECTORY=$output_directory/$1
  run_nodes "${@:3}"
  until grep -qE "$2" "$OUTPUT_DIRECTORY/up.log"; do
    ! grep ^error: "$OUTPUT_DIRECTORY/up.log" || exit 1
    sleep 0.05
  done
  awk -v name="$1" -v start="$start" -v end="$EPOCHREALTIME" '/VmHWM/ && $2 > peak { peak = $2 }
    END { printf "%s: %.1f s, peak memory %.0f MB\n", name, end - start, peak * 1024 / 1e6 }' \
    $(pgrep -g "$(cat "$work_directory/nodes/pid")" | sed 's|.*|/proc/&/status|')
}

write_segments() {
  grep -qxF "$1" "$layout/state.txt" || return 0
  time_replica genesis "loaded state" start "$layout" "$1"
  run_nodes stop
  mv -T "$work_directory/nodes/bundle/data" "$initial_disk"
  du -sb "$initial_disk"
}

# A start would discard a genesis that is still being written.
check_genesis() {
  [[ -d $initial_disk ]] || ! grep -qxF "$1" "$layout/state.txt" ||
    { echo "$initial_disk does not exist; complete the step genesis first" >&2 && exit 1; }
}

run_row() {
  local host=$1 row=$2
  check_genesis "$host"
  select_row "$row"
  block_flags+=("${preload_flags[@]}")
  local measured_flags=("${block_flags[@]}" --blocks "$block_count" --interval $interval --warmup-blocks 3)
  export INITIAL_DISK=$initial_disk KEEP_RUNNING=1 EXPECTED=$layout/expected/$row
  export UP_FLAGS=$late_flags
  if ((warmup_count == 0)); then
    "$scripts/run.sh" "$layout" "$host" "$row" $workload "${measured_flags[@]}"
    return
  fi
  EXPECTED='' BREAKDOWN='' "$scripts/run.sh" "$layout" "$host" "$row-warmup" $workload \
    "${block_flags[@]}" --blocks $warmup_count --max-pending 2 --no-verify
  CONTINUE=1 "$scripts/run.sh" "$layout" "$host" "$row" $workload "${measured_flags[@]}"
}

# Sets the flags of the phase $1 of `target`.
select_phase() {
  local sustained_count=${SUSTAINED:-3000} sustained_size=$((60000 * partition_count / 16))
  case $1 in
  sustained)
    first_height=1
    phase_flags=(--blocks "$sustained_count" --transactions "$sustained_size" --interval 200ms)
    ;;
  peak)
    first_height=$((sustained_count + 1))
    phase_flags=(--blocks "${PEAK:-200}" --transactions $((5 * sustained_size)) --interval 300ms
      --initial-blocks "${sustained_count}x$sustained_size")
    ;;
  esac
}

prepare_blocks() {
  local phase line_number feed=("$kiroa" feed --dir "$layout" --cache "${CACHE:-/var/tmp/kiroa/cache}")
  mkdir -p "${CACHE:-/var/tmp/kiroa/cache}"
  for phase in sustained peak; do
    select_phase $phase
    if line_number=$(grep -nxF "$1" "$layout/feeders.txt" | cut -d: -f1); then
      "${feed[@]}" --workload drifting "${phase_flags[@]}" --prepare-from $first_height \
        --feeder-count "$(wc -l <"$layout/feeders.txt")" --feeder-index $((line_number - 1))
    elif ((first_height > 1)) && grep -qxF "$1" "$layout/client.txt"; then
      # The client submits the first block of a phase, so signing it must not separate the phases.
      "${feed[@]}" --workload drifting "${phase_flags[@]:2}" --blocks 2 --prepare-from $((first_height - 1))
    fi
  done
}

get_lost_zone() {
  sed -n "s/^$(head -1 "$layout/coordinators.txt")@//p" "$layout/zones.txt"
}

# If the host $1 is in the lost zone, pauses its nodes after $2 s, and records a fault of $3 s.
# A paused node is silent, as one in a zone that is cut off.
lose_zone() {
  grep -qxF "$1@$(get_lost_zone)" "$layout/zones.txt" || return 0
  sleep "$2"
  echo "$EPOCHREALTIME $3 zone" >>"$OUTPUT_DIRECTORY/faults.txt"
  "$scripts/hosts.sh" signal STOP
  sleep $(($3 / 3))
  "$scripts/hosts.sh" signal KILL
}

# Runs beside the sustained load of `target`.
inject_faults() {
  local disk_host duration=$((${SUSTAINED:-3000} / 5))
  disk_host=$(grep -v "@$(get_lost_zone)$" "$layout/zones.txt" | cut -d@ -f1 | grep -xFf "$layout/state.txt" | sed -n 1p)
  if [[ $1 == "$disk_host" ]]; then
    sleep $((duration / 10))
    echo "$EPOCHREALTIME $((duration * 6 / 10)) disk" >>"$OUTPUT_DIRECTORY/faults.txt"
    "$scripts/hosts.sh" empty-disk
  fi
  lose_zone "$1" $((duration * 7 / 10)) $((duration * 3 / 10))
}

# The client submits every block. Feeders would start their schedule when the first has committed,
# which adds a constant error to every latency.
run_sustained() {
  check_genesis "$1"
  local block_flags=(drifting --transactions $((60000 * partition_count / 16))) verification=(--no-verify)
  local paced_flags=(--blocks 300 --interval 200ms --warmup-blocks 3)
  [[ ! -d $layout/expected/sustained ]] || verification=(--expected "$layout/expected/sustained/drifting.jsonl")
  export KEEP_RUNNING=1 UP_FLAGS=$late_flags
  INITIAL_DISK=$initial_disk BREAKDOWN='' \
    "$scripts/run.sh" "$layout" "$1" warmup "${block_flags[@]}" --blocks 400 --max-pending 8 --no-verify
  CONTINUE=1 "$scripts/run.sh" "$layout" "$1" all-zones "${block_flags[@]}" "${paced_flags[@]}" --no-verify
  CONTINUE=1 BREAKDOWN='' FAULT_COMMAND="$0 lose-zone $layout $1 8 52 &" \
    "$scripts/run.sh" "$layout" "$1" two-zones "${block_flags[@]}" "${paced_flags[@]}" "${verification[@]}"
}

run_target() {
  check_genesis "$1"
  export KEEP_RUNNING=1 EXPECTED=$layout/expected/target FEEDERS=$layout/feeders.txt
  export UP_FLAGS=$late_flags
  select_phase sustained
  INITIAL_DISK=$initial_disk FAULT_COMMAND="rm -rf $initial_disk; $0 faults $layout $1 &" \
    "$scripts/run.sh" "$layout" "$1" target-sustained drifting "${phase_flags[@]}"
  select_phase peak
  CONTINUE=1 "$scripts/run.sh" "$layout" "$1" target-peak drifting "${phase_flags[@]}"
}

case $step in
expect) compute_expected_roots "${@:3}" ;;
init)
  root=$(head -1 "$layout/roots.jsonl" | grep -oP '"state_root":"\K\w+')
  "$scripts/hosts.sh" init "$layout" --partitions "$partition_count" --replicas 3 \
    --genesis-root "$root" --set storage.memory_bytes=$((10 * key_count > 300000000 ? 10 * key_count : 300000000)) "${@:3}"
  ;;
genesis) write_segments "$3" ;;
run) run_row "$3" "$4" ;;
prepare) prepare_blocks "$3" ;;
sustained) run_sustained "$3" ;;
lose-zone) lose_zone "${@:3}" ;;
target) run_target "$3" ;;
faults) inject_faults "$3" ;;
stop) run_nodes signal KILL && run_nodes stop ;;
restart)
  run_nodes signal KILL
  run_nodes stop
  sync
  find "$work_directory/nodes/bundle/data" -name 'log-*' -exec dd if={} iflag=nocache count=0 status=none ';'
  time_replica restart "loaded state" restart
  ;;
refill)
  rm -rf "$initial_disk"
  time_replica refill "admitted as a voting replica" empty-disk
  ;;
*) echo "unknown step '$step'; see the head of $0" >&2 && exit 2 ;;
esac
