#!/bin/bash
# Injects a series of faults into a run of run.sh. Every host must start it at the same time:
#
#   FAULT_COMMAND="inject_faults.sh HOST FAULT... &" run.sh LAYOUT HOST ...
#
# A FAULT is NAME:ACTION:HOST[,HOST...], and an ACTION is kill, pause or starve. A HOST can also be
# `leader` or `executor`, for the node that has that role in the 0.4 s before the fault. The latter
# needs KIROA_LOG=info,kiroa_shard=debug. The times go to OUTPUT_DIRECTORY/faults.txt, for
# `summarize.py --faults`.
#
#   START_DELAY     seconds before the first fault                      6
#   FAULT_DURATION  seconds for which a fault lasts                     3
#   FAULT_PERIOD    seconds between two; no multiple of the interval    5.47
set -euo pipefail
host=$1
shift
hosts_script=$(dirname "$0")/hosts.sh
duration=${FAULT_DURATION:-3}

add_seconds() { awk "BEGIN { printf \"%.3f\", $1 + $2 }"; }
sleep_until() { sleep "$(awk "BEGIN { delay = $1 - $EPOCHREALTIME; print (delay > 0 ? delay : 0) }")"; }
search_log() { grep -soE "$1" "$OUTPUT_DIRECTORY/up.log" || true; }
count_serial_slices() { search_log 'executing a serial slice' | wc -l; }

# Waits until the time $1, and prints the roles that this host has just before it.
find_roles() {
  local slice_count
  sleep_until "$(add_seconds "$1" -0.4)"
  slice_count=$(count_serial_slices)
  sleep_until "$(add_seconds "$1" -0.05)"
  (($(count_serial_slices) == slice_count)) || echo executor
  [[ $(search_log 'election: (active|stepping down)|listening node=coordinator') != *active ]] || echo leader
}

start_time=$(add_seconds "$EPOCHREALTIME" "${START_DELAY:-6}")
for fault; do
  IFS=: read -r name action hosts <<<"$fault"
  echo "$start_time $duration $name $action" >>"$OUTPUT_DIRECTORY/faults.txt"
  if grep -qxF "$(echo "$host" && find_roles "$start_time")" <<<"${hosts//,/$'\n'}"; then
    echo "injecting $fault on $host"
    sleep_until "$start_time"
    # shellcheck disable=SC2086
    case $action in
    kill) "$hosts_script" signal KILL && sleep "$duration" && "$hosts_script" restart ${UP_FLAGS:-} ;;
    pause) "$hosts_script" signal STOP && sleep "$duration" && "$hosts_script" signal CONT ;;
    starve) "$hosts_script" starve "$duration" ;;
    *) echo "the action of '$fault' is not kill, pause or starve" >&2 && exit 2 ;;
    esac
  fi
  start_time=$(add_seconds "$start_time" "${FAULT_PERIOD:-5.47}")
done
