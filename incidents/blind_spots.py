"""Faults that a customer feels, and that pings along each path's one flow can miss or mistake. README.md lists them."""
import json
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator
from urllib.parse import urlencode

import cluster
import ipv6
import network
import provider
from faults import Drain, Ration
from provider import ACME, BANK, cut_off, drop, firing, mend, paths_to
from sandbox import need, sh, until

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
    drop("far", f"ip daddr {BANK} meta l4proto tcp reject with tcp reset; ip daddr {BANK}")
    yield cluster.ask("trace", "ams", BANK)["route"]["stop"] == "STOP_DARK", "a firewall's reset passes for the host's"


def one_prefix() -> Checks:
    """Our border null-routes the bank's one address."""
    provider.start()
    network.ip("br1", f"route add blackhole {BANK}/32")
    yield until(lambda: firing("bank-cut-off"), DUE), "it did not page"
    yield until(lambda: cut_off() == paths_to(BANK), DUE), "other paths than the bank's are cut off"
    network.ip("br1", f"route del blackhole {BANK}/32")
    yield until(lambda: not firing("bank-cut-off"), DUE), "the alert stays open"
    yield cluster.ask("report", "--label", "customer=bank", "--since", "10m")["all"]["dark_minutes"] > 0, "the report has no dark minutes"


def _import_many() -> None:
    """Adds so many paths that a round of them takes two hours."""
    usual, now = network.usual([0]), time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    targets = [f"198.19.{n}.{host}" for n in range(180) for host in range(2, 102)]
    sh("changewatch", "import", "-", stdin="\n".join(json.dumps({
        "changewatch": 1, "vantage_point": vp, "destination": target, "own_flow": True,
        "route": {"measured_at": now, "stop": "reached", "hops": [{"address": hop} for hop in [*hops[:-1], target]]},
    }) for (vp, _), hops in usual.items() for target in targets))
    cluster.add_destinations(["address,customer", *(f"198.19.{n}.9,gold" for n in range(20))])


def priority() -> Checks:
    """Among 54,000 paths on a small budget, two customers have intervals. The server is killed, and one path moves and goes dark."""
    provider.start()
    _import_many()
    sh("changewatch", "vantage-points", "set", "--budget", "54")
    refusal = provider.watch("customer=gold,10s", header="interval")
    yield "74.1% of its budget" in refusal and not cluster.ask("watchlist").get("rows"), f"what does not fit is taken: {refusal}"
    need(not provider.watch("customer=gold,30s", "customer=bank,10s", header="interval"), "the watchlist was refused")
    cluster.crash_server()
    time.sleep(35)
    cost = cluster.ask("status")["watchlist"]
    yield (cost["paths"], cost["overdue"], round(cost["share"], 2)) == ("63", "0", 0.28), f"the intervals are not kept: {cost}"
    yield provider.coverage("customer=gold", since="30s")["during"] == "60", "some of a label's paths were not checked in its interval"
    only = f"from {network.ADDRESS['ams', 'pe1']} to {BANK}"
    network.ip("br1", f"route add default via {network.ADDRESS['tr', 'br1']} table 7", f"rule add {only} table 7")
    yield until(lambda: firing("bank-moved"), DUE), "one path's move did not page"
    yield [cluster.reported(r) for r in cluster.rounds()] == [{("ams", BANK)}], "it is not one event of that path"
    network.ip("br1", f"rule del {only} table 7")
    yield until(lambda: not firing("bank-moved"), DUE), "its alert stays open"
    drop("far", f"ip saddr {network.ADDRESS['fra', 'pe2']} ip daddr {BANK}")
    yield until(lambda: firing("bank-cut-off"), DUE) and cut_off() == {("fra", BANK)}, "one dark path did not page"


