#!/usr/bin/env bash
# wide.sh PROGRAM SCENARIO DIR PORT [SERVERS [SHARDS]]: a wide cluster on loopback, with each server's profile and metrics over 20 s of the first event.
set -u
cw=$(realpath $1) sc=$(realpath $2) dir=$3 port=$4 n=${5:-12} shards=${6:-160}
rm -rf $dir; mkdir -p $dir && cd $dir || exit 1
peers=$(for i in $(seq 0 $((n-1))); do echo 127.0.0.1:$((port+i)); done | paste -sd,) pids=()
for a in ${peers//,/ }; do
  GOMAXPROCS=2 $cw server --data data${a#*:} --listen $a --advertise $a --peers $peers --shards $shards --replicas 3 2>log${a#*:} & pids+=($!)
done
trap 'kill -9 ${pids[@]}; sleep 1; rm -rf data*' EXIT
sleep 8
$cw bench $sc --servers $peers --json >bench.json 2>bench.log & bench=$!
until curl -s ${peers%%,*}/metrics | grep -q 'method="GetEvent"'; do kill -0 $bench || exit 1; sleep 2; done
sleep 12; got=()
for a in ${peers//,/ }; do
  (curl -s $a/metrics >before${a#*:}; curl -s "$a/debug/pprof/profile?seconds=20" >cpu${a#*:}; curl -s $a/metrics >after${a#*:}) & got+=($!)
done
wait ${got[@]} $bench
