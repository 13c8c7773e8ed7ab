#!/bin/bash
# run.sh BINARY NAME [SCENARIO] [SHARDS] [calm|both|whole]
bin=$1 d=runs/$2 scenario=${3:-core-400.yaml} shards=${4:-16} mode=${5:-both} port=${PORT:-27610}
rm -rf $d; mkdir -p $d; $bin init $d/secrets >/dev/null
peers=127.0.0.1:$port,127.0.0.1:$((port+1)),127.0.0.1:$((port+2)); pids=()
for i in 0 1 2; do
  GOMAXPROCS=8 $bin server --data $d/data$i --cluster-key $d/secrets/cluster.key --listen 127.0.0.1:$((port+i)) --peers $peers --shards $shards >$d/server$i.log 2>&1 & pids+=($!)
done
${BENCH:-$bin} bench $scenario --token-file $d/secrets/admin.token --servers $peers --keep $d/keep >$d/score.txt 2>$d/bench.log & b=$!
trap 'kill $b 2>/dev/null; wait $b; kill -9 ${pids[@]}; wait; rm -rf $d/data? $d/keep/data' EXIT
get() { curl -sk -H "Authorization: Bearer $(cat $d/secrets/admin.token)" "https://127.0.0.1:$((port+$1))/$2" -o $d/$3; }
ticks() { { date +%s.%N; for p in ${pids[@]} $b $(pgrep -P $b); do read -ra s </proc/$p/stat; mapfile -d '' a </proc/$p/cmdline; echo ${a[1]} ${s[13]} ${s[14]} ${s[23]}; done; } >$d/$1; }
phase() {
  local w=(); for i in 0 1 2; do get $i metrics $1-metrics0-$i; done; ticks $1-ticks0
  for i in 0 1 2; do get $i "debug/pprof/profile?seconds=$2" $1-cpu-$i & w+=($!); done
  wait ${w[@]}; ticks $1-ticks1
  for i in 0 1 2; do get $i metrics $1-metrics1-$i; done; get 0 debug/pprof/heap $1-heap
}
until grep -q 'largest open event' $d/bench.log; do kill -0 $b || exit; sleep 0.2; done
sleep 5; phase calm 20
[ $mode = calm ] && exit
sleep 8; phase event 20
[ $mode = whole ] && wait $b
