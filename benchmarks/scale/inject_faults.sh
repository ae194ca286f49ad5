#!/bin/bash
# Injects a series of faults into a run of run.sh. Every host must start it at the same time:
#
#   FAULT_COMMAND="inject_faults.sh HOST FAULT... &" run.sh LAYOUT HOST ...
#
# A FAULT is NAME:ACTION:HOST[,HOST...], and an ACTION is kill, pause or starve. The times go to
# OUTPUT_DIRECTORY/faults.txt, for `summarize.py --faults`. The leader's log shows afterwards
# whether a fault hit the leader or the serial executor.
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

start_time=$(add_seconds "$EPOCHREALTIME" "${START_DELAY:-6}")
for fault; do
  IFS=: read -r name action hosts <<<"$fault"
  echo "$start_time $duration $name $action" >>"$OUTPUT_DIRECTORY/faults.txt"
  if [[ ,$hosts, == *,$host,* ]]; then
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
