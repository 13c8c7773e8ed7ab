"""A core that hides its hops, as MPLS without TTL propagation does. VXLAN between loopbacks stands in for it."""
from typing import Callable

import cluster
import network
import provider
from blind_spots import DUE, Checks
from network import ADDRESS
from provider import drop, firing, mend
from sandbox import need, sh, until

LOOPBACK = {"br1": "198.18.30.1", "pe1": "198.18.30.2", "pe2": "198.18.30.3"}
LSP = {"pe1": 31, "pe2": 32}  # 198.18.N.0/30, from the edge router to br1
EVERY_PATH = {(vp, network.target(n)) for vp in network.VPS for n in network.NETS}


def _by(core: str) -> bool:
    return all(f"to-{core}" in network.on(edge, "ip", "route", "get", LOOPBACK["br1"]) for edge in LSP)


def _hide_core() -> None:
    for router, address in LOOPBACK.items():
        network.ip(router, f"addr add {address}/32 dev lo")
        network.vtysh(router, "configure terminal", "interface lo", "ip ospf area 0")
    ports = [f"{address}/30,{a},to-{b}" for (a, b), address in ADDRESS.items() if a in network.OURS]
    for edge, n in LSP.items():
        for host, near, far in (1, edge, "br1"), (2, "br1", edge):
            network.ip(near, f"link add lsp{n} type vxlan id {n} local {LOOPBACK[near]} remote {LOOPBACK[far]} dstport 4789 ttl 64",
                       f"addr add 198.18.{n}.{host}/30 dev lsp{n}", f"link set lsp{n} up")
            ports.append(f"198.18.{n}.{host}/30,{near},lsp{n}")
        network.ip(edge, f"route add 198.19.0.0/16 via 198.18.{n}.2")
    sh("changewatch", "inventory", "load", "-", stdin="\n".join(["address,router,interface", *ports]))
    need(until(lambda: network.arriving(network.traceroute([0])) == provider.paths_to(network.target(0))) and _by("p1"), "the tunnels did not come up")


def _places() -> list[list[str]]:
    """The routers that each open event is put at."""
    return [[end["name"].split()[0] for end in e.get("cause", {}).get("ends", [])] for e in cluster.events("--status", "open")]


def unmapped() -> Checks:
    """With no topology, a hidden router drops everything."""
    provider.start(prepare=_hide_core)
    for place in "--hop=p1", "--link=p1,br1":
        yield cluster.ask("impact", place).get("cannot_tell"), f"`impact {place}` gives a count"
    yield "tunnel" in cluster.text("paths", "--through=p1"), "an empty list of the paths through p1 passes for the truth"
    drop("p1", 'oifname "to-br1"')
    yield until(lambda: firing("cut-off") and [cluster.reported(r) for r in cluster.rounds()] == [EVERY_PATH], DUE), "the black hole is not one event that pages"
    yield until(lambda: _places() in ([[]], [["br1"]]), 5), "it is put at a router that its paths do not share"
    yield not any("pe" in row["name"].removeprefix("perhaps") for row in cluster.ask("report", "--by=link", "--since=10m")["rows"]), "the report charges an edge router"
    mend("p1")
    yield until(lambda: not firing("cut-off"), DUE), "the alert stays open"


CASES: dict[str, Callable[[], Checks]] = {"tunnel-unmapped": unmapped}