def tcp_filter() -> Checks:
    """Probers of ICMP track a customer by HTTPS, and two others by large packets. A filter drops HTTPS, and then the core large packets."""
    large = paths_to(BANK, network.target(8))

    def prepare() -> None:
        provider.watch("customer=acme,,tcp,443,", "customer=bank,10s,,,1450", "customer=c8,10s,,,", "customer=c8,,udp,,1450",
                       header="interval,protocol,port,size")

    def stop(*flags: str) -> str:
        return str(cluster.ask("trace", "fra", *flags)["route"]["stop"])

    provider.start(prepare=prepare)
    yield cluster.current_routes() == network.usual(), "other packets do not find the routes"
    drop("br1", 'oifname "to-cust" tcp dport 443')
    yield until(lambda: firing("cut-off") and cut_off() == paths_to(*ACME), DUE), "the filter on HTTPS is not found"
    stops = [stop(ACME[0], *flags.split()) for flags in ("", "--protocol=icmp", "--protocol=tcp --port=80", "--protocol=udp")]
    yield stops == ["STOP_DARK"] + ["STOP_REACHED"] * 3, f"traces do not show that only HTTPS is dropped: {stops}"
    history = cluster.ask("history", "fra", ACME[0])["changes"]
    yield [c["route"]["stop"] for c in history] == ["STOP_REACHED", "STOP_DARK"], "a trace with other packets was stored"
    mend("br1")
    yield until(lambda: not firing("cut-off"), DUE), "its alert stays open"
    drop("p1", "meta length gt 1400")
    yield until(lambda: firing("bank-cut-off") and cut_off() == large, DUE), "the loss of large packets is not found"
    stops = [stop(network.target(9), f"--size={size}") for size in (1400, 1401)]
    yield stops == ["STOP_REACHED", "STOP_GAP"], f"traces do not show which size is lost: {stops}"
    mend("p1")
    network.ip("far", "link set to-dst mtu 1400")
    routes = [cluster.ask("trace", "fra", network.target(9), "--size=1450")["route"] for _ in range(2)]
    yield all((r["hops"][-1], r["icmp_code"]) == (network.ADDRESS["far", "peer"], 4) for r in routes), f"a small MTU is not shown: {routes}"


def default_rations(*flags: str) -> Checks:
    """From the third hop on, routers and hosts ration their replies as Linux does by default. Ten customers get intervals, four by UDP."""
    provider.start(*flags, nets=[*range(30), 180, 181, *range(200, 212)])
    for node in "br1", "peer", "tr", "far", "cust", "dst":
        Ration(node, [], at=set()).begin()
    listed = [network.target(n) for n in (7, 8, 9, 10, 11, 12, 180, 200, 201, 202)]
    by_udp = [f"{BANK},,udp,", f"{listed[3]},,udp,1400", f"{listed[4]},,udp,", f"{listed[5]},,udp,1400"]
    need(not provider.watch(*by_udp, *(f"{target},10s,," for target in listed), header="interval,protocol,size"), "the watchlist was refused")
    time.sleep(100)
    dark = [path for path in sorted(paths_to(*listed)) for change in cluster.ask("history", *path)["changes"] if change["route"]["stop"] == "STOP_DARK"]
    yield not dark and not provider.alerts("cut-off") + provider.alerts("bank-cut-off"), f"sound paths went dark: {dark}"
    drop("p1", f"ip daddr {BANK}")
    yield until(lambda: firing("bank-cut-off") and paths_to(BANK) <= cut_off(), DUE), "an outage behind the rations did not page"
    mend("p1")
    yield until(lambda: not cut_off(), DUE), "its paths stay cut off"
    yield until(lambda: not firing("bank-cut-off"), DUE), f"its alert stays open: {cluster.text('history', 'ams', BANK)}"


def resets() -> Checks:
    """The bank is tracked by TCP, and its last router's firewall resets that. Another customer's packets are too long for one prober."""
    def prepare() -> None:
        ipv6.cable()
        network.ip("ams", "link set to-pe1 mtu 1400")
        provider.watch("customer=bank,10s,tcp,", "customer=c8,10s,,1500", header="interval,protocol,size")

    def stop(target: str) -> str:
        return str(cluster.ask("trace", "fra", target, "--protocol=tcp")["route"]["stop"])

    provider.start(prepare=prepare)
    yield "at most 1400 bytes" in cluster.text("status"), "status does not say that packets are cut to fit"
    before = stop(ipv6.TARGETS[0])
    network.on("far", "nft", "table inet fw { chain c { type filter hook forward priority 0; tcp dport 443 reject with tcp reset; }; }")
    yield (before, stop(ipv6.TARGETS[0])) == ("STOP_REACHED", "STOP_GAP"), "over IPv6 a firewall's reset is not told from the host's"
    yield until(lambda: firing("bank-cut-off") and cut_off() == paths_to(BANK), DUE), "the firewall's resets did not page"
    time.sleep(20)
    yield len(provider.alerts("bank-cut-off")) == len(firing("bank-cut-off")) == 1, "its resets ended the alert"
    network.on("far", "nft", "delete table inet fw")
    yield until(lambda: not firing("bank-cut-off"), DUE), "the alert stays open, though the host itself resets"
    drop("far", f"ip daddr {network.target(8)}")
    yield until(lambda: cut_off() == paths_to(network.target(8)), DUE), "an outage is not seen where the packets do not fit"


