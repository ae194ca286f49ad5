#!/bin/bash
# One measured run on a new cluster. Give the same command to every machine of LAYOUT, with its own
# HOST; barriers order their steps, so a list of such commands needs no further coordination.
#
#   run.sh LAYOUT HOST NAME WORKLOAD [FLAG OF BENCH AND FEED...]
#
# LAYOUT is from `hosts.sh init`, and also has client.txt with the host of `kiroa bench`. The logs
# and report.json go to OUTPUT_DIRECTORY/NAME, which must be new. Besides those of hosts.sh:
#
#   FEEDERS        a file with one feeder's host on each line        none: the client submits
#   UP_FLAGS       flags of `kiroa up`
#   BENCH_FLAGS    flags of `kiroa bench` alone
#   FAULT_COMMAND  this host runs it when the client starts `bench`
#   CONTINUE       if set, the run uses the nodes that an earlier one kept running
#   FINAL_DISK     receives the data directories, for a later run's INITIAL_DISK
#   KEEP_RUNNING   if set, the nodes are not stopped
#   BREAKDOWN      if set, record the input of breakdown.py; needs `perf` and root
#   BARRIER_PORT   a free port on the client                         7399
set -euo pipefail
layout=$1 host=$2 name=$3 workload=$4
shift 4
scripts=$(dirname "$0")
client=$(cat "$layout/client.txt")
feeders=${FEEDERS:-/dev/null}
barrier_port=${BARRIER_PORT:-7399}
work_directory=${WORK_DIRECTORY:-/var/tmp/kiroa/work}
mapfile -t hosts < <(cat "$layout"/{client,coordinators,shards,state}.txt "$feeders")
[[ " ${hosts[*]} " == *" $host "* ]] || exit 0
mkdir -p "${OUTPUT_DIRECTORY:=/var/tmp/kiroa/output}"
export OUTPUT_DIRECTORY=$OUTPUT_DIRECTORY/$name
mkdir "$OUTPUT_DIRECTORY"

# Runs hosts.sh in the work directory of the role $1, without the barrier's connection.
run_role() {
  WORK_DIRECTORY=$work_directory/$1 "$scripts/hosts.sh" "${@:2}" 8>&-
}

join_barrier() {
  exec 8<>"/dev/tcp/$client/$barrier_port" && echo "$name $host" >&8 && read -ru 8
}

wait_for_hosts() {
  echo >&8
  read -ru 8
}

stop_recorder() {
  [[ -z ${recorder:-} ]] || { kill "$recorder" && wait "$recorder"; } || true
  recorder=
}

stop_roles() {
  run_role feeder stop
  [[ ${KEEP_RUNNING:-} ]] || run_role nodes stop
}

[[ $host != "$client" ]] || python3 "$scripts/barrier.py" "$barrier_port" "$name" "${hosts[@]}" &
until join_barrier 2>/dev/null; do sleep 0.5; done
trap 'stop_roles; stop_recorder' EXIT

# shellcheck disable=SC2086
[[ ${CONTINUE:-} || ! -d $layout/bundles/hosts/$host ]] || run_role nodes start "$layout" "$host" ${UP_FLAGS:-}
if line_number=$(grep -nxF "$host" "$feeders" | cut -d: -f1); then
  run_role feeder feed "$layout" "$workload" "$@" \
    --feeder-count "$(wc -l <"$feeders")" --feeder-index $((line_number - 1))
fi
[[ $host != "$client" ]] || run_role client wait "$layout"
if [[ ${BREAKDOWN:-} ]]; then
  python3 "$scripts/record_activity.py" "$OUTPUT_DIRECTORY/activity-$host.csv.xz" 8>&- &
  recorder=$!
fi
wait_for_hosts

WORK_DIRECTORY=$work_directory/nodes bash -c "${FAULT_COMMAND:-}" 8>&-
if [[ $host == "$client" ]]; then
  # shellcheck disable=SC2086
  run_role client bench "$layout" "$workload" report "$@" ${FEEDERS:+--external-feeders} \
    ${BREAKDOWN:+--events "$OUTPUT_DIRECTORY/events.csv"} \
    ${BENCH_FLAGS:-} 2>"$OUTPUT_DIRECTORY/bench.log" | tee "$OUTPUT_DIRECTORY/summary.txt"
fi
wait_for_hosts

stop_roles
stop_recorder
if [[ ${FINAL_DISK:-} ]] && grep -qxF "$host" "$layout/state.txt"; then
  mv -T "$work_directory/nodes/bundle/data" "$FINAL_DISK"
fi
wait_for_hosts
