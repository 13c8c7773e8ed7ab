"""A transit provider made of FRR routers, and what traceroute shows of it. README.md draws it.

Paths prefer p1 and peer. Router A's interface towards B is "to-B".
"""
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path
from typing import Iterable

from sandbox import need, note, sh, spawn, until

Key = tuple[str, str]  # a path: vantage point, destination
Routes = dict[Key, list[str]]  # without the silent hops at the end

# The link (a, b) is 198.18.N.0/30, where a has .1 and b has .2.
LINKS = {("pe1", "ams"): 1, ("pe2", "fra"): 2, ("pe2", "lon"): 3, ("pe1", "p1"): 11, ("pe1", "p2"): 12,
         ("pe2", "p1"): 13, ("pe2", "p2"): 14, ("p1", "br1"): 15, ("p2", "br1"): 16, ("br1", "cust"): 20,
         ("br1", "peer"): 64, ("peer", "far"): 65, ("br1", "tr"): 80, ("tr", "far"): 81, ("far", "dst"): 96}
ADDRESS = {ends: f"198.18.{n}.{host}" for (a, b), n in LINKS.items() for ends, host in (((a, b), 1), ((b, a), 2))}
VPS = ("ams", "fra", "lon")
OURS = ("pe1", "pe2", "p1", "p2", "br1")
ASN = {"br1": 64500, "peer": 64510, "tr": 64520, "far": 64530, "cust": 64540}
ROUTERS = tuple(dict.fromkeys([*OURS, *ASN]))
NETS = range(220)  # third octets of 198.19.N.0/24
ANNOUNCES = {"far": range(200), "cust": range(200, 220)}
SILENT = range(180, 200)  # their targets never answer
SAMPLE = (0, 179, 219)
SERVER = "10.99.0.1"  # on a management network, which no incident touches
BMP_PORT, SYSLOG_PORT, BGPLS_PORT = 11019, 5514, 10179


def target(net: int) -> str:
    return f"198.19.{net}.1"


def owner(address: str) -> str:
    if address.startswith("198.19."):
        return "dst" if int(address.split(".")[2]) in ANNOUNCES["far"] else "cust"
    return next((node for (node, _), a in ADDRESS.items() if a == address), address)


def neighbours(node: str) -> list[str]:
    return [b for a, b in ADDRESS if a == node]


def on(node: str, *args: str, stdin: str = "") -> str:
    return sh("ip", "netns", "exec", node, *args, stdin=stdin)


def ip(node: str, *commands: str) -> None:
    sh("ip", "-n", node, "-batch", "-", stdin="\n".join(commands) + "\n")


def vtysh(router: str, *commands: str) -> str:
    return on(router, "vtysh", "--vty_socket", router, *(word for c in commands for word in ("-c", c)))


def traceroute(nets: Iterable[int] = NETS) -> Routes:
    """Traces every path to these networks."""
    targets = "\n".join(map(target, nets))
    each = 'set -f; echo "$0" $(traceroute -I -n -q 1 -m 9 -w 0.5 "$0" 2>/dev/null)'

    def trace(vp: str) -> Routes:
        found = {}
        for line in on(vp, "xargs", "-n", "1", "-P", "12", "sh", "-c", each, stdin=targets).splitlines():
            hops = re.findall(r"\d+\.\d+\.\d+\.\d+|\*", line.partition("packets")[2])
            found[vp, line.split()[0]] = trimmed(hops)
        return found

    with ThreadPoolExecutor() as pool:
        return {k: hops for found in pool.map(trace, VPS) for k, hops in found.items()}


def trimmed(hops: list[str]) -> list[str]:
    return " ".join(hops).rstrip(" *").split()


def arriving(routes: Routes) -> set[Key]:
    return {k for k, hops in routes.items() if hops[-1:] == [k[1]]}


