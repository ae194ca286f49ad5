#!/bin/bash
# Runs 20,000 transactions every 300 ms, with 1% of the messages 2 s late, while a cluster on three
# loopback hosts splits its partitions twice: onto the same hosts, and then onto three new ones. It
# prints the number of blocks and the slowest block of each phase. It fails if a root differs from the
# reference's or a block takes over 300 ms during a split.
#
#   benchmarks/split.sh OUTPUT_DIRECTORY [ARGUMENT_OF_INIT...]
#
#   KIROA         the binary                                        target/release/kiroa
#   CACHE         generated blocks and their roots, 2 GB            OUTPUT_DIRECTORY/cache
#   WORKLOAD      the workload                                      skewed
#   ACCOUNTS      the number of keys                                10000000
#   BLOCKS        an upper bound on the number of blocks            600
#   PHASE_BLOCKS  the blocks before the first split and after each  30
#   BASE_PORT     the first port of each host                       7400
source "$(dirname "$0")/cluster_changes.sh"

start_cluster --partitions 1 --replicas 3 "$@"
finish_phase one-partition

change_cluster split
change_cluster wait --timeout 600s
PHASE_BLOCKS=2 finish_phase split-same-hosts
finish_phase two-partitions

change_cluster split --hosts 127.0.0.4,127.0.0.5,127.0.0.6
for host in 4 5 6; do start_host $host; done
change_cluster wait --timeout 600s
PHASE_BLOCKS=2 finish_phase split-new-hosts
finish_phase four-partitions

check_results split-same-hosts split-new-hosts
