#!/usr/bin/env bash
# Measures a devnet's gateway: the time to a `committed` answer at the base load, and look-ups
# meanwhile. Each run first adds FILL_COUNT payments as fast as they commit, and keeps the network in
# DIRECTORY, so that the next run has a larger index.
#
#   cargo build --release --bin kiroa --example measure_gateway
#   benchmarks/gateway.sh DIRECTORY
set -euo pipefail
directory=$1
programs=${PROGRAMS:-target/release} port=${BASE_PORT:-7400} rate=${RATE:-67000}
fill_count=${FILL_COUNT:-14000000} count=$((rate * ${DURATION_SECONDS:-60}))
mkdir -p "$directory"
cat > "$directory/genesis.json" <<END
{"chain_id": 1, "min_fee": 1, "assets": [{"id": 0, "issuer": "$(printf '%064d' 0)"}],
 "synthetic": {"seed": 7, "asset": 0, "amount": 1000000000,
               "account_count": ${ACCOUNT_COUNT:-50000000}, "signer_count": ${SIGNER_COUNT:-2000000}}}
END
coproc DEVNET {
  exec "$programs/kiroa" devnet --dir "$directory/network" --genesis "$directory/genesis.json" \
    --base-port $((port + 1)) --listen "127.0.0.1:$port" --shards "${SHARD_COUNT:-8}" --partitions 4
}
devnet_id=$DEVNET_PID
trap 'kill $devnet_id; wait $devnet_id' EXIT
read -r _ url <&"${DEVNET[0]}"
echo "serving after $SECONDS s"

send_payments() {
  local first_index
  first_index=$(cat "$directory/count" 2>/dev/null || echo 0)
  "$programs/examples/measure_gateway" --gateway "$url" --genesis "$directory/genesis.json" \
    --first-index "$first_index" --count "$1" "${@:2}"
  echo $((first_index + $1)) > "$directory/count"
}

send_payments "$fill_count" --rate 190000 --request-size 1000 --max-requests 20 --lookup-rate 0
send_payments "$count" --rate "$rate"
ps --ppid "$devnet_id" -o cputime=,rss=,args= | awk '{print $4, $1, "CPU", $2, "KiB"}'
du -sh "$directory"/network/{gateway,blocks.bin}
grep -h -m 3 -E 'WARN|ERROR' "$directory"/network/logs/{gateway,sequencer}.log | cut -c 1-150 || true
