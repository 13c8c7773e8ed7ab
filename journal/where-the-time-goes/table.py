#!/usr/bin/env python3
"""table.py RUN prints a run's figures. RUN holds what watch.py recorded, in folders named server0... and part1..."""
import collections
import glob
import gzip
import json
import math
import os
import re
import subprocess
import sys
from typing import Any

Row = dict[str, Any]
BUDGET = 300
PHASES = ["met_s", "detect_s", "found_s", "verified_s", "undo_s"]
# A profile's sample counts under the first rule that fits its stack.
RULES = [(name, re.compile(pattern)) for name, pattern in [
    ("measuring", r"runtime/pprof\.(\(|profileWriter|write)|net/http/pprof|promhttp|prometheus\.\(\*Registry\)"),
    ("collector", r"gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge"),
    ("drawing the atlas", r"plan/atlas\.(Draw|.*Refine)"),
    ("pool and news", r"lead\.\(\*Pool\)|office\)\.report\.func2|lead\.\(\*Leader\)\.Hear|keepCounting|keepPool"),
    ("planner", r"keepPlanning|office\)\.plan|internal/plan[./]"),
    ("apply", r"Applier\)\.apply"),
    ("checkpoints", r"[cC]heckpoint|shardReplica\)\.Applied|routeset\.\(\*draft\)|[rR]egrow|Applier\)"),
    ("answering reads", r"server/query\.|oncall\.\(\*"),
    ("Pebble", r"pebble|runWrites"),
    ("Raft", r"internal/replica|etcd\.io/raft"),
    ("HTTP, TLS, codecs", r"http2|connectrpc|net/http|crypto/tls|leader\)\.serve"),
    ("scheduler", r"runtime\.(mcall|schedule|sysmon|mstart|morestack|findRunnable)"),
    ("other", r"")]]
run = sys.argv[1]
servers, parts = sorted(glob.glob(f"{run}/server*")), sorted(glob.glob(f"{run}/part*"))
zero = next(float(open(f"{s}/zero").read()) for s in servers if os.path.exists(f"{s}/zero"))


def quantiles(values: list[float | None]) -> str:
    ranked = sorted(math.inf if v is None else v for v in values)
    never = f" ({ranked.count(math.inf)} of {len(ranked)} never)" * (math.inf in ranked)
    return " / ".join(f"{ranked[math.ceil(q * len(ranked)) - 1]:.1f}" for q in (0.5, 0.9, 1)) + never if ranked else "-"


def logged(words: str) -> list[float]:
    return [float(line.split()[0]) - zero for p in parts for line in open(f"{p}/log") if words in line]


def scores() -> None:
    results = [json.load(open(f"{p}/stdout")) for p in parts if os.path.getsize(f"{p}/stdout")]
    print(f"{len(results)} of {len(parts)} parts gave scores;", [problem for r in results for problem in r.get("problems", [])])
    for key, value in (results[0] if results else {}).items():
        if isinstance(value, (int, float)) and any(r[key] for r in results):
            print(f"  {key}: {max(r[key] or 0 for r in results):.6g}", end=";")
    print()
    for events in zip(*(r["events"] for r in results)):
        print(events[0]["id"], *(f"{k} {[e[k] and round(e[k], 3) for e in events]}" for k in ("detect_s", "reach_s", "undo_s", "recall_120", "precision_120", "duplicates")))


