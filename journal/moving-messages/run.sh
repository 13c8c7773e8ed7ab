#!/bin/bash
# run.sh PROGRAM NAME [SERVERS SHARDS SCENARIO]: a mean server's cores, system calls and entries a second over 15 s, and its profiles.
cw=$(realpath $1) d=$PWD/runs/$2 n=${3:-3} shards=${4:-3} sc=${5:-$(dirname "$(realpath "$0")")/load.yaml} port=${PORT:-24500}; rm -rf $d; mkdir -p $d; cd $d; $cw init secrets >/dev/null
peers=$(seq -s, -f 127.0.0.1:%g $port $((port+n-1))); pids=()
for i in $(seq 0 $((n-1))); do a=127.0.0.1:$((port+i))
  GOMAXPROCS=4 $cw server --data data$i --cluster-key secrets/cluster.key --listen $a --advertise $a --peers $peers --shards $shards --replicas 3 >server$i.log 2>&1 & pids+=($!)
done
sleep 3
$cw bench $sc --servers $peers --token-file secrets/admin.token --json >score.json 2>bench.log & b=$!
trap 'kill $b 2>/dev/null; wait $b; kill -9 ${pids[@]}; wait 2>/dev/null; rm -rf $d/data*' EXIT
until grep -q 'largest open event' bench.log; do kill -0 $b || exit; sleep 0.3; done
get() { curl -sk -H "Authorization: Bearer $(cat secrets/admin.token)" "https://127.0.0.1:$((port+$1))$2" -o $3; }
snap() { for i in $(seq 0 $((n-1))); do p=${pids[$i]}; get $i /metrics m$1-$i; echo $(awk '{print $14,$15}' /proc/$p/stat) $(awk '/^sysc/{print $2}' /proc/$p/io) $(cat /proc/$p/task/*/status | awk '/^voluntary/{s+=$2}END{print s}') $(awk '/^changewatch_calls_total.*"Sync"/{s+=$2} /^changewatch_calls_total/{a+=$2} /^changewatch_lock_held_seconds_count/{e=$2} /^go_memstats_alloc_bytes_total/{m=$2} /^changewatch_peer_calls/{p+=$2} END{printf "%d %d %d %d %d", s,a-s,e,m/1e6,p}' m$1-$i); done >t$1; }
snap 0; w=()
for i in $(seq 0 $((n-1))); do get $i "/debug/pprof/profile?seconds=15" cpu$i & w+=($!); done
wait ${w[@]}; snap 1; for i in $(seq 0 $((n-1))); do get $i /debug/pprof/allocs alloc$i; done
paste t0 t1 | awk -v n=$n -v name=$2 '{for(i=1;i<=10;i++)s[i]+=($(i+10)-$i)/15/n; if(n>3) printf "%.2f/%d ",($11+$12-$1-$2)/1500,($14-$4)/15} END{printf "%s: user %.3f sys %.3f reads %d writes %d sleeps %d syncs %d api %d entries %d MB %.1f peercalls %d\n",name,s[1]/100,s[2]/100,s[3],s[4],s[5],s[6],s[7],s[8],s[9],s[10]}' | tee -a ../results
sleep 1; grep -o "reads [0-9.]*m*s, acks.*" bench.log | tail -1 | sed "s/^/   p99 /" >> ../results; [ -n "$LONG" ] && wait $b
