#!/bin/bash
# ./collapse.sh BINARY DIR [SEED] runs twelve servers of two threads, 160 shards and probers, and 400 reads a second through
# a link failure at 40 s. The load ends at 75 s. Run it under taskset: seven cores are too few for it.
cw=$1 dir=$2 n=12 vps=${VPS:-160} port=${PORT:-27200}
all=$(seq -s, -f 127.0.0.1:%g $((port + 1)) $((port + n)))
mkdir "$dir" || exit
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -r "$dir"/data*' EXIT
for i in $(seq $n); do
	GOMAXPROCS=2 "$cw" server --data "$dir/data$i" --listen 127.0.0.1:$((port + i)) --peers "$all" --replicas 3 --shards 160 2>>"$dir/log$i" &
done
ready() {
	SECONDS=0
	for i in $(seq $n); do until curl -sf -m 5 -o /dev/null http://127.0.0.1:$((port + i))/readyz || ((SECONDS > $1)); do sleep 0.5; done; done
}
terms() (
	for i in $(seq $n); do curl -s -m 20 http://127.0.0.1:$((port + i))/metrics >"$dir/$1-$i" & done
	wait
	awk '/^changewatch_group_term/ && $2 > t[$1] { t[$1] = $2 } END { for (g in t) sum += t[g]; print sum }' "$dir/$1"-*
)
ready 90
sleep 5
before=$(terms before)
cat >"$dir/s.yaml" <<END
seed: ${3:-5}
duration: 90s
budget: 10
network: {routers: 20000, vantage_points: $vps, destinations: 2000}
events: [{id: link, at: 40s, kind: link_down, size: $((60 * vps))}]
queries: {rate: 400}
END
"$cw" bench "$dir/s.yaml" --servers "$all" --json 2>"$dir/progress" >/dev/null &
bench=$!
until awk '/p99 lately/ && $1 + 0 >= 70 { ok = 1 } END { exit !ok }' "$dir/progress"; do kill -0 $bench || exit; sleep 0.2; done
sleep 5
kill -INT $bench
ready 40
echo "ready $SECONDS s after the load; $(($(terms after) - before)) elections; $(cat "$dir"/log* | grep -c 'through another') relays; $(cat "$dir"/log* | grep -c 'much slower') slow"
grep 'p99 lately' "$dir/progress" | sed -n '3p;5p;7p'
