"""The provider as its engineers would set it up: with customers, neighbours, and a rule for each customer that matters."""
import subprocess
import time
from typing import Callable, Sequence

import cluster
import network
from cluster import Json
from sandbox import need, note, run, sh, spawn, until

BANK = network.target(7)  # the bank's only address
ACME = [network.target(n) for n in network.ANNOUNCES["cust"]]
ALERTS = """
alerts:
  wait: 5s
  hold: 5s
  rules:
    - {name: cut-off, min_unreachable: 10}
    - {name: bank-cut-off, min_unreachable: 1, labels: {customer: bank}}
    - {name: bank-moved, min_paths: 1, labels: {customer: bank}}
"""
NETWORKS = """asn,relation,name,address
64500,own,Corvane
64510,peer,Northwind,198.18.64.2
64520,transit,Tailspin,198.18.80.2
64540,customer,Acme,198.18.20.2
"""


def customer(net: int) -> str:
    return "bank" if network.target(net) == BANK else "acme" if network.target(net) in ACME else f"c{net}"


def start_prober(host: str, name: str, *flags: str) -> subprocess.Popen[bytes]:
    return spawn(name, "ip", "netns", "exec", host, "changewatch", "prober", "--name", name, "--data", name, "--raw",
                 "--join-token-file", "join.token", *(flag.format(host=host) for flag in flags))


def start(*flags: str, prepare: Callable[[], None] = lambda: None, servers: int = 1, nets: Sequence[int] = network.NETS) -> None:
    """Returns when every route is current. The routers and the server are prepared before any probe, and the flags are the probers'."""
    network.cable()
    cluster.start_server(ALERTS, servers - 1)
    ports = [f"{address}/30,{a},to-{b}" for (a, b), address in network.ADDRESS.items() if a in network.OURS]
    sh("changewatch", "inventory", "load", "-", stdin="\n".join(["address,router,interface", *ports]))
    sh("changewatch", "networks", "load", "-", stdin=NETWORKS)
    sh("changewatch", "tokens", "create", "probers", "--role", "join", "-o", "join.token")
    network.start()
    cluster.add_destinations(["address,customer", *(f"198.19.{n}.0/24,{customer(n)}" for n in nets)])
    prepare()
    for vp in network.VPS:
        start_prober(vp, vp, *flags)
    await_routes(len(network.VPS) * len(nets))
    sh("changewatch", "vantage-points", "set", "--budget", str(cluster.BUDGET))
    time.sleep(15)  # which keeps first routes apart from the fault


def await_routes(paths: int) -> None:
    need(until(lambda: len(cluster.current_routes()) >= paths, every=2), "discovery did not end")
    note(f"{paths} routes are current")


def drop(node: str, match: str, hook: str = "forward") -> None:
    """Replaces the node's filter, in one step."""
    network.on(node, "nft", f"add table ip acl; delete table ip acl; table ip acl {{ chain c {{ type filter hook {hook} priority 0; {match} drop; }}; }}")
    note(f"{node} drops {match}")


def mend(node: str) -> None:
    network.on(node, "nft", "delete table ip acl")
    note(f"{node} is mended")


def alerts(rule: str) -> list[Json]:
    return [a for a in cluster.ask("alerts").get("alerts", []) if rule in a["rules"]]


def firing(rule: str) -> list[Json]:
    return [a for a in alerts(rule) if "closed_at" not in a]


def cut_off() -> set[network.Key]:
    return set(cluster.paths("--unreachable"))


def paths_to(*targets: str) -> set[network.Key]:
    return {(vp, target) for vp in network.VPS for target in targets}


def coverage(*labels: str, since: str = "10s") -> Json:
    return dict(cluster.ask("events", "--since", since, *(f"--label={label}" for label in labels))["watched"]["checks"])


def watch(*rows: str, header: str) -> str:
    """Loads a watchlist, and returns its refusal or warnings."""
    return run("changewatch", "watchlist", "load", "-", stdin="\n".join([f"destinations,{header}", *rows])).stderr
