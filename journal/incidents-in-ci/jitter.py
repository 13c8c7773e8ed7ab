"""Starts the routers with a pause between the lines of their configuration, and counts route changes once they have converged."""
import random
import subprocess
import sys
import time
from pathlib import Path

import network
import sandbox

sandbox.enter("/bin/true")
plain = network.vtysh


def halting(router: str, *commands: str) -> str:
    if commands[0] != "configure terminal":
        return plain(router, *commands)
    chance = random.Random(sys.argv[1] + router)
    shell = subprocess.Popen(["ip", "netns", "exec", router, "vtysh", "--vty_socket", router], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    assert shell.stdin
    for line in commands:
        print(line, file=shell.stdin, flush=True)
        if line.startswith(("router ospf", "ospf router-id", "log-adj", "timers", "ip ospf area")):
            time.sleep(chance.choice([0, 0.01, 0.05, 0.1, 0.2, 1.2, 2.2]) * chance.random())
    shell.communicate()
    return ""


network.vtysh = halting
network.cable()
network.start()
for router in network.OURS:
    sandbox.spawn("changes", "ip", "-n", router, "-ts", "-4", "monitor", "route")
time.sleep(25)
changes = Path("changes.log").read_text().splitlines()
print("GHOSTS", sum("more than 1" in Path(r, "ospfd.log").read_text() for r in network.OURS))
print("CHANGES", len(changes), *changes[:30], sep="\n")
if changes:
    for router in network.OURS:
        print(router, Path(router, "ospfd.log").read_text()[-2500:], plain(router, "show ip ospf neighbor", "show ip ospf database"))
