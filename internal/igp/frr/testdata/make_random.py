#!/usr/bin/env python3
"""Records a random network of FRR routers in random/: two border routers' databases, and the routers that each kernel's packets cross to each loopback.

As root: make_random.py ospf|isis SEED. It takes about a minute. The routers are in namespaces of its own, which no packet leaves.
"""
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from random import Random

PROTOCOL, SEED = sys.argv[1], int(sys.argv[2])
OUT = Path(__file__).resolve().parent / "random" / f"{PROTOCOL}-{SEED}"
ROUTERS = range(1, 9)
LOOPBACKS = {"-4": "203.0.113.{}", "-6": "2001:db8:ff::{}"}
# Area 0 is the backbone, or level 2.
AREAS = {0: [1, 2, 3, 4], 1: [1, 2, 5, 6], 2: [3, 4, 7, 8]}
Link = tuple[int, int, int]


def sh(*args: str) -> str:
    return subprocess.run(args, check=True, capture_output=True, text=True, timeout=120).stdout


def vtysh(r: int, *commands: str) -> str:
    return sh("vtysh", "--vty_socket", f"r{r}", *(word for c in commands for word in ("-c", c)))


def draw(luck: Random) -> list[Link]:
    """Each area is a ring with a chord."""
    links = []
    for area, members in AREAS.items():
        ring = luck.sample(members, len(members))
        links += [(a, b, area) for a, b in [*zip(ring, ring[1:] + ring[:1]), (ring[0], ring[2])]]
    return links


def configure(luck: Random, links: list[Link]) -> dict[int, list[str]]:
    lines, stub = {}, luck.choice(["", "stub", "stub no-summary"])
    for r in ROUTERS:
        own = [area for area, members in AREAS.items() if r in members]
        if PROTOCOL == "ospf":
            lines[r] = ["router ospf", f"ospf router-id 203.0.113.{r}", *[f"area 2 {stub}"] * (2 in own and stub != ""), "exit",
                        "interface lo", f"ip ospf area {luck.choice(own)}", "exit"]
        else:
            lines[r] = ["router isis core", f"net 49.000{own[-1]}.0000.0000.000{r}.00", f"is-type {'level-1-2' if 0 in own else 'level-1'}", "lsp-gen-interval 1",
                        "topology ipv6-unicast" + " overload" * (luck.random() < 0.1), *["set-overload-bit"] * (luck.random() < 0.1), "exit",
                        "interface lo", "ip router isis core", "ipv6 router isis core", "isis passive", "exit"]
    for n, (a, b, area) in enumerate(links, 1):
        lan, six = luck.random() < 0.3, luck.random() < 0.8
        for r in a, b:
            cost = 10 * luck.randint(1, 4)
            if PROTOCOL == "ospf":
                port = [*["ip ospf network point-to-point"] * (not lan), "ip ospf hello-interval 1", "ip ospf dead-interval 10", f"ip ospf cost {cost}", f"ip ospf area {area}"]
            else:
                port = ["ip router isis core", *["ipv6 router isis core"] * six, *["isis network point-to-point"] * (not lan), f"isis metric {cost}",
                        "isis hello-interval 1", f"isis circuit-type {'level-1' if area else 'level-2-only'}"]
            lines[r] += [f"interface l{n}", *port, "exit"]
    return lines


def build(links: list[Link], lines: dict[int, list[str]]) -> None:
    for r in ROUTERS:
        sh("ip", "netns", "add", f"r{r}")
        sh("install", "-d", "-o", "frr", "-g", "frr", f"r{r}")
        for command in "link set lo up", *(f"addr add {form.format(r)} dev lo" for form in LOOPBACKS.values()):
            sh("ip", "-n", f"r{r}", *command.split())
    for n, (a, b, _) in enumerate(links, 1):
        sh("ip", "-n", f"r{a}", *f"link add l{n} type veth peer name l{n} netns r{b}".split())
        for host, r in enumerate((a, b), 1):
            for command in f"addr add 192.0.2.{4 * n + host}/30 dev l{n}", f"addr add 2001:db8:{n}::{host}/64 dev l{n}", f"link set l{n} up":
                sh("ip", "-n", f"r{r}", *command.split())
    for program in "zebra", PROTOCOL + "d":
        for r in ROUTERS:
            home = Path(f"r{r}").absolute()
            subprocess.Popen(["ip", "netns", "exec", f"r{r}", "unshare", "--uts", "sh", "-c", f"hostname r{r}; exec /usr/lib/frr/{program} -f /dev/null "
                              f"-i {home}/{program}.pid -z {home}/zserv --vty_socket {home} -P 0"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not all(Path(f"r{r}", program + ".vty").exists() for r in ROUTERS):
            time.sleep(0.2)
    time.sleep(2)
    for r in ROUTERS:
        vtysh(r, "configure terminal", *lines[r])


def ways(links: list[Link], family: str) -> list[dict[str, object]]:
    """Leaves out the pairs for which some kernel on the way has no route."""
    tables = {r: {row["dst"]: row for row in json.loads(sh("ip", "-j", "-n", f"r{r}", family, "route"))} for r in ROUTERS}

    def walk(r: int, to: int, seen: list[int]) -> list[list[int]]:
        if r == to:
            return [seen[1:]]
        row = tables[r].get(LOOPBACKS[family].format(to)) or tables[r].get("default")
        if row is None or r in seen:
            raise LookupError
        return [way for hop in row.get("nexthops", [row]) for way in walk(sum(links[int(hop["dev"][1:]) - 1][:2]) - r, to, seen + [r])]

    found: list[dict[str, object]] = []
    for a in ROUTERS:
        for b in ROUTERS:
            try:
                found += [{"from": LOOPBACKS[family].format(a), "to": LOOPBACKS[family].format(b), "ways": walk(a, b, [])}] * (a != b)
            except LookupError:
                pass
    return found


def main() -> None:
    if os.getpid() != 1:  # its end then ends every daemon
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv])
    for directory in "/run", "/var/tmp":
        sh("mount", "-t", "tmpfs", "routers", directory)
    os.umask(0o022)
    os.mkdir("/run/routers")
    os.chdir("/run/routers")
    luck = Random(SEED)
    links = draw(luck)
    build(links, configure(luck, links))
    time.sleep(55)
    commands = {"ospf": ("show ip ospf database router", "show ip ospf database network"), "isis": ("show isis hostname", "show isis database detail")}
    OUT.with_suffix(".txt").write_text("".join(vtysh(r, *commands[PROTOCOL]) for r in (1, 3)))
    found = [way for family in LOOPBACKS for way in ways(links, family)]
    OUT.with_suffix(".json").write_text(json.dumps(found, separators=(",", ":")) + "\n")


main()
