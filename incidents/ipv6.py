"""Adds IPv6 to the network, with static routes that take the same ways. The link 198.18.N.0/30 is also 3fff:0:N::/64."""
import network
from network import ADDRESS, VPS

FAR = "3fff:1::/32"
TARGETS = [f"3fff:1:{n}::1" for n in range(1, 61)]
NEXT_HOPS = {"ams": "pe1", "fra": "pe2", "lon": "pe2", "pe1": "p1", "pe2": "p1", "p1": "br1", "br1": "peer",
             "peer": "far", "tr": "far", "far": "dst"}


def _address(node: str, towards: str) -> str:
    return "3fff:0:{}::{}".format(*ADDRESS[node, towards].split(".")[2:])


def route(node: str, prefix: str, via: str) -> None:
    network.ip(node, f"route replace {prefix} via {_address(via, node)}")


def cable() -> None:
    for a, b in [*NEXT_HOPS.items(), ("br1", "tr")]:
        for near, far in (a, b), (b, a):
            network.on(near, "sysctl", "-qw", "net.ipv6.conf.all.forwarding=1", "net.ipv6.icmp.ratelimit=0", "net.ipv6.icmp.ratemask=0",
                       f"net.ipv6.conf.to-{far}.accept_dad=0", f"net.ipv6.conf.to-{far}.disable_ipv6=0")
            network.ip(near, f"addr add {_address(near, far)}/64 dev to-{far} nodad")
    for a, b in NEXT_HOPS.items():
        route(a, "::/0" if a in VPS else FAR, b)
    for vp in VPS:
        way = [vp, NEXT_HOPS[vp], "p1", "br1", "tr", "far", "dst"]
        for a, b in [*zip(way[1:], way[2:]), ("br1", "peer")]:
            route(b, _address(vp, way[1]), a)
    network.ip("dst", *(f"addr add {target}/128 dev lo" for target in TARGETS))
