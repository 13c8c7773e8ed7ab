#!/usr/bin/env python3
"""Runs a server or a part of bench, and records what its machine does meanwhile.

watch.py DIR [--server HOST:PORT --token-file FILE] -- COMMAND...
"""
import argparse
import datetime
import glob
import gzip
import json
import os
import ssl
import subprocess
import threading
import time
import urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir")
parser.add_argument("--server", help="also fetch this server's metrics and profiles")
parser.add_argument("--token-file")
parser.add_argument("--warmup", type=float, default=0, help="the scenario's")
parser.add_argument("--windows", default="0,10,25,40,135,150,165", help="the scenario's times between which CPU profiles are taken")
parser.add_argument("--trace-at", type=float, help="take an execution trace of 3 s then")
parser.add_argument("--kill-at", type=float, help="kill the server then, for 30 s, if it leads the catalog")
parser.add_argument("command", nargs="+")
args = parser.parse_args()
os.makedirs(args.dir, exist_ok=True)
# The server is the one that this program has just started.
unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
zero: float | None = None


def read(name: str) -> str:
    try:
        with open(name) as file:
            return file.read()
    except OSError:
        return ""


def get(path: str, body: bytes | None = None) -> bytes:
    headers = {"Authorization": "Bearer " + read(args.token_file).strip(), "Content-Type": "application/json"}
    try:
        with urllib.request.urlopen(urllib.request.Request(f"https://{args.server}/{path}", body, headers), context=unchecked, timeout=200) as reply:
            return reply.read()
    except Exception:  # a server that is down leaves a gap in the record
        time.sleep(0.2)
        return b""


def save(name: str, data: bytes) -> None:
    with open(f"{args.dir}/{name}", "ab") as file:
        file.write(data)


def start() -> subprocess.Popen[bytes]:
    child = subprocess.Popen(args.command, stdout=open(f"{args.dir}/stdout", "ab"), stderr=subprocess.PIPE)

    def stamp() -> None:
        for line in child.stderr or []:
            save("log", b"%.3f %s" % (time.time(), line))

    threading.Thread(target=stamp).start()
    return child


def family(pid: int) -> list[int]:
    return [pid] + [int(w[0]) for name in glob.glob("/proc/[0-9]*/stat") if (w := read(name).split()) and w[3] == str(pid)]


def sample_machine() -> None:
    while True:
        roles: dict[str, list[int]] = {}  # ticks in user mode and in the kernel, and resident pages
        for pid in family(child.pid):
            stat, words = read(f"/proc/{pid}/stat").split(), read(f"/proc/{pid}/cmdline").split("\0")
            if stat and len(words) > 1:
                roles[words[1]] = [a + int(stat[i]) for a, i in zip(roles.get(words[1], [0, 0, 0]), (13, 14, 23))]
        row = {"t": time.time(), "cpu": [int(n) for n in read("/proc/stat").split()[1:9]], "roles": roles}
        row["stalled_us"] = {k: int(p.split("total=")[1].split()[0]) for k in ("cpu", "io") if (p := read(f"/proc/pressure/{k}"))}
        row["disks"] = {w[2]: [int(w[9]) * 512, int(w[12])] for w in map(str.split, read("/proc/diskstats").splitlines()) if int(w[9])}
        row["net"] = {w[0]: [int(w[1]), int(w[9])] for w in map(str.split, read("/proc/net/dev").replace(":", " ").splitlines()[2:])}
        save("machine.jsonl", json.dumps(row).encode() + b"\n")
        time.sleep(1)


def sample_metrics() -> None:
    while True:
        lines = [line for line in get("metrics").splitlines() if not line.startswith((b"#", b"changewatch_vp_")) or b"vp_probes_total" in line]
        save("metrics.gz", gzip.compress(b"\n".join([b"t %.3f" % time.time(), *lines, b""])))
        time.sleep(5 if zero else 1)


def find_zero() -> None:
    """The parts of bench agree on their start through a label."""
    global zero
    while not zero:
        for vp in json.loads(get("changewatch.v1.Changewatch/ListVantagePoints", b"{}") or "{}").get("vantage_points", []):
            if label := vp.get("labels", {}).get("bench_starts"):
                zero = datetime.datetime.fromisoformat(label).timestamp() + args.warmup
        time.sleep(2)
    save("zero", b"%.3f" % zero)


def wait_until(at: float) -> None:
    while not zero or time.time() < zero + at:
        time.sleep(0.02)


def profile() -> None:
    while not zero:
        save(f"cpu-before-{time.time():.0f}", get("debug/pprof/profile?seconds=5"))
    times = [float(t) for t in args.windows.split(",")]
    for since, until in zip(times, times[1:]):
        wait_until(since)
        if (left := round(zero + until - time.time())) > 0:
            save(f"cpu-{since:.0f}", get(f"debug/pprof/profile?seconds={left}"))
            save(f"heap-{until:.0f}", get("debug/pprof/heap"))


def trace() -> None:
    wait_until(args.trace_at)
    save("trace.gz", gzip.compress(get("debug/pprof/trace?seconds=3"), 1))


child = start()
jobs = [sample_machine] + [sample_metrics, find_zero, profile] * bool(args.server) + [trace] * (args.trace_at is not None)
for job in jobs:
    threading.Thread(target=job, daemon=True).start()
if args.kill_at is not None:
    wait_until(args.kill_at - 3)
    if b'changewatch_group_leading{group="catalog"} 1' in get("metrics"):
        wait_until(args.kill_at)
        child.kill()
        save("log", b"%.3f killed\n" % time.time())
        time.sleep(30)
        child = start()
raise SystemExit(child.wait())
