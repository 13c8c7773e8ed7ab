#!/usr/bin/env bash
# run.sh SEED none|upgrade|grow|refill BUILD [OTHER]
# Has bench score three servers, which just as a link fails are upgraded in turn, or given twice the shards, or one of which is emptied.
# OTHER is, for an upgrade, the same source with replica.LatestVersion raised; for a refill, the program in this directory.
set -euo pipefail
seed=$1 change=$2 old=$3 new=${4:-}
dir=$(mktemp -d) port=$((20000 + RANDOM % 10000))
peers=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
declare -a pids
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -r "$dir"' EXIT
start() {
  "$2" server --data "$dir/$1" --listen 127.0.0.1:$((port + $1)) --peers "$peers" --shards 4 2>>"$dir/log$1" &
  pids[$1]=$!
}
status() { "$old" status --servers "$peers" 2>/dev/null || true; }
await_up() { until [ "$(status | grep -cE ':[0-9]+ +up ')" = 3 ]; do sleep 0.3; done; }

if [ "$change" = refill ]; then # a restored cluster has no log from its beginning, so servers are filled by snapshots
  "$old" server --data "$dir/seed" --listen "${peers%%,*}" --shards 4 2>/dev/null &
  pids[0]=$!
  until "$old" backup "$dir/backup" --servers "${peers%%,*}" 2>/dev/null >&2; do sleep 1; done
  kill "${pids[0]}" && wait "${pids[0]}"
  "$old" restore "$dir/backup" --data "$dir/0" --listen "${peers%%,*}" --peers "$peers" >/dev/null
  "$new" "$dir/0" 400
fi
for i in 0 1 2; do start $i "$old"; done
await_up
sed "s/SEED/$seed/" "$(dirname "$0")/event.yaml" >"$dir/event.yaml"
"$old" bench "$dir/event.yaml" --servers "$peers" --json &
pids[3]=$!
until status | grep -q '12 of 12 online'; do sleep 0.3; done
sleep 10
case $change in
upgrade)
  for i in 0 1 2; do
    kill "${pids[i]}" && wait "${pids[i]}"
    start $i "$new"
    await_up
    sleep 2
    status | grep 'Cluster version' >&2
  done ;;
grow) "$old" servers shards 8 --servers "$peers" >&2 ;;
refill)
  kill -9 "${pids[0]}" && { wait "${pids[0]}" || rm -r "$dir/0"; }
  start 0 "$old"
  SECONDS=0
  until "$old" exclusions --servers "${peers%%,*}" 2>/dev/null; do sleep 0.3; done
  echo "it answers after $SECONDS s" >&2
  await_up
  echo "it is a full copy after $SECONDS s" >&2 ;;
esac
wait "${pids[3]}"
status | grep -E 'Cluster version|Shards' >&2
set +e