def usual(nets: Iterable[int] = NETS) -> Routes:
    """The routes that the network is built to have."""
    def route(vp: str, net: int) -> list[str]:
        nodes = [vp, *neighbours(vp), "p1", "br1", *(["peer", "far"] if net in ANNOUNCES["far"] else [])]
        return [ADDRESS[b, a] for a, b in zip(nodes, nodes[1:])] + ([] if net in SILENT else [target(net)])

    return {(vp, target(net)): route(vp, net) for net in nets for vp in VPS}


def cable() -> None:
    sh("ip", "-batch", "-", stdin=f"link set lo up\nlink add mgmt up type bridge\naddr add {SERVER}/24 dev mgmt\n")
    for node in dict.fromkeys(a for a, _ in ADDRESS):
        sh("ip", "netns", "add", node)
        ip(node, "link set lo up")
        # All namespaces share one small table of IPv6 neighbours, which other tests need.
        on(node, "sysctl", "-qew", "net.ipv6.conf.default.disable_ipv6=1", *(f"net.ipv4.{s}" for s in (
            "ip_forward=1", "icmp_ratelimit=0", "icmp_ratemask=0", "icmp_errors_use_inbound_ifaddr=1",
            "conf.all.rp_filter=0", "conf.default.rp_filter=0")))
    for a, b in LINKS:
        ip(a, f"link add to-{b} type veth peer name to-{a} netns {b}")
        for near, far in (a, b), (b, a):
            ip(near, f"addr add {ADDRESS[near, far]}/30 dev to-{far}", f"link set to-{far} up")
        if b not in ROUTERS:
            ip(b, f"route add default via {ADDRESS[a, b]}")
    for host, node in enumerate([*VPS, "br1"], 11):
        sh("ip", "link", "add", f"m-{node}", "up", "master", "mgmt", "type", "veth", "peer", "name", "mgmt", "netns", node)
        ip(node, f"addr add 10.99.0.{host}/24 dev mgmt", "link set mgmt up")
    for router, holder in ("far", "dst"), ("cust", "cust"):
        ip(holder, *(f"route add blackhole 198.19.{n}.0/24" if n in SILENT else f"route add local 198.19.{n}.0/24 dev lo"
                     for n in ANNOUNCES[router]))
    ip("far", *(f"route add 198.19.{n}.0/24 via {ADDRESS['dst', 'far']}" for n in ANNOUNCES["far"]))


def start() -> None:
    """Starts the routers, and waits until they have their routes and are ready to take a detour."""
    with ThreadPoolExecutor(len(ROUTERS)) as pool:
        list(pool.map(_start_router, ROUTERS))
    need(until(_converged), "the routers did not converge")
    threading.Thread(target=_relay_syslog, daemon=True).start()
    for router in ROUTERS:
        spawn(f"{router}-routes", "ip", "-n", router, "-4", "-tshort", "-oneline", "monitor", "route")
    note("the routers have converged")


def evidence() -> str:
    """What the routers did by their own account, which tells a wrong answer from a network that misbehaved."""
    lines = []
    for router in ROUTERS:
        lines.append(f"{router} changed its routes:")
        for _, burst in groupby(Path(f"{router}-routes.log").read_text().splitlines(), lambda line: line.partition(".")[0]):
            first, *rest = burst
            lines.append(f"  {first}, and {len(rest)} more in that second")
    for router in OURS:
        lines += [f"OSPF at {router}:", *Path(router, "ospfd.log").read_text().splitlines()[-15:], vtysh(router, "show ip ospf neighbor")]
    return "\n".join(lines)


