#!/bin/bash
# ./held.sh BINARY DIR SERVER_CORES LOAD_CORES BENCH_ARGUMENTS... runs bench with its servers held to some cores while
# its probers run, and all else to others. DIR gets the scores, the servers' logs, and their metrics every 2 s.
cw=$1 dir=$2 cores=$3 load=$4
shift 4
mkdir "$dir" || exit
taskset -c "$load" "$cw" bench "$@" --keep "$dir/kept" --json >"$dir/scores.json" 2>"$dir/progress" &
bench=$!
trap 'kill $bench 2>/dev/null; wait; cp "$dir"/kept/logs/server*.log "$dir"; rm -r "$dir/kept"' EXIT
for ((turn = 0; ; turn++)); do
	kill -0 $bench 2>/dev/null || break
	sleep 0.5
	pgrep -P $bench -f ' prober ' >/dev/null || continue
	grep -q 'checking the events' "$dir/progress" && cores=$load
	for pid in $(pgrep -P $bench -f ' server '); do
		taskset -a -p -c "$cores" "$pid" >/dev/null 2>&1
		((turn % 4)) && continue
		address=$(tr '\0' ' ' <"/proc/$pid/cmdline" | grep -oP -- '--listen[= ]\K\S+')
		{ date '+now %T'; curl -s -m 2 "http://$address/metrics" | grep -E '^(process_cpu|changewatch_(lock|calls|group|ready|core_wait))'; } >>"$dir/metrics-${address#*:}" &
	done
done
grep -E 'bulk import saved|the longest|simulator|caught up' "$dir/progress"
tr -d ' \n' <"$dir/scores.json" | grep -oE '"(reach_s|undo_s|false_events|longest_[a-z]*_s|query_p99_ms|ack_p99_ms|refused_share|lost_observations|order_violations|stale_answers|budget_violations|unaccounted_paths|reissued_probes|wrong_current)":[^,}]*' | tr -d '"' | xargs
