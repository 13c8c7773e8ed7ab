#!/usr/bin/env python3
"""Records what gobgpd sends, in private namespaces. As root, from the repository's root, with gobgpd and gobgp on the PATH:

    python3 -B internal/igp/bgpls/testdata/make.py FILE

The topology is typed into gobgp. Routers 1 to 3 form a triangle, and 3 and 4 share a LAN. After the End-of-RIB, 1--2 is withdrawn.
"""
import os
import socket
import sys
import time
from pathlib import Path

sys.path.insert(0, os.path.abspath("incidents"))
from sandbox import enter, need, run, sh, spawn, until

CONFIG = """
[global.config]
as = 4200000000
router-id = "192.0.2.100"
port = -1
[[neighbors]]
config = {neighbor-address = "127.0.0.1", peer-as = 4200000000}
transport.config.remote-port = 10179
timers.config.connect-retry = 1
graceful-restart.config.enabled = true
afi-safis = [{config.afi-safi-name = "ls"}]
"""
MARKER, LAN = "ff" * 16, "0000.0000.0003-01"
# In AS 4200000000, with the capabilities of link state, graceful restart and four-byte AS numbers. A KEEPALIVE follows.
OPEN = MARKER + "002f01 045ba0005a c0000201 12 0210 010440040047 40020000 4104fa56ea00" + MARKER + "001304"


def router(n: int) -> str:
    return f"0000.0000.000{n}"


def say(verb: str, kind: str, near: str, *rest: str) -> None:
    sh("gobgp", "--host=127.0.0.1", "global", "rib", verb, "-a", "ls", kind, "bgp", "protocol", "2", "identifier", "0",
       "local-asn", "64500", "local-igp-router-id", near, *rest)


def half(verb: str, near: str, far: str, metric: int, *rest: str) -> None:
    say(verb, "link", near, "remote-asn", "64500", "remote-igp-router-id", far, *rest, "metric", str(metric))


def link(verb: str, a: int, b: int) -> None:
    for near, far in (a, b), (b, a):
        half(verb, router(near), router(far), 10 * near, "ipv4-interface-address", f"198.51.100.{a}{b}{near}",
             "ipv4-neighbor-address", f"198.51.100.{a}{b}{far}")


def main() -> None:
    out = Path(sys.argv[1]).absolute()
    enter("/bin/true")
    sh("ip", "link", "set", "lo", "up")
    Path("gobgpd.toml").write_text(CONFIG)
    spawn("gobgpd", "gobgpd", "-f", "gobgpd.toml", "--api-hosts=127.0.0.1:50051", "--pprof-disable")
    need(until(lambda: "127.0.0.1" in run("gobgp", "--host=127.0.0.1", "neighbor").stdout, 20), "gobgpd did not start")
    for n in range(1, 5):
        say("add", "node", router(n), "node-name", f"r{n}")
    for a, b in (1, 2), (1, 3), (2, 3):
        link("add", a, b)
    for n in 3, 4:
        half("add", router(n), LAN, 5)
        half("add", LAN, router(n), 0)
    say("add", "prefixv6", router(1), "ip-reachability-info", "2001:db8::/64")
    speaker, _ = socket.create_server(("127.0.0.1", 10179)).accept()
    speaker.sendall(bytes.fromhex(OPEN))
    time.sleep(3)
    link("del", 1, 2)
    time.sleep(1)
    out.write_bytes(speaker.recv(1 << 20))


main()
