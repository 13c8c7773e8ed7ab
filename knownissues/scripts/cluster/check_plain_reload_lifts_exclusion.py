#!/usr/bin/env python3
"""C9, U7: three servers name lists.exclusions, which goes from {1} to {1,2}. Server c is set up afresh with the old copy, which is refused.
Then only `alerts` is edited and c is reloaded. Nobody touches the list, so 2 must stay excluded. --control: the old copy kept its date."""
import sys
sys.dont_write_bytecode = True
from cw import *


def check(lab: Lab) -> tuple[bool, str, str]:
    group = a, b, c = lab.servers("abc")
    def write(s: Server, *nets: int) -> None:
        open(s.data + ".txt", "w").write("".join("198.18.%d.0/24\n" % n for n in nets))
    def now() -> list[int]:
        return [int(p.split(".")[2]) for p in a.must("ListExclusions").get("prefixes", [])]
    for s in group:
        write(s, 1)
        open(s.data + ".yaml", "w").write("lists:\n  exclusions: %s.txt\n" % s.data)
        s.start(group, "--shards", 1, "--config", s.data + ".yaml")
    lab.await_ready(group); time.sleep(3)
    write(a, 1, 2); a.signal(signal.SIGHUP)
    need(until(lambda: now() == [1, 2], 10), "no edit")
    c.kill(); c.wipe()
    if not CONTROL:
        write(c, 1)
    c.start(); lab.await_ready(group)
    need(until(lambda: "did not load" in c.log(100), 10) and now() == [1, 2], "the old copy was not refused")
    open(c.data + ".yaml", "a").write("alerts: {}\n")
    c.signal(signal.SIGHUP); time.sleep(3)
    need("reloaded the configuration" in c.log(100), c.log(2))
    return now() == [1, 2], "exclusions [1, 2]", str(now())


main(check)
