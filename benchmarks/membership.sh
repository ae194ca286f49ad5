#!/bin/bash
# Runs 20,000 transactions every 300 ms, with 1% of the messages 2 s late, while a cluster on three
# loopback hosts goes from 1 to 3 replicas, moves one to a fourth host, and loses a host, which then
# returns. It prints the slowest block of each phase and the time from that return until its replicas
# vote again. It fails if a root differs from the reference's or a block takes over 300 ms during a
# change of the members.
#
#   benchmarks/membership.sh OUTPUT_DIRECTORY [ARGUMENT_OF_INIT...]
#
#   KIROA         the binary                                        target/release/kiroa
#   CACHE         generated blocks and their roots, 2 GB            OUTPUT_DIRECTORY/cache
#   WORKLOAD      the workload                                      skewed
#   ACCOUNTS      the number of keys                                10000000
#   BLOCKS        an upper bound on the number of blocks            600
#   PHASE_BLOCKS  the blocks before the first change and after each 30
#   LOST_HOST     1 to 3; host 1 has the active coordinator         2
#   BASE_PORT     the first port of each host                       7400
source "$(dirname "$0")/cluster_changes.sh"

start_cluster --replicas 1 "$@"
finish_phase one-replica

change_cluster set-replicas 3
change_cluster wait --timeout 600s
finish_phase set-replicas
finish_phase three-replicas

change_cluster move state-0-0 --host 127.0.0.4
start_host 4
change_cluster wait --timeout 600s
finish_phase move

# The kernel kills the nodes with their supervisor.
kill -KILL "${host_pids[${LOST_HOST:-2}]}"
finish_phase lost-host

# Until the demoted replicas vote again, the loss of another would stop commits.
returned_at_ms=$(date +%s%3N)
start_host "${LOST_HOST:-2}"
change_cluster wait --timeout 600s
echo "every replica votes $(($(date +%s%3N) - returned_at_ms)) ms after the host's return"
finish_phase returned-host

check_results set-replicas move returned-host
