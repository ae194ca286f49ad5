#!/bin/bash
# The steps of a measurement on separate machines; run.sh puts them in order. LAYOUT is a directory
# with the files coordinators.txt, shards.txt and state.txt, which list one host on each line.
# An optional zones.txt has HOST@ZONE for each of them.
#
#   hosts.sh init LAYOUT [INIT FLAG...]          once; then copy LAYOUT to every machine
#   hosts.sh start LAYOUT HOST [UP FLAG...]      on each listed host, once all are stopped
#   hosts.sh wait LAYOUT                         until the cluster can take blocks
#   hosts.sh feed LAYOUT WORKLOAD [FEED FLAG...] on each feeder; returns when it is ready
#   hosts.sh bench LAYOUT WORKLOAD NAME [BENCH FLAG...]
#   hosts.sh stop                                end what `start` or `feed` began on this machine
#
# Faults, on a started host. The last three kill its nodes, change their disks and restart them.
#
#   hosts.sh signal SIGNAL                       send KILL, STOP or CONT to the nodes
#   hosts.sh flap SECONDS                        pause the nodes for 0.4 s of every second
#   hosts.sh starve SECONDS                      run LOOPS_PER_CORE busy loops, or 8, on each core
#   hosts.sh restart [UP FLAG...]                start the nodes again on their disks
#   hosts.sh empty-disk
#   hosts.sh save-disk DIRECTORY
#   hosts.sh restore-disk DIRECTORY
#
#   KIROA             the binary                                   target/release/kiroa
#   WORK_DIRECTORY    this machine's nodes and their data          /var/tmp/kiroa/work
#   OUTPUT_DIRECTORY  one run's logs, and the report NAME.json     /var/tmp/kiroa/output
#   CACHE             generated blocks, 3.5 GB for each 1,000      /var/tmp/kiroa/cache
#   EXPECTED          holds WORKLOAD.jsonl from `kiroa reference`  none: `bench` runs the reference
#   ACCOUNTS          keys, unless LAYOUT has a genesis.json       50000000
#   INITIAL_DISK      data directories that `start` hard-links     none: the genesis
#   PROTOCOL          runs an older program's LAYOUT as if         none: that of LAYOUT
#                     upgraded to this protocol
set -euo pipefail
kiroa=${KIROA:-target/release/kiroa}
work_directory=${WORK_DIRECTORY:-/var/tmp/kiroa/work}
output_directory=${OUTPUT_DIRECTORY:-/var/tmp/kiroa/output}
cache=${CACHE:-/var/tmp/kiroa/cache}
pid_file=$work_directory/pid

# Prints the hosts of the file $2 of the layout $1, with their zones, separated by commas.
list_hosts() {
  while read -r host; do grep -s "^$host@" "$1/zones.txt" || echo "$host"; done <"$1/$2.txt" | paste -sd,
}

create_layout() {
  local layout=$1
  shift
  [[ -e $layout/genesis.json ]] ||
    "$kiroa" generate --genesis "$layout/genesis.json" --accounts "${ACCOUNTS:-50000000}"
  "$kiroa" init --dir "$layout" --genesis "$layout/genesis.json" \
    --coordinator-hosts "$(list_hosts "$layout" coordinators)" --coordinators "$(wc -l <"$layout/coordinators.txt")" \
    --shard-hosts "$(list_hosts "$layout" shards)" --shards "$(wc -l <"$layout/shards.txt")" \
    --state-hosts "$(list_hosts "$layout" state)" "$@"
}

# The process holds a lock on the PID file, so a stale file never names another process.
stop_process() {
  [[ -e $pid_file ]] || return 0
  flock --nonblock "$pid_file" true || kill "$(cat "$pid_file")"
  flock "$pid_file" true
}

signal_processes() {
  flock --nonblock "$pid_file" true || kill -s "$1" -- "-$(cat "$pid_file")"
}

