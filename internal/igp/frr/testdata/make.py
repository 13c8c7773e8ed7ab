#!/usr/bin/env python3
"""Writes the dumps in this directory, from FRR routers in private namespaces. As root, from the repository's root:

    python3 -B internal/igp/frr/testdata/make.py DIRECTORY

    a ==== b ---- d      a and b have two links. b, c and e share a LAN. Every link costs 10, and a--c 20.
     \\     |     /
      +--- c ---+
           |
           e
"""
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, os.path.abspath("incidents"))
from network import ip, on, vtysh
from sandbox import enter, need, sh, spawn, until

ROUTERS = "abcde"
LINKS = {1: "ab", 2: "ab", 3: "ac", 4: "bd", 5: "cd"}  # 192.0.2.4N/30, and 2001:db8:N::/64
LAN = "bce"  # 198.51.100.0/24
DAEMONS = ("zebra", "ospfd", "isisd")


def cable() -> None:
    sh("ip", "link", "add", "lan", "up", "type", "bridge")
    for n, r in enumerate(ROUTERS, 1):
        sh("ip", "netns", "add", r)
        ip(r, "link set lo up", f"addr add 203.0.113.{n}/32 dev lo", f"addr add 2001:db8:ff::{n}/128 dev lo")
        if r in LAN:
            sh("ip", "link", "add", f"lan-{r}", "up", "master", "lan", "type", "veth", "peer", "name", "lan", "netns", r)
            ip(r, f"addr add 198.51.100.{n}/24 dev lan", "link set lan up")
    for n, ends in LINKS.items():
        ip(ends[0], f"link add l{n} type veth peer name l{n} netns {ends[1]}")
        for host, r in enumerate(ends, 1):
            ip(r, f"addr add 192.0.2.{4 * n + host}/30 dev l{n}", f"addr add 2001:db8:{n}::{host}/64 dev l{n}", f"link set l{n} up")


def start(n: int, r: str) -> None:
    home = Path(r).absolute()
    sh("install", "-d", "-o", "frr", "-g", "frr", str(home))
    for daemon in DAEMONS:
        spawn(r, "ip", "netns", "exec", r, "unshare", "--uts", "sh", "-c", f"hostname core-router-amsterdam-{r}; exec /usr/lib/frr/{daemon} -f /dev/null "
              f"-i {home}/{daemon}.pid -z {home}/zserv --vty_socket {home} -P 0")
        need(until((home / f"{daemon}.vty").exists, every=0.2), f"{daemon} did not start")
    time.sleep(2)
    lines = ["router ospf", f"ospf router-id 203.0.113.{n}", "timers throttle lsa all 0", "timers lsa min-arrival 0", "exit",
             "router isis core", f"net 49.0001.0000.0000.000{n}.00", "is-type level-2-only", "lsp-gen-interval 1", "exit"]
    for port in ["lo", *["lan"] * (r in LAN), *(f"l{k}" for k, ends in LINKS.items() if r in ends)]:
        cost = 20 if port == "l3" else 10
        lines += [f"interface {port}", "ip router isis core", "ipv6 router isis core",
                  *["ip ospf network point-to-point", "isis network point-to-point"] * port[1:].isdigit(),
                  "ip ospf hello-interval 1", "ip ospf dead-interval 8", "ip ospf area 0",
                  *(["isis passive"] if port == "lo" else [f"ip ospf cost {cost}", f"isis metric {cost}", "isis hello-interval 1"]),
                  "exit"]
    vtysh(r, "configure terminal", *lines)


def dump(out: Path, state: str) -> None:
    (out / f"ospf-{state}.txt").write_text(vtysh("a", "show ip ospf database router", "show ip ospf database network"))
    (out / f"isis-{state}.txt").write_text(vtysh("a", "show isis hostname", "show isis database detail"))


def main() -> None:
    out = Path(sys.argv[1]).absolute()
    enter("/bin/true")
    cable()
    for n, r in enumerate(ROUTERS, 1):
        start(n, r)
    time.sleep(50)  # IS-IS waits half a minute before its first whole LSP
    dump(out, "whole")
    (out / "ospf-summary.txt").write_text(vtysh("a", "show ip ospf database"))
    (out / "isis-summary.txt").write_text(vtysh("a", "show isis database"))
    ip("b", "link set l4 down")
    time.sleep(12)
    dump(out, "link-down")
    ip("b", "link set l4 up")
    for n, r in enumerate(ROUTERS, 1):
        vtysh(r, "configure terminal", "router isis core", "mpls-te on", f"mpls-te router-address 203.0.113.{n}", "exit",
              *(line for k, ends in LINKS.items() if r in ends for line in (f"interface l{k}", "link-params", "enable", "exit-link-params")))
    vtysh("b", "configure terminal", "router ospf", "max-metric router-lsa administrative", "router isis core", "set-overload-bit")
    time.sleep(15)
    dump(out, "drained")
    vtysh("b", "configure terminal", "router ospf", "no max-metric router-lsa administrative", "router isis core", "no set-overload-bit")
    for daemon in DAEMONS:
        os.kill(int(Path("d", f"{daemon}.pid").read_text()), 9)
    time.sleep(20)
    dump(out, "router-dead")
    print(on("a", "vtysh", "--vty_socket", "a", "-c", "show version").splitlines()[0])


main()
