"""Planned work, and another change beside it that is too small to page."""
import time
from functools import partial

import cluster
import network
import provider
from blind_spots import Checks
from faults import Drain, Static


def play(gap: int) -> Checks:
    """ams's uplink is drained in a window. So many seconds later, 201 paths shift to the transit."""
    provider.ALERTS += "    - {name: large, min_paths: 210}\n"
    provider.start()
    cluster.add_window("pe1:to-p1")
    Drain("pe1", ["p1"], at=set()).begin()
    time.sleep(gap)
    Static("br1", ["peer", "tr"], at=set(), route="{} via " + network.ADDRESS["tr", "br1"], nets=range(0, 200, 3)).begin()
    time.sleep(30)
    yield not provider.alerts("large"), "the work's paths have paged"


CASES = {"shift-with-work": partial(play, 0), "shift-after-work": partial(play, 2)}
