"""A core that hides its hops, as MPLS without TTL propagation does. VXLAN between loopbacks stands in for it."""
import subprocess
import threading
import time
from pathlib import Path
from typing import Callable

import cluster
import network
import provider
from blind_spots import DUE, Checks
from network import ADDRESS
from provider import drop, firing, mend
from sandbox import need, note, run, sh, spawn, until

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


def _dump() -> str:
    return network.vtysh("br1", "show ip ospf database router", "show ip ospf database network")


def _hidden(vp: str) -> list[str]:
    return [hop["router"] for hop in cluster.ask("route", vp, provider.BANK)["hidden_hops"]]


def _mapped(link_is: Callable[[str], None], upset: Callable[[], None]) -> Checks:
    """The topology is given. A hidden link fails twice, and then a hidden router drops everything."""
    def listed(number: str) -> bool:
        return [r[1] for r in sorted(cluster.rounds())][-1:] == [number] and cluster.reported(("1", number)) == EVERY_PATH

    need(until(lambda: cluster.ask("topology").get("topology")), "the topology did not come")
    counts = [cluster.ask("impact", place) for place in ("--hop=p1", "--link=p1,br1", "--link=pe1,p1", "--hop=p2")]
    found = [(c["paths"], c.get("hidden", 0), c.get("cannot_tell", False)) for c in counts]
    yield found == [(660, 660, False), (660, 660, False), (220, 220, False), (0, 0, False)], f"`impact` miscounts: {found}"
    yield set(cluster.paths("--through=p1")) == EVERY_PATH and _hidden("ams") == ["p1"], "the paths do not have p1 as a hidden hop"
    upset()
    time.sleep(15)
    yield not cluster.rounds() and _hidden("ams") == ["p1"], "an upset of the feed made an event, or lost the topology"
    for number in "12":
        link_is("down")
        yield until(lambda: listed(number), 2 * DUE), "the link's failure does not list every path"
        event = cluster.event(("1", number))
        note(event["headline"])
        yield event.get("from_igp") and event["tally"]["states"] == {"inferred_changed": 660}, "it is not labelled as inferred from the IGP"
        yield [sorted(ends) for ends in _places()] == [["br1", "p1"]] and _hidden("ams") == ["p2"], "it is not put at the link"
        yield until(lambda: firing("bank-moved"), DUE) and not provider.alerts("cut-off"), "it does not page as a reroute"
        yield len(cluster.current_routes()) == len(EVERY_PATH), "routes that hold are not current"
        if number == "1":
            cluster.crash_server()
            yield listed(number) and len(_places()) == 1, "the event is not the same after a crash"
        link_is("up")
        yield until(lambda: not _places() and not firing("bank-moved"), 2 * DUE), "the event or its alert stays open"
    yield cluster.rounds() == {("1", "1"), ("1", "2")} and cluster.reported(("1", "1")) == EVERY_PATH, "the two failures are not one flap"
    need(until(lambda: _by("p1")), "the tunnels did not come back")
    drop("p1", 'oifname "to-br1"')
    yield until(lambda: firing("cut-off") and _places() == [["p1"]], DUE), "the black hole is not put at p1"
    note(cluster.events()[0]["headline"])


def dumped() -> Checks:
    """A job loads FRR's database every 2 s. Its upset is dumps that are cut short."""
    def load() -> None:
        while True:
            run("changewatch", "topology", "load", "-", stdin=_dump())
            time.sleep(2)

    def upset() -> None:
        whole = _dump()
        for at in len(whole) // 2, whole.rindex("  LS age"):
            need(run("changewatch", "topology", "load", "-", stdin=whole[:at]).returncode, "a partial dump was taken")

    provider.start(prepare=_hide_core)
    threading.Thread(target=load, daemon=True).start()
    yield from _mapped(lambda state: network.ip("p1", f"link set to-br1 {state}"), upset)


SPEAKER = f"""
[global.config]
as = 64500
router-id = "1.0.0.100"
port = -1
[[neighbors]]
config = {{neighbor-address = "{network.SERVER}", peer-as = 64500}}
transport.config.remote-port = {network.BGPLS_PORT}
timers.config = {{connect-retry = 1, idle-hold-time-after-reset = 1}}
graceful-restart.config.enabled = true
afi-safis = [{{config.afi-safi-name = "ls"}}]
"""


def spoken() -> Checks:
    """gobgpd sends the topology by BGP-LS. FRR 8 cannot export it, so this script tells gobgpd of the links. Its upset is a restart."""
    speakers: list[subprocess.Popen[bytes]] = []

    def say(verb: str, a: str, b: str) -> None:
        for near, far in (a, b), (b, a):
            network.on("br1", "gobgp", "--host=127.0.0.1", "global", "rib", verb, "-a", "ls", "link", "bgp", "protocol", "3", "identifier", "0",
                       "local-asn", "64500", "local-igp-router-id", network.router_id(near),
                       "remote-asn", "64500", "remote-igp-router-id", network.router_id(far),
                       "ipv4-interface-address", ADDRESS[near, far], "ipv4-neighbor-address", ADDRESS[far, near], "metric", str(network.cost(a, b)))

    def start() -> None:
        for speaker in speakers:
            speaker.kill()
            speaker.wait()
        speakers[:] = [spawn("gobgpd", "ip", "netns", "exec", "br1", "gobgpd", "-f", "gobgpd.toml", "--api-hosts=127.0.0.1:50051", "--pprof-disable")]
        need(until(lambda: network.SERVER in run("ip", "netns", "exec", "br1", "gobgp", "--host=127.0.0.1", "neighbor").stdout), "gobgpd did not start")
        for a, b in network.LINKS:
            if a in network.OURS and b in network.OURS:
                say("add", a, b)

    def link_is(state: str) -> None:
        network.ip("p1", f"link set to-br1 {state}")
        need(until(lambda: "Establ" in network.on("br1", "gobgp", "--host=127.0.0.1", "neighbor")), "the session did not come up")
        say("add" if state == "up" else "del", "p1", "br1")

    provider.start(prepare=_hide_core)
    Path("gobgpd.toml").write_text(SPEAKER)
    start()
    yield from _mapped(link_is, start)


CASES: dict[str, Callable[[], Checks]] = {"tunnel-unmapped": unmapped, "tunnel": dumped, "tunnel-bgpls": spoken}
