"""grow.py BUILD SEED SERVERS REPLICAS

Adds shards and vantage points while servers are killed, paused and emptied. Every read must have all that was acknowledged before it began.
"""
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from http.client import HTTPException
from typing import Any

build, seed, size, replicas = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
work, faults = tempfile.mkdtemp(), random.Random(seed)
peers = [f"127.0.0.1:{21000 + seed % 500 * 10 + i}" for i in range(size)]
running: dict[int, subprocess.Popen[bytes]] = {}
acked: list[str] = []
counts: Counter[str] = Counter()
over = threading.Event()


def start(i: int) -> None:
    flags = ["--data", f"{work}/{i}", "--listen", peers[i], "--peers", ",".join(peers), "--shards", "2", "--replicas", replicas]
    with open(f"{work}/log{i}", "ab") as log:
        running[i] = subprocess.Popen([build, "server", *flags], stderr=log)


def call(method: str, body: dict[str, Any], at: str = "") -> dict[str, Any]:
    url = f"http://{at or random.choice(peers)}/changewatch.v1.Changewatch/{method}"
    try:
        with urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"}), timeout=9) as res:
            answer = json.load(res)
    except urllib.error.HTTPError as refusal:
        answer = json.load(refusal)
    except (OSError, HTTPException):
        answer = {"code": "unavailable"}
    counts[f"{method} {answer.get('code', 'ok')}"] += 1
    if answer.get("code", "unavailable") not in ("unavailable", "resource_exhausted") and method != "SetShards":
        breach(f"{method} {body}: {answer}")
    return answer


def breach(what: str) -> None:
    counts["BREACH"] += 1
    print("BREACH", what[:300])


def write() -> None:
    while not over.wait(0.2):
        name = f"vp{len(acked)}"  # so that writers often race for one name
        route = {"hops": ["192.0.2.1"], "measured_at": "2020-01-01T00:00:00Z"}
        if "code" not in call("Import", {"records": [{"vantage_point": name, "destination": "203.0.113.1", "route": route}]}):
            acked.append(name)


def read_all(at: str = "") -> Counter[int]:
    owed, answer = set(acked), call("ListVantagePoints", {}, at)
    names = [vp["name"] for vp in answer.get("vantage_points", [])]
    if "code" not in answer and (len(names) != len(set(names)) or owed - set(names)):
        breach(f"the list has a name twice, or lacks {owed - set(names)}")
    return Counter(vp.get("shard", 0) for vp in answer.get("vantage_points", []))


def read() -> None:
    while not over.wait(0.1):
        if acked:
            call("GetRoute", {"vantage_point": random.choice([acked[-1], random.choice(acked)]), "destination": "203.0.113.1"})
        owed, answer = len(set(acked)), call("CountPaths", {})
        if "code" not in answer and int(answer.get("paths", 0)) < owed:
            breach(f"{answer} after {owed} were acknowledged")
        read_all()


def await_ready() -> None:
    deadline = time.time() + 90
    while not all(call("GetStatus", {}, peer).get("ready") for peer in peers):
        assert time.time() < deadline, f"not ready; the logs are in {work}"
        time.sleep(0.2)


def strike(i: int, fault: str) -> None:
    counts[fault] += 1
    victims = list(running) if fault == "blackout" else [i]
    for v in victims:
        running[v].send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    time.sleep(faults.uniform(0.5, 5))
    for v in victims:
        if fault == "pause":
            running[v].send_signal(signal.SIGCONT)
            continue
        running[v].wait()
        if fault == "empty":
            shutil.rmtree(f"{work}/{v}")
        start(v)


try:
    for number in range(size):
        start(number)
    await_ready()
    for job in [write] * 4 + [read] * 6:
        threading.Thread(target=job).start()
    for shards in range(3, 13):
        threading.Thread(target=call, args=("SetShards", {"shards": shards})).start()
        time.sleep(faults.choice([0, 0.01, 0.05, 0.3]))
        strike(faults.randrange(size), faults.choice(["kill", "pause", "pause", "empty", "blackout"]))
        await_ready()
        time.sleep(1)
    over.set()
    print(dict(sorted([read_all(peer) for peer in peers][0].items())), dict(counts))
finally:
    over.set()
    for process in running.values():
        process.kill()
        process.wait()
shutil.rmtree(work)
