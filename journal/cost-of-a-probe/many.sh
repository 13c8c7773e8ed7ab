#!/bin/bash
# many.sh BINARY NAME SERVERS: every server holds 40 shards, and the load grows with the servers.
bin=$1 d=runs/$2 n=$3 port=${PORT:-27700}; shards=$((n*40/3)); rm -rf $d; mkdir -p $d
cat >$d/s.yaml <<Y
name: many
seed: 3
duration: 90s
budget: 100
network: {vantage_points: $shards, destinations: 10000}
events:
  - {id: core, at: 15s, kind: link_down, size: $((shards*300)), converge: 1s}
queries: {rate: $((n*150))}
Y
peers=$(seq -s, -f 127.0.0.1:%g $port $((port+n-1))); pids=()
for i in $(seq 0 $((n-1))); do
  GOMAXPROCS=4 $bin server --data $d/data$i --listen 127.0.0.1:$((port+i)) --peers $peers --shards $shards --replicas 3 >$d/server$i.log 2>&1 & pids+=($!)
done
$bin bench $d/s.yaml --servers $peers --keep $d/keep >$d/score.txt 2>$d/bench.log & b=$!
trap 'kill $b 2>/dev/null; wait $b; kill -9 ${pids[@]}; wait; rm -rf $d/data* $d/keep/data' EXIT
until grep -q 'largest open event' $d/bench.log; do kill -0 $b || exit; sleep 0.5; done
sleep 5; ticks() { for p in ${pids[@]}; do awk '{print $14+$15}' /proc/$p/stat; done; }
ticks >$d/t0; w=()
for i in $(seq 0 $((n-1))); do curl -s "http://127.0.0.1:$((port+i))/debug/pprof/profile?seconds=20" -o $d/event-cpu-$i & w+=($!); done
wait ${w[@]}; ticks >$d/t1
for i in $(seq 0 $((n-1))); do curl -s "http://127.0.0.1:$((port+i))/metrics" -o $d/m$i; done
paste $d/t0 $d/t1 | awk '{printf "%.2f ", ($2-$1)/2000}'; grep -l 'leading{group="catalog"} 1' $d/m*; tail -3 $d/bench.log