def _balance() -> None:
    """Makes p1 and p2 equal, with a hash of ports."""
    for router in "pe1", "pe2":
        network.on(router, "sysctl", "-qw", "net.ipv4.fib_multipath_hash_policy=3", "net.ipv4.fib_multipath_hash_fields=0x37")
        network.vtysh(router, "configure terminal", "interface to-p2", "ip ospf cost 10")
        need(until(lambda: network.on(router, "ip", "route", "show", "default").count("nexthop") == 2), f"{router} does not balance")


def ecmp() -> Checks:
    """One of two equal core links drops everything, and no protocol notices."""
    provider.start("--protocol", "tcp", prepare=_balance)
    yield provider.coverage("customer=bank").get("balanced") == "3", "the bank is not told that its paths take one branch of several"
    routes, port = cluster.current_routes(), network.ADDRESS["br1", "p2"]
    lost = {path for path, hops in routes.items() if port in hops}
    spared = next(n for n in range(8, 180) if not paths_to(network.target(n)) & lost)
    drop("br1", 'iifname "to-p2" ip daddr 198.19.0.0/16', "prerouting")
    yield until(lambda: firing("cut-off") and any(cluster.reported(r) == lost for r in cluster.rounds()), DUE), "the branch's paths are not one event"
    event, label = cluster.events()[-1]["id"], f"--label=customer={provider.customer(spared)}"
    yield set(cluster.paths("--exposed-by", event)) == set(routes) - lost, "the other branch's paths are not just those that are exposed"

    def told() -> bool:
        return all(f"Exposed to event {event}" in cluster.text(command, label, "--since=10m") for command in ("events", "report"))

    yield told(), "a customer with no probe on that branch is not told"
    flows = [json.loads(line)["route"] for line in sh("changewatch", "trace", "ams", network.target(spared), "--flows=16", "--json").splitlines()]
    ways = {(route["hops"][1], route["stop"]) for route in flows}
    yield ways == {(network.ADDRESS["p1", "pe1"], "STOP_REACHED"), (network.ADDRESS["p2", "pe1"], "STOP_GAP")}, f"16 flows do not show which drops: {ways}"
    mend("br1")
    yield until(lambda: not firing("cut-off"), DUE), "the alert stays open"
    yield until(told, DUE), "the customer is no longer told once it is over"


def return_path() -> Checks:
    """Probes leave by the peer and replies come back by the transit, where our own border port drops them."""
    def prepare() -> None:
        network.vtysh("far", "configure terminal", "router bgp 64530", "address-family ipv4 unicast",
                      f"neighbor {network.ADDRESS['tr', 'far']} weight 300", "end", "clear bgp * soft in")
        need(until(lambda: "to-tr" in network.on("far", "ip", "route", "get", network.ADDRESS["ams", "pe1"])), "replies do not take the transit")

    provider.start(prepare=prepare)
    began = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    drop("br1", 'iifname "to-tr"')
    yield until(lambda: firing("cut-off"), DUE), "it did not page"
    time.sleep(20)
    sides = [event["locality"] for event in cluster.events()]
    yield [(side.get("direction_unknown"), side.get("neighbour")) for side in sides] == [(True, None)], f"the direction is taken as known: {sides}"
    report = cluster.ask("report", "--by=neighbour", "--since", began)
    yield not any("AS645" in row["name"] for row in report["rows"]), "a neighbour is charged"
    yield not report["watched"].get("gaps"), "the sites are called cut off, though a customer answers"


