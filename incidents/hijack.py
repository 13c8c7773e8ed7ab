"""The transit announces parts of the customer's prefixes, and answers for them, so that traceroute shows the same hops."""
import time

import cluster
import network
import provider
from blind_spots import Checks
from provider import alerts, firing
from sandbox import note, until

DUE = 120  # seconds, for a notice and for its end
RULE, NETS = "foreign-route", network.ANNOUNCES["cust"]
TRANSIT, CUSTOMER = network.ASN["tr"], network.ASN["cust"]


def _configure(router: str, *lines: str) -> None:
    network.vtysh(router, "configure terminal", f"router bgp {network.ASN[router]}", "address-family ipv4 unicast", *lines)


def _halves(start: int) -> list[str]:
    return [f"198.19.{n}.{start}/25" for n in NETS]


def _announce(prefixes: list[str], options: str = "") -> None:
    network.ip("tr", *(f"route add local {p} dev lo" for p in prefixes))
    _configure("tr", *(f"network {p} {options}" for p in prefixes))
    note(f"the transit announces {prefixes[0]} and {len(prefixes) - 1} more")


def _withdraw(prefixes: list[str]) -> None:
    _configure("tr", *(f"no network {p}" for p in prefixes))
    network.ip("tr", *(f"route del local {p} dev lo" for p in prefixes))
    note("the transit withdraws them")


def _routes() -> list[cluster.Json]:
    return [route for alert in firing(RULE) for route in alert["foreign_routes"]["routes"]]


def _carried() -> list[int]:
    """The customer's paths by the transit's link, and by its own."""
    return [int(cluster.ask("impact", f"--neighbour={asn}", "--label=customer=acme").get("paths", 0)) for asn in (TRANSIT, CUSTOMER)]


def play() -> Checks:
    provider.start()
    tracked = set(cluster.paths())
    # Our border prefers its peer, so a half that got there first by the far network would keep that way.
    network.vtysh("tr", "configure terminal", "ip prefix-list whole permit 0.0.0.0/0 le 24")
    _configure("tr", f"neighbor {network.ADDRESS['far', 'tr']} prefix-list whole out")
    _configure("cust", "network 198.19.200.192/26")
    network.vtysh("br1", f"clear bgp {network.ADDRESS['peer', 'br1']}")
    time.sleep(25)
    yield not alerts(RULE), "the first table, a session's reset or the customer's own more specific has an alert"

    _announce(_halves(128))
    yield until(lambda: sorted(r["prefix"] for r in _routes()) == _halves(128), DUE), "the halves with no target have no alert"
    said = {(r["origin"], r["upstream"], r["expected_origin"], r["labels"]["customer"]) for r in _routes()}
    yield said == {(TRANSIT, 0, CUSTOMER, "acme")}, f"it does not say whose they are: {said}"
    yield all(a["summary"].startswith("BGP shows") and "Evidence: BGP" in a["details"] for a in firing(RULE)), "its evidence is not BGP's"
    own = provider.paths_to(*(f"198.19.{n}.129" for n in NETS))
    yield until(lambda: set(cluster.current_routes()) == tracked | own, DUE), "the halves do not have a target each"
    yield _carried() == [60, 60], f"impact does not follow them: {_carried()}"
    print(cluster.text("alerts"), *(a["details"] for a in firing(RULE)), sep="\n")

    _announce(_halves(0))
    yield until(lambda: _carried() == [180, 0], DUE), "impact does not follow the halves that hold the customer's targets"
    first = [a["id"] for a in firing(RULE)]
    cluster.ask("destinations", "sync", "--bmp")
    cluster.crash_server()
    network.vtysh("br1", f"clear bgp {network.ADDRESS['tr', 'br1']}")
    time.sleep(75)
    yield [a["id"] for a in alerts(RULE)] == [a["id"] for a in firing(RULE)] == first[:1], "a sync, a restart or a reset ends it, or makes another"

    _withdraw(_halves(0) + _halves(128))
    yield until(lambda: not firing(RULE), DUE), "it stays open"
    synced = provider.paths_to("198.18.0.1")  # our own prefix
    yield until(lambda: set(cluster.paths()) == tracked | synced, 10), "its targets stay, or the customer's have gone"
    yield _carried() == [0, 60], f"impact does not follow them back: {_carried()}"

    network.vtysh("tr", "configure terminal", "route-map forge permit 1", f"set as-path prepend {CUSTOMER}")
    time.sleep(6)  # FRR takes up a new route map after 5 s
    _announce(_halves(128)[1:2], "route-map forge")
    forged = [(CUSTOMER, TRANSIT)]
    yield until(lambda: [(r["origin"], r["upstream"]) for r in _routes()] == forged, DUE), "a forged origin behind the transit has no alert"
    print(cluster.text("alerts"))
    yield not alerts("cut-off"), "an outage has paged"
