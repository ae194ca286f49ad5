#!/bin/bash
# Runs 20,000 transactions every 300 ms, with 1% of the messages 2 s late, while the standby
# coordinator is paused for 150 ms of every 300 ms. The leader is then paused, and later its
# successor. It prints the slowest block of each phase. It fails if a root differs from the
# reference's or a block takes over 2 s.
#
#   benchmarks/takeover.sh OUTPUT_DIRECTORY [ARGUMENT_OF_INIT...]
#
# It reads the variables of split.sh.
source "$(dirname "$0")/cluster_changes.sh"

get_node_pid() { grep -ho "listening node=$1 .*" "$output_directory"/logs/* | tail -1 | grep -oP 'pid=\K\d+'; }

# Pauses the process $1 for half of the time, until the subshell that runs this is terminated.
throttle_process() {
  trap "kill -CONT $1" EXIT
  while kill -STOP "$1" && sleep 0.15 && kill -CONT "$1"; do sleep 0.15; done
}

start_cluster --replicas 3 --coordinators 2 "$@"
finish_phase healthy

for _ in 1 2; do
  leader=$("$kiroa" status --dir "$cluster" --json --wait 60s | jq -r .coordinator)
  leader_pid=$(get_node_pid "$leader")
  throttle_process "$(get_node_pid "coordinator-$((1 - ${leader#coordinator-}))")" &
  throttle_pid=$!
  finish_phase lagging-standby
  kill -STOP "$leader_pid"
  finish_phase paused-leader
  kill $throttle_pid
  kill -CONT "$leader_pid"
  finish_phase healthy
done

MAX_LATENCY_MS=2000 check_results paused-leader
