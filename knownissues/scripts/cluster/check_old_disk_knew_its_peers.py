#!/usr/bin/env python3
"""D2, D6, O1: every server's --peers names all members, and status warns of nothing. A minority comes back with disks from before the cluster grew,
taken when it had already heard from the servers that were to be added. The others are paused for the first 6 s.
--pair: two of five, not one of three. --regrown: the cluster had three, shrank to one, and grew again (--peers never changes).
--control: the old disks are from before the others were first started."""
import sys
sys.dont_write_bytecode = True
from cw import *


def check(lab: Lab) -> tuple[bool, str, str]:
    everyone: list[Server] = lab.servers("abcde" if "--pair" in sys.argv else "abc")
    few, rest = everyone[:len(everyone) // 2], everyone[len(everyone) // 2:]
    a = few[0]

    def keep_disks() -> None:
        for s in few:
            s.stop()
            shutil.copytree(s.data, s.data + ".old")
            s.start()
            lab.await_ready(few)

    if "--regrown" in sys.argv and not CONTROL:
        for s in everyone:
            s.start(everyone, "--shards", 2)
        lab.await_ready(everyone)
        for s in rest:
            lab.must("servers", "remove", s.address, servers=few)
        need(until(lambda: lab.settled(a, few), 60), "it did not shrink")
        for s in rest:
            s.kill()
            s.wipe()
        keep_disks()
        for s in rest:
            s.start()
    else:
        for s in few:
            s.start(few, "--shards", 2)
        lab.await_ready(few)
        if CONTROL:
            keep_disks()
        for s in rest:
            s.start(everyone, "--shards", 2)
        for s in few:  # the new configuration file goes to every machine
            s.stop()
            s.start(everyone, "--shards", 2)
            lab.await_ready(few)
        if not CONTROL:
            keep_disks()
    for s in rest:
        lab.must("servers", "add", s.address, servers=few)
    need(until(lambda: all(lab.settled(s, everyone) for s in everyone), 90), "it did not grow")
    time.sleep(3)
    lab.must("exclusions", "add", "192.0.2.0/24", servers=everyone)
    print("warnings beforehand:", [s.status().get("problems") for s in everyone])
    for s in few:
        s.kill()
        s.wipe()
        os.rename(s.data + ".old", s.data)
    for s in rest:
        s.signal(signal.SIGSTOP)
        threading.Timer(6, s.signal, [signal.SIGCONT]).start()
    for s in few:
        s.start()
    stale, n, end = 0, 0, time.time() + 18
    acked: list[str] = []
    while time.time() < end:
        n += 1
        lab.run("status", servers=few) if n == 2 else None
        code, r = a.call("ListExclusions")
        stale += code == 200 and "192.0.2.0/24" not in r.get("prefixes", [])
        if a.call("UpdateExclusions", {"add": ["198.51.100.%d/32" % n]})[0] == 200:
            acked.append("198.51.100.%d/32" % n)
        time.sleep(0.3)
    lacks: dict[str, int | str] = {}
    for s in everyone:
        code, r = s.call("ListExclusions")
        lacks[s.name] = len(set(acked + ["192.0.2.0/24"]) - set(r.get("prefixes", []))) if code == 200 else r["message"][:60]
        print(s.name, "alive" if s.alive() else "exited: " + s.log(1)[:200], "groups erased:", s.log(10000).count("dropped a group"), s.status().get("problems"))
        if "-v" in sys.argv:
            print([line[:300] for line in s.log(10000).splitlines() if "panic" in line or "ERROR" in line][:4])
    if "-v" in sys.argv and isinstance(lacks[rest[0].name], str):  # the documented remedy
        for s in few:
            s.kill()
            s.wipe()
            s.start()
        print("ready after the remedy:", until(lambda: all(s.ready() for s in everyone), 20), [(s.alive(), s.call("ListExclusions")[0]) for s in everyone], rest[0].status().get("problems"))
    return not stale and not any(lacks.values()), "the minority waits for its peers", "%d reads lacked an acknowledged exclusion; of %d acknowledged writes each lacks: %s" % (stale, len(acked), lacks)


main(check)
