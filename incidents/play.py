#!/usr/bin/env python3
"""Plays one incident on FRR routers. Exits 0 if Changewatch answered rightly, 1 if not, and 2 if set-up failed."""
import argparse
import traceback
from pathlib import Path

import cluster
import network
import sandbox
from faults import Depreference, Down, Drain, Fault, Filter, Overload, Unroute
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
    "site-unrouted": Unroute("pe1", ["p1", "p2"], at={"pe1"}, near={"p1"}, origin=network.ASN["far"], cuts_off=True),
    "upstreams-down": Down("br1", ["peer", "tr"], at={"br1", "peer"}, origin=network.ASN["far"], cuts_off=True),
}


def play(fault: Fault) -> int:
    network.cable()
    cluster.start_server()
    network.start()
    cluster.start_probers()
    if fault.window:
        cluster.add_window(fault.window)
    wrong = Judge(fault).play()
    if wrong:
        print(cluster.text("events", "--background"), cluster.text("status"), *wrong, sep="\n")
    return 1 if wrong else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a build of changewatch")
    parser.add_argument("incident", choices=INCIDENTS)
    args = parser.parse_args()
    sandbox.enter(args.program)
    try:
        return play(INCIDENTS[args.incident])
    except Exception:
        for log in Path().glob("*.log"):
            print(log, *log.read_text().splitlines()[-10:], sep="\n  ", flush=True)
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    raise SystemExit(main())  # the kernel then ends every other process of the namespace