def _start_router(router: str) -> None:
    home = Path(router).absolute()
    sh("install", "-d", "-o", "frr", "-g", "frr", str(home))
    for daemon in ["zebra"] + ["ospfd"] * (router in OURS) + ["bgpd"] * (router in ASN):
        spawn(router, "ip", "netns", "exec", router, f"/usr/lib/frr/{daemon}", *["-M", "bmp"] * (daemon == "bgpd"),
              "-f", "/dev/null", "-i", f"{home}/{daemon}.pid", "-z", f"{home}/zserv", "--vty_socket", str(home),
              "-P", "0", "--log", f"file:{home}/{daemon}.log", "--log-level", "informational")
        need(until((home / f"{daemon}.vty").exists, every=0.2), f"{daemon} did not start on {router}")
    # vtysh passes over a daemon that is not listening yet, and one that has reached zebra is.
    clients = (router in OURS) + (router in ASN)
    need(until(lambda: len(set(re.findall(r"(?m)^(ospf|bgp) ", vtysh(router, "show zebra client summary")))) == clients),
         f"the daemons of {router} did not reach zebra")
    vtysh(router, "configure terminal", *_ospf(router), *_bgp(router))


def router_id(router: str) -> str:
    return f"1.0.0.{ROUTERS.index(router) + 1}"


def cost(a: str, b: str) -> int:
    return 20 if {a, b} in ({"pe1", "p2"}, {"pe2", "p2"}) else 10


def _ospf(router: str) -> list[str]:
    if router not in OURS:
        return []
    # The interfaces come last. A hello sent before the router has its id leaves a second neighbour on the link.
    lines = ["router ospf", f"ospf router-id {router_id(router)}", "log-adjacency-changes",
             "timers throttle lsa all 0", "timers lsa min-arrival 0",  # or an update can come 10 s late
             *["default-information originate always"] * (router == "br1"), "exit"]
    for n in (n for n in neighbours(router) if n in OURS + VPS):
        lines += [f"interface to-{n}", "ip ospf network point-to-point", f"ip ospf cost {cost(router, n)}",
                  # Faults are seen by loss of carrier. A short dead interval would add others on a busy machine.
                  "ip ospf hello-interval 1", "ip ospf dead-interval 120", "ip ospf area 0", "exit"]
    return lines


def _bgp(router: str) -> list[str]:
    if router not in ASN:
        return []
    sessions = {ADDRESS[n, router]: n for n in neighbours(router) if n in ASN}
    lines = [f"router bgp {ASN[router]}", f"bgp router-id {router_id(router)}", "bgp log-neighbor-changes",
             "no bgp ebgp-requires-policy", "no bgp network import-check"]
    for address, n in sessions.items():
        lines += [f"neighbor {address} remote-as {ASN[n]}", f"neighbor {address} timers connect 2"]
    lines += ["address-family ipv4 unicast", *(f"network 198.19.{n}.0/24" for n in ANNOUNCES.get(router, ()))]
    lines += [f"neighbor {address} soft-reconfiguration inbound" for address in sessions]
    lines += [f"neighbor {address} weight {200 if n == 'peer' else 100}" for address, n in sessions.items()]
    if router == "br1":
        lines += ["network 198.18.0.0/18", "exit-address-family", "bmp targets changewatch",
                  "bmp monitor ipv4 unicast post-policy",
                  f"bmp connect {SERVER} port {BMP_PORT} min-retry 1000 max-retry 10000"]
    return lines


def _converged() -> bool:
    return (all(vtysh(r, "show ip ospf neighbor").count("Full/") == 3 for r in ("p1", "p2"))
            and str(ASN["tr"]) in vtysh("br1", "show bgp ipv4 unicast 198.19.199.0/24")
            and str(ASN["tr"]) in vtysh("far", "show bgp ipv4 unicast 198.18.0.0/18")
            and traceroute(SAMPLE) == usual(SAMPLE) and traceroute() == usual())


def _relay_syslog() -> None:
    logs = [(router, log.stem, log.open()) for router in OURS for log in Path(router).glob("*.log")]
    for _, _, file in logs:
        file.read()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
        while True:
            for router, daemon, file in logs:
                for line in file.readlines():
                    message = f"<29>{time.strftime('%b %e %T')} {router} {daemon}[1]: {line.split(': ', 1)[-1]}"
                    out.sendto(message.strip().encode(), (SERVER, SYSLOG_PORT))
            time.sleep(0.1)