def uplinks() -> Checks:
    """ams has a second uplink, and a second prober on that which shares its budget. Then the first uplink fails."""
    def prepare() -> None:
        network.ip("ams", "link add to-pe2 type veth peer name to-ams netns pe2", "addr add 198.18.4.2/30 dev to-pe2", "link set to-pe2 up")
        network.ip("pe2", "addr add 198.18.4.1/30 dev to-ams", "link set to-ams up")
        network.ip("ams", "route add default via 198.18.4.1 metric 200")
        network.on("ams", "sysctl", "-qw", "net.ipv4.conf.all.ignore_routes_with_linkdown=1")
        network.vtysh("pe2", "configure terminal", "interface to-ams", "ip ospf area 0")

    def budgets() -> list[tuple[int, int]]:
        return [(vp["budget"], vp["budget_shared_by"]) for vp in cluster.ask("vantage-points")["vantage_points"] if vp["name"].startswith("ams")]

    provider.start("--share-budget={host}.budget", prepare=prepare)
    began = time.monotonic()
    network.on("ams", "nft", "table ip sent { chain c { type filter hook postrouting priority 0; ip daddr 198.19.0.0/16 counter; }; }")
    second = provider.start_prober("ams", "ams-b", "--interface=to-pe2", "--share-budget={host}.budget")
    provider.await_routes(4 * len(network.NETS))
    packets = int(network.on("ams", "nft", "list table ip sent").partition("packets")[2].split()[0])
    rate = packets / (time.monotonic() - began)
    yield rate <= cluster.BUDGET and budgets() == [(50, 2)] * 2, f"they do not share one budget: {rate:.0f} a second, and {budgets()}"
    network.ip("pe1", "link set to-ams down")
    moved = {("ams", network.target(n)) for n in network.NETS}
    yield until(lambda: [cluster.reported(r) for r in cluster.rounds()] == [moved], DUE), "the failover is not one event of that prober's paths"
    rerouted = until(lambda: [e["effect"]["harm"] for e in cluster.events()] == ["HARM_REROUTED"], DUE)
    yield rerouted and not provider.alerts("cut-off"), "it is taken for an outage"
    second.kill()
    yield until(lambda: budgets()[0] == (cluster.BUDGET, 1), 10), "the prober that is left does not get the whole budget"


def _curl(port: int, path: str, **query: str) -> Iterator[cluster.Json]:
    """Yields the whole lines of a stream, until it ends, fails or has lasted too long."""
    token, url = Path("secrets/admin.token").read_text().strip(), f"https://{network.SERVER}:{port}/{path}?{urlencode(query)}"
    curl = subprocess.Popen(["curl", "-sN", "-m", str(3 * DUE), "--cacert", "secrets/ca.pem", "-H", f"Authorization: Bearer {token}", url], stdout=subprocess.PIPE)
    return (json.loads(line) for line in curl.stdout or () if line.endswith(b"\n"))


def streams() -> Checks:
    """curl follows an event and lists all paths at one of three servers, which is killed. The event ends before curl goes on at another."""
    def first(lines: Iterator[cluster.Json], status: str) -> cluster.Json:
        return next((line for line in lines if any(e["status"] == f"EVENT_STATUS_{status}" for e in line.get("events", []))), {})

    provider.start(servers=3)
    _import_many()
    followers, fault = {path: _curl(7400, path) for path in ("events", "membership")}, Drain("pe2", ["p1"], at=set())
    fault.begin()
    cursors = {path: first(lines, "OPEN").get("cursor", "") for path, lines in followers.items()}
    yield all(cursors.values()), "curl does not see the event"
    listing = _curl(7400, "paths", routes="true", page_size="500")
    pages = [next(listing)]
    cluster.kill_server()
    pages += listing
    need(pages[-1]["next_page_token"], "the listing was whole before the kill")
    fault.mend()
    need(until(lambda: not cluster.events("--status", "open")), "the event did not end")
    pages += _curl(7401, "paths", routes="true", page_size="500", page_token=pages[-1]["next_page_token"])
    listed = [(path["vantage_point"], path["destination"]) for page in pages for path in page["paths"]]
    yield not pages[-1]["next_page_token"] and sorted(listed) == sorted(cluster.paths()), "the two parts do not have each path once"
    for path, cursor in cursors.items():
        yield first(_curl(7402, path, cursor=cursor), "UNDONE"), f"/{path} misses the event's end"


CASES: dict[str, Callable[[], Checks]] = {
    "ping-filter": ping_filter, "one-prefix": one_prefix, "priority": priority, "tcp-filter": tcp_filter, "ecmp": ecmp,
    "return-path": return_path, "uplinks": uplinks, "streams": streams, "resets": resets,
    "default-rations": default_rations, "default-rations-udp": lambda: default_rations("--protocol", "udp"),
}
