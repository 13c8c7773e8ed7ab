#!/usr/bin/env python3
"""Plays one incident on FRR routers. Exits 0 if Changewatch answered rightly, 1 if not, and 2 if set-up failed."""
import argparse
import traceback
from pathlib import Path

import beside_work
import blind_spots
import cluster
import hijack
import ipv6
import network
import sandbox
import stages
import tunnels
from faults import Depreference, Down, Drain, Fault, Filter, Overload, Ration, Static
from judge import Judge

INCIDENTS = {
    "link-drained": Drain("pe2", ["p1"], at={"pe2", "p1"}),
    "peering-drained": Depreference("br1", ["peer"], at={"br1", "peer"}),
    "router-drained": Overload("p1", network.neighbours("p1"), at={"p1"}, near={"br1"}),
    "customer-filtered": Filter("br1", ["cust"], at={"br1", "cust"}, origin=network.ASN["cust"], cuts_off=True),
    "link-down": Down("p1", ["br1"], at={"p1", "br1"}),
    "peering-down": Down("br1", ["peer"], at={"br1", "peer"}),
    "peering-down-beside-work": Down("br1", ["peer"], at={"br1", "peer"}, window="br1:to-tr"),
    "router-down": Down("p1", network.neighbours("p1"), at={"p1"}, near={"br1"}),
    "customer-down": Down("br1", ["cust"], at={"br1", "cust"}, origin=network.ASN["cust"], cuts_off=True),
    "site-down": Down("pe1", ["p1", "p2"], at={"pe1"}, near={"p1"}, cuts_off=True),
    "site-filtered": Filter("pe1", ["p1", "p2"], at={"pe1"}, near={"p1"}, cuts_off=True),
    "site-unrouted": Static("pe1", ["p1", "p2"], at={"pe1"}, near={"p1"}, origin=network.ASN["far"], cuts_off=True),
    "upstreams-down": Down("br1", ["peer", "tr"], at={"br1", "peer"}, origin=network.ASN["far"], cuts_off=True),
    "peering-down-in-work": Down("br1", ["peer"], at={"br1", "peer"}, window="br1:to-peer"),
    "uplink-down-beside-work": Down("pe2", ["p1"], at={"pe2", "p1"}, window="br1:to-p2"),
    # Linux does not answer what it discards, so traces cannot tell this from a drop at p1.
    "null-route": Static("br1", ["peer"], at={"br1", "p1"}, origin=network.ASN["far"], cuts_off=True,
                         route="blackhole {}", nets=range(32)),
    "loop": Static("br1", ["peer"], at={"br1"}, near={"p1"}, origin=network.ASN["far"], cuts_off=True,
                   route="{} via " + network.ADDRESS["p1", "br1"], nets=range(32)),
    "prefixes-shifted": Static("br1", ["peer", "tr"], at={"br1", "peer", "tr"}, origin=network.ASN["far"],
                               route="{} via " + network.ADDRESS["tr", "br1"], nets=range(0, 200, 3)),
    "host-rations": Ration("dst", [], at=set(), protocol="udp"),
    "customer-filtered-udp": Filter("br1", ["cust"], at={"br1", "cust"}, origin=network.ASN["cust"], cuts_off=True, protocol="udp"),
}

CASES = blind_spots.CASES | tunnels.CASES | {"hijack": hijack.play} | beside_work.CASES


def play(fault: Fault, times: int, crash: bool) -> int:
    network.cable()
    cluster.start_server()
    network.start()
    cluster.start_probers(fault.protocol)
    if fault.window:
        cluster.add_window(fault.window)
    return verdict(Judge(fault, crash).play(times))


def play_stages(story: stages.Story) -> int:
    network.cable()
    ipv6.cable()
    cluster.start_server(cluster.ALERTS)
    network.start()
    cluster.start_probers("icmp")
    return verdict(stages.play(story))


def play_case(checks: blind_spots.Checks) -> int:
    wrong = []
    for right, otherwise in checks:
        sandbox.note(f"{'ruled out' if right else 'WRONG'}: {otherwise}")
        wrong += [otherwise] * (not right)
    if wrong:
        print(cluster.text("events", "--background"), cluster.text("alerts"), cluster.text("status"), *wrong, sep="\n")
    return 1 if wrong else 0


def verdict(wrong: list[str]) -> int:
    if wrong:
        print(network.evidence(), cluster.text("events", "--background"), cluster.text("alerts"), cluster.text("status"), *wrong, sep="\n")
    return 1 if wrong else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a build of changewatch")
    parser.add_argument("incident", choices=[*INCIDENTS, *stages.STORIES, *CASES])
    parser.add_argument("--times", type=int, default=1, help="how often the fault comes and goes")
    parser.add_argument("--crash", action="store_true", help="kill and restart the server after each fault and each repair")
    args = parser.parse_args()
    if args.incident not in INCIDENTS and (args.times != 1 or args.crash):
        parser.error(f"{args.incident} takes neither --times nor --crash")
    sandbox.enter(args.program)
    try:
        if args.incident in CASES:
            return play_case(CASES[args.incident]())
        if args.incident in stages.STORIES:
            return play_stages(stages.STORIES[args.incident])
        return play(INCIDENTS[args.incident], args.times, args.crash)
    except Exception:
        for log in Path().glob("*.log"):
            print(log, *log.read_text().splitlines()[-10:], sep="\n  ", flush=True)
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    raise SystemExit(main())  # the kernel then ends every other process of the namespace