# Runs kiroa in the background as a process group, and appends to OUTPUT_DIRECTORY/$1.log.
start_process() {
  (
    exec 9>"$pid_file"
    flock 9
    echo $BASHPID >&9
    exec setsid "$kiroa" "$@"
  ) >>"$output_directory/$1.log" 2>&1 &
}

# Replaces WORK_DIRECTORY/bundle with a copy of the bundle $1.
copy_bundle() {
  rm -rf "$work_directory/bundle"
  cp -r "$1" "$work_directory/bundle"
  chmod -R go= "$work_directory/bundle"
  [[ -z ${PROTOCOL:-} ]] || sed -i -e '/^# checksum of history/d' -e '/^protocol =/d' \
    -e "/^cluster_id =/a protocol = $PROTOCOL" "$work_directory/bundle/cluster.toml"
  sync --file-system "$work_directory"
}

restart_nodes() {
  stop_process
  start_process up --dir "$work_directory/bundle" "$@"
}

# Kills the nodes, runs the command $@ in their data directory and restarts them.
change_disk() {
  signal_processes KILL
  stop_process
  (cd "$work_directory/bundle/data" && "$@")
  # shellcheck disable=SC2086
  restart_nodes ${UP_FLAGS:-}
}

# Segment files never change, so a link saves the time and the space of a copy.
restore_disk() {
  rm -r state-*
  cp -al "$1"/. .
  find . -type f ! -name 'segment-*' -exec cp -a --remove-destination "$1/{}" {} ';'
  sync --file-system .
}

flap_nodes() {
  for _ in $(seq "$1"); do
    signal_processes STOP
    sleep 0.4
    signal_processes CONT
    sleep 0.6
  done
}

starve_nodes() {
  for _ in $(seq $((${LOOPS_PER_CORE:-8} * $(nproc)))); do
    setsid timeout "$1" sh -c 'while :; do :; done' &
  done
  wait
}

start_nodes() {
  stop_process
  copy_bundle "$1/bundles/hosts/$2"
  if [[ ${INITIAL_DISK:-} ]] && grep -qxF "$2" "$1/state.txt"; then
    (cd "$work_directory/bundle/data" && restore_disk "$INITIAL_DISK")
  fi
  restart_nodes "${@:3}"
}

connect_client() {
  copy_bundle "$1/bundles/client"
  cp "$1/genesis.json" "$work_directory/bundle"
  "$kiroa" status --dir "$work_directory/bundle" --wait 1h >/dev/null
}

start_feeder() {
  stop_process
  connect_client "$1"
  (set -o noclobber && : >"$output_directory/feed.log")
  start_process feed --dir "$work_directory/bundle" --cache "$cache" --workload "$2" "${@:3}"
  until grep -q feeding "$output_directory/feed.log"; do
    kill -0 $! 2>/dev/null || { cat "$output_directory/feed.log" >&2 && exit 1; }
    sleep 0.2
  done
}

run_bench() {
  local report=$output_directory/$3.json
  connect_client "$1"
  set -o noclobber
  "$kiroa" bench --dir "$work_directory/bundle" --cache "$cache" --workload "$2" --json \
    ${EXPECTED:+--expected "$EXPECTED/$2.jsonl"} "${@:4}" >"$report"
  python3 "$(dirname "$0")/summarize.py" "$report"
}

mkdir -p "$work_directory" "$output_directory" "$cache"
case ${1:-} in
init) create_layout "${@:2}" ;;
start) start_nodes "${@:2}" ;;
wait) connect_client "$2" ;;
feed) start_feeder "${@:2}" ;;
bench) run_bench "${@:2}" ;;
stop) stop_process ;;
signal) signal_processes "$2" ;;
flap) flap_nodes "$2" ;;
starve) starve_nodes "$2" ;;
restart) restart_nodes "${@:2}" ;;
empty-disk) change_disk find . -mindepth 2 -delete ;;
save-disk) change_disk cp -a . "$2" ;;
restore-disk) change_disk restore_disk "$2" ;;
*) echo "unknown command '${1:-}'; see the head of $0" >&2 && exit 2 ;;
esac
