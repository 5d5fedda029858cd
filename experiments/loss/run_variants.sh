#!/bin/bash
# Usage: run_variants.sh send|receive IP_ADDRESS DIRECTORY [OPTION...]
# DIRECTORY holds the binary and its certificate. Runs every variant at once,
# and prints one line for each. Start the receiver up to 2 s before the sender.
role=$1 ip_address=$2 directory=$3
shift 3
port=9000
while read -r protocol variant; do
  port=$((port + 1))
  # shellcheck disable=SC2086
  echo "$protocol $variant: $("$directory/loss-experiment" "$role" "$protocol" "$ip_address:$port" \
    --certificate-directory "$directory" $variant "$@" 2>&1 | tail -1)" &
done <<VARIANTS | sort
tcp --stripe-count 1
tcp --stripe-count 4
tcp --stripe-count 32
tcp --stripe-count 2 --copy-count 2
quic --congestion bbr
quic --congestion fixed
datagram --parity-count 0
datagram --parity-count 1
datagram --parity-count 2
tcp --message-bytes 300
tcp --message-bytes 300 --congestion cubic
tcp --message-bytes 300 --stripe-count 8
tcp --message-bytes 300 --stripe-count 2 --copy-count 2
quic --message-bytes 300 --congestion bbr
datagram --message-bytes 300 --parity-count 1
VARIANTS
