#!/usr/bin/env python3
"""The link into router 20 fails and is repaired, and its event closes as undone. 45 s later (or --wait=N) router 20 refuses
all its 180 paths, for good. --control: there was no earlier failure."""
from __future__ import annotations
from tales import *


def case(binary: str, control: bool) -> Faults:
    wait = next((int(a[7:]) for a in sys.argv if a.startswith("--wait=")), 45)
    with Lab(binary, shards=8) as lab:
        t = Tale(lab)
        if not control:
            t.net("detour", detour)
            if t.judge():
                raise SetUp("the first event")
            time.sleep(20)
            t.net("usual")
            lab.need(lambda: lab.events("undone"), 60, "the undo")
        time.sleep(wait)
        t.net("router 20 refuses", ends("unreachable"))
        faults = t.judge(120, current=False)
        t.fates()
        return faults


main(case, "within 2 minutes the 180 refused paths are in an open event")
