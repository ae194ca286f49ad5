#!/bin/bash
# Measures block latency without a backup, and with one that writes bases without a pause. The two
# alternate, each on a new cluster, and share the machine and its disk with the backup. The last
# height is then restored, which checks its root.
#
#   cargo build --release -p kiroa --bin kiroa
#   benchmarks/backup.sh OUTPUT_DIRECTORY [INIT_FLAG...]
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
output_directory=${1:?usage: benchmarks/backup.sh OUTPUT_DIRECTORY [INIT_FLAG...]}
shift
cluster=$output_directory/cluster
location=$output_directory/backup
restored=$output_directory/restored

stop_processes() {
  # Without -r, the list has ended jobs, whose ids other processes may have by now.
  jobs -rp | xargs -r kill 2>/dev/null || true
  wait
  rm -rf "$cluster" "$location" "$restored"
}
trap stop_processes EXIT

mkdir -p "$output_directory"
"$kiroa" generate --force --accounts "${ACCOUNTS:-50000000}" --genesis "$output_directory/genesis.json" >&2
for run in $(seq "${RUNS:-3}"); do
  for name in ${VARIANTS:-without with}; do
    "$kiroa" init --dir "$cluster" --genesis "$output_directory/genesis.json" "$@" >/dev/null
    "$kiroa" up --dir "$cluster" >"$output_directory/$name-$run.log" 2>&1 &
    "$kiroa" status --dir "$cluster" --wait 300s >/dev/null
    if [ "$name" = with ]; then
      "$kiroa" backup --dir "$cluster" --to "$location" --base-interval 0s --retention 0s \
        2>"$output_directory/backup-$run.log" &
      backup_pid=$!
    fi
    "$kiroa" bench --dir "$cluster" --interval 300ms --blocks "${BLOCKS:-300}" --json \
      --cache "${CACHE:-$output_directory/cache}" >"$output_directory/$name-$run.json"
    python3 -c 'import json, sys; it = json.load(sys.stdin); print(sys.argv[1], it["latency_ms"], it["verified_block_count"])' \
      "$name" <"$output_directory/$name-$run.json"
    if [ "$name" = with ]; then
      echo "backup: $(grep VmHWM /proc/$backup_pid/status), $(ps -o cputimes= -o etimes= $backup_pid) s of CPU and wall time"
      kill %+
      "$kiroa" backup --dir "$cluster" --to "$location" --once --max-base-rate 1000000000 2>/dev/null
      python3 -c 'import resource, subprocess, sys, time
start = time.monotonic()
subprocess.run(sys.argv[1:], check=True, capture_output=True)
print(f"restore: {time.monotonic() - start:.1f} s, {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss} kB")' \
        "$kiroa" restore --from "$location" --dir "$restored"
    fi
    stop_processes
  done
done