def phases() -> None:
    rows = [json.loads(line) for name in glob.glob(f"{run}/part*/progress.jsonl.gz") for line in gzip.open(name)]
    owed: collections.Counter[str] = collections.Counter()
    events: dict[str, list[Row]] = collections.defaultdict(list)
    for r in rows:
        owed[r["vantage_point"]] += r["paths"]
        events[r["event"]].append(r)
    print("\nall events' paths at a vantage point, over its budget:", quantiles([n / BUDGET for n in owed.values()]))
    for event, some in events.items():
        paths, length = sum(r["paths"] for r in some), len(some[0]["seconds"])
        total = {k: [sum(r["seconds"][i][k] for r in some) for i in range(length)] for k in some[0]["seconds"][0]}
        due = total.get("paths", [paths] * length)  # the first runs did not record it
        good = [f >= 0.99 * max(n, f + w) for f, w, n in zip(total["found"], total["wrong"], due)]
        reach = length - good[::-1].index(False) + 1 if False in good else 1
        print(f"\n{event}: {paths} paths at {len(some)} vantage points; paths over budget {quantiles([r['paths'] / BUDGET for r in some])};",
              f"first telling probe {min(r['met_s'] or math.inf for r in some)}; reached {reach if reach <= length else 'never'}")
        for k in ("found", "wrong", "verified"):
            print(f"  {k} at", *(f"{t}s {total[k][t - 1] / max(due[t - 1], 1):.3f}" for t in (5, 10, 20, 30, 45, 60, 90, 120) if t <= length))
        for phase in PHASES:
            among = [r for r in some if phase != "undo_s" or r["undone"]]
            among.sort(key=lambda r: (math.inf if r[phase] is None else r[phase], r["paths"]))
            last = among[len(among) * 9 // 10:]
            print(f"  {phase}: {quantiles([r[phase] for r in among])}; paths of the last tenth {quantiles([r['paths'] for r in last])}; last:",
                  *(f"{r['vantage_point']}({r['found']},{r['verified']},{r['paths']})" for r in last[:-4:-1]))
            if phase in ("found_s", "verified_s"):  # how each spent its budget until it was done
                for name, group in (("first 90%", among[:len(among) * 9 // 10]), ("last tenth", last)):
                    spent = [s for r in group for s in r["seconds"][:math.ceil(r[phase] or length)]]
                    print(f"      {name}, of the budget:", *(f"{k} {sum(s[k] for s in spent) / BUDGET / max(len(spent), 1):.3f}" for k in ("probes", "on_paths", "limited")))


def machines(windows: list[tuple[float, float]]) -> None:
    print("\nshares of each machine's cores; each program's cores as user+kernel, and GiB")
    for since, until in windows:
        for folder in servers + parts:
            rows = [r for r in map(json.loads, open(f"{folder}/machine.jsonl")) if since <= r["t"] - zero <= until]
            if len(rows) < 2:
                continue
            a, b = rows[0], rows[-1]
            span, (user, nice, kernel, idle, disk, irq, soft, stolen) = b["t"] - a["t"], [y - x for x, y in zip(a["cpu"], b["cpu"])]
            shares = {"user": user + nice, "kernel": kernel + irq + soft, "iowait": disk, "stolen": stolen, "idle": idle}
            ticks = lambda role, i: sum(max(y["roles"].get(role, [0, 0])[i] - x["roles"].get(role, [0, 0])[i], 0) for x, y in zip(rows, rows[1:])) / 100 / span
            grown = lambda kind, i: max(v[i] - a[kind].get(k, [0, 0])[i] for k, v in b[kind].items() if k != "lo") / span
            print(f"{since:4.0f} to {until:4.0f} {os.path.basename(folder):8}", *(f"{k} {v / sum(shares.values()):.2f}" for k, v in shares.items()),
                  *(f"{k}-stall {(v - a['stalled_us'][k]) / 1e6 / span:.2f}" for k, v in b["stalled_us"].items()),
                  f"disk {grown('disks', 0) / 1e6:.0f} MB/s busy {grown('disks', 1) / 1e3:.2f} sent {grown('net', 1) / 1e6:.0f} MB/s",
                  *(f"{role} {ticks(role, 0):.1f}+{ticks(role, 1):.1f} {max(r['roles'].get(role, [0] * 3)[2] for r in rows) / 2**18:.1f}" for role in b["roles"]))


def scrapes(server: str) -> list[tuple[float, dict[str, float]]]:
    found: list[tuple[float, dict[str, float]]] = []
    for line in gzip.open(f"{server}/metrics.gz", "rt"):
        name, value = line.rsplit(" ", 1)
        if name == "t":
            found.append((float(value) - zero, {}))
        elif not name.startswith("#"):
            found[-1][1][name] = float(value)
    return found


def metrics(windows: list[tuple[float, float]]) -> None:
    began, ended = min(logged("  loading ")), max(logged("loaded in"))
    print(f"\nthe last import was acknowledged after {ended - began:.1f} s")
    for server in servers:
        backlog = [(t, sum(v for k, v in m.items() if "unapplied" in k), sum(v for k, v in m.items() if "group_leading" in k)) for t, m in scrapes(server) if m]
        print(os.path.basename(server), "unapplied entries after it:", *(f"{t - began:.1f}s {n:.0f}" for t, n, _ in backlog if ended - 1 < t < ended + 4),
              "; most later:", max((n for t, n, _ in backlog if t > 0), default=0), "; leads", [n for t, _, n in backlog if t > 0][:1])
    probing = [(t, m) for t, m in scrapes(servers[0]) if any("vp_probes" in k for k in m)]
    for since, until in windows:
        if len(rows := [(t, m) for t, m in probing if since - 3 <= t <= until + 3]) > 1:
            (t0, a), (t1, b) = rows[0], rows[-1]
            spent: collections.Counter[str] = collections.Counter()
            vps = set()
            for k, v in b.items():
                if m := re.search(r'purpose="(\w+)",vp="(\w+)"', k):
                    spent[m[1]] += v - a.get(k, 0)
                    vps.add(m[2])
            print(f"{t0:4.0f} to {t1:4.0f}: probes a second at each:", *(f"{k} {v / len(vps) / (t1 - t0):.0f}" for k, v in spent.most_common()))


def profiles(windows: list[tuple[float, float]]) -> None:
    columns = []
    for since, until in windows:
        loading = [f for f in glob.glob(f"{run}/server*/cpu-before-*") if since - 2 <= int(f.rsplit("-", 1)[1]) - zero <= until - 3]
        files = [f for f in (loading if since < 0 else glob.glob(f"{run}/server*/cpu-{since:.0f}")) if os.path.getsize(f)]
        column: dict[str, float] = collections.defaultdict(float)
        text = subprocess.run(["go", "tool", "pprof", "-traces", "-unit", "ms", *files], capture_output=True, text=True).stdout
        if duration := re.search(r"Duration: ([\d.]+)s", text):
            for stack in re.split(r"-+\+-+\n", text)[1:]:
                if m := re.search(r"^\s*([\d.]+)ms ", stack, re.M):
                    column[next(name for name, rule in RULES if rule.search(stack))] += float(m[1]) / 1000 / float(duration[1])
        columns.append(column)
    print(f"\n{'cores of a mean server from':28}", *(f"{since:6.0f}" for since, _ in windows))
    for name, _ in RULES:
        print(f"{name:28}", *(f"{c[name]:6.2f}" for c in columns))
    print(f"{'all':28}", *(f"{sum(c.values()):6.2f}" for c in columns))


starts = sorted({float(m[1]) for f in glob.glob(f"{run}/server*/cpu-*") if (m := re.search(r"cpu-(\d+)$", f))})
windows = [(min(logged("  loading ")), max(logged("loaded in"))), *zip(starts, starts[1:] + [min(logged("checking the events"), default=starts[-1] + 15)])]
scores()
phases()
machines(windows)
metrics(windows)
profiles(windows)
