"""Faults that a customer feels, and that pings along each path's one flow can miss or mistake. README.md lists them."""
from typing import Callable, Iterator

import cluster
import network
import provider
from provider import ACME, BANK, cut_off, drop, firing, mend, paths_to
from sandbox import need, until

Checks = Iterator[tuple[object, str]]  # whether an answer was right, and what is wrong otherwise

DUE = 60  # seconds, for a page and for its end
PINGS = "icmp type echo-request"


def ping_filter() -> Checks:
    """A customer begins to drop pings, and others come back from an outage doing so."""
    provider.start()
    seen = provider.coverage()
    yield (seen["silent"], seen["balanced"], seen["hidden"]) == ("60", "0", "0"), f"what cannot be seen is miscounted: {seen}"
    others = [f"198.19.{n}.1" for n in range(20, 40)]
    dark = "ip daddr { %s }" % ", ".join([BANK, *others])
    drop("cust", PINGS, "input")
    drop("dst", dark, "input")
    yield until(lambda: firing("cut-off") and firing("bank-cut-off"), DUE), "the outage did not page"
    yield cut_off() <= paths_to(BANK, *others), "a customer who only drops pings is cut off"
    drop("dst", f"{dark} {PINGS}", "input")
    yield until(lambda: not cut_off(), 2 * DUE), "hosts that are back, but drop pings, stay cut off"
    yield until(lambda: not firing("cut-off") + firing("bank-cut-off"), DUE), "their alert stays open"
    yield until(lambda: not cluster.events("--status", "open"), DUE), "their event stays open"
    yield not cluster.events("--label", "customer=acme", "--background"), "a customer who only drops pings has an event"


def _balance() -> None:
    """Makes p1 and p2 equal, with a hash of ports."""
    for router in "pe1", "pe2":
        network.on(router, "sysctl", "-qw", "net.ipv4.fib_multipath_hash_policy=3", "net.ipv4.fib_multipath_hash_fields=0x37")
        network.vtysh(router, "configure terminal", "interface to-p2", "ip ospf cost 10")
        need(until(lambda: network.on(router, "ip", "route", "show", "default").count("nexthop") == 2), f"{router} does not balance")


def ecmp() -> Checks:
    """The core has two equal branches."""
    provider.start("--protocol", "tcp", prepare=_balance)
    yield provider.coverage("customer=bank").get("balanced") == "3", "the bank is not told that its paths take one branch of several"


CASES: dict[str, Callable[[], Checks]] = {"ping-filter": ping_filter, "ecmp": ecmp}
