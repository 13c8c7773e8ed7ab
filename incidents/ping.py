"""Pings every path once a second, which is the truth about outages. Run as a script, it is the pinger of one vantage point."""
import itertools
import socket
import struct
import sys
import time
from contextlib import suppress
from pathlib import Path

from network import VPS
from sandbox import spawn

SO_SNDBUFFORCE, SO_RCVBUFFORCE = 32, 33


def start(targets: list[str]) -> None:
    for vp in VPS:
        spawn(f"{vp}-ping", "ip", "netns", "exec", vp, sys.executable, "-B", __file__, *targets)


def losses() -> list[tuple[float, float, int]]:
    """The start and end of each round of pings at each vantage point, and how many had no answer."""
    rows = (line.split() for vp in VPS for line in Path(f"{vp}-ping.log").read_text().splitlines())
    return [(float(began), float(ended), int(lost)) for began, ended, lost in rows]


def _answered(sock: socket.socket, tag: bytes) -> set[str]:
    found = set()
    with suppress(BlockingIOError):
        while True:
            data, sender = sock.recvfrom(1500)
            icmp, reply = (data[20:], 0) if sock.family == socket.AF_INET else (data, 129)
            if icmp[0] == reply and icmp[4:] == tag:
                found.add(sender[0])
    return found


def _ping(targets: list[str]) -> None:
    four = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    six = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
    for sock in four, six:
        sock.setblocking(False)
        for option in SO_SNDBUFFORCE, SO_RCVBUFFORCE:
            sock.setsockopt(socket.SOL_SOCKET, option, 8 << 20)
    for number in itertools.count(1):
        began, tag = time.time(), struct.pack("!HH", 0, number)
        for target in targets:
            sock, request = (six, 128) if ":" in target else (four, 8)
            # The kernel replaces the checksum for IPv6.
            sock.sendto(struct.pack("!BBH", request, 0, ~(0x0800 + number) & 0xFFFF) + tag, (target, 0))
        time.sleep(1)
        print(began, time.time(), len(set(targets) - _answered(four, tag) - _answered(six, tag)), flush=True)


if __name__ == "__main__":
    _ping(sys.argv[1:])
