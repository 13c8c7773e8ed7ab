#!/bin/bash
# ./all.sh BINARY SCENARIO SEED makes three runs side by side on 32 cores: the scenario with cores to spare,
# the same with its servers on two, and the collapse.
cw=$1 here=$(dirname "$0") dir=${DIR:-$(mktemp -d)}
"$here/held.sh" "$cw" "$dir/spare" 0-15 0-15 "$2" --seed "$3" --shards 4 >"$dir/1" 2>&1 &
"$here/held.sh" "$cw" "$dir/two" 16-17 18-24 "$2" --seed "$3" --shards 4 >"$dir/2" 2>&1 &
taskset -c 25-31 "$here/collapse.sh" "$cw" "$dir/collapse" "$3" >"$dir/3" 2>&1 &
wait
cat "$dir"/[123] | tr -s ' ' | sed 's/the largest open event has//; s/p99 lately//'
