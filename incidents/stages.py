"""Plays faults of several stages on both IP versions, and judges alerts and `report` by ping. README.md lists the checks."""
import time
from datetime import datetime, timezone
from typing import Callable

import cluster
import ipv6
import network
import ping
from faults import Depreference, Filter
from sandbox import need, note, until

STAGE = 60  # seconds
REPORT_DUE = 30

Story = list[Callable[[], None]]  # one outage, in steps of which the last mends all

_hole, _customer = Filter("peer", ["far"], at=set()), Filter("br1", ["cust"], at=set())
_border, _peering = Filter("br1", ["cust", "peer"], at=set()), Depreference("br1", ["peer"], at=set())


def _go_round() -> None:
    _peering.begin()
    ipv6.route("br1", ipv6.FAR, "tr")


def _come_back() -> None:
    _hole.mend()
    _peering.mend()
    ipv6.route("br1", ipv6.FAR, "peer")


STORIES: dict[str, Story] = {
    "hole-then-detour": [_hole.begin, _go_round, _come_back],
    "filter-spreads": [_customer.begin, _border.begin, _border.mend],
    "filter-shrinks": [_border.begin, _customer.begin, _customer.mend],
}


def _pages() -> list[tuple[float, float]]:
    """When each alert on unreachable paths opened and closed."""
    def seconds(stamp: str) -> float:
        return datetime.fromisoformat(stamp).timestamp() if stamp else float("inf")

    return [(seconds(a["opened_at"]), seconds(a.get("closed_at", "")))
            for a in cluster.ask("alerts").get("alerts", []) if "cut-off" in a["rules"]]


def _watch_both_versions() -> None:
    def discovered() -> bool:
        return sum(":" in target for _, target in network.arriving(cluster.current_routes())) == len(network.VPS) * len(ipv6.TARGETS)

    ping.start([network.target(n) for n in network.NETS if n not in network.SILENT] + ipv6.TARGETS)
    time.sleep(5)
    need(until(lambda: {lost for _, ended, lost in ping.losses() if ended > time.time() - 3} == {0}), "pings are lost before any fault")
    cluster.add_destinations(ipv6.TARGETS)
    need(until(discovered, every=2), "the IPv6 routes were not discovered")


def play(story: Story) -> list[str]:
    """Returns the wrong answers."""
    _watch_both_versions()
    time.sleep(15)  # which keeps first routes apart from the fault
    began = time.time()
    for number, step in enumerate(story, 1):
        step()
        note(f"stage {number}")
        time.sleep(STAGE if number < len(story) else REPORT_DUE)
    until(lambda: all(closed < time.time() for _, closed in _pages()), 120, every=2)
    losses = [row for row in ping.losses() if row[0] >= began]
    dark = [start for start, _, lost in losses if lost >= cluster.LEAST_UNREACHABLE]
    need(dark, "ping shows no outage")
    real = sum((end - start) * lost for start, end, lost in losses) / 60
    report = cluster.ask("report", "--since", datetime.fromtimestamp(began, timezone.utc).isoformat())
    said, pages = report["all"].get("dark_path_minutes", 0), _pages()
    note(f"dark path-minutes: {real:.0f} by ping, and {said:.0f} in the report")
    checks = {
        f"pages: one outage paged {len(pages)} times": len(pages) == 1,
        "pages: none came within a minute": any(opened < min(dark) + 60 for opened, _ in pages),
        "holds: an alert closed while paths were dark": all(closed > max(dark) for _, closed in pages),
        "holds: an alert fires long after the repair": all(closed < time.time() for _, closed in pages),
        f"downtime: {said:.0f} dark path-minutes for ping's {real:.0f}": abs(said - real) <= 0.15 * real,
    }
    return [wrong for wrong, right in checks.items() if not right]
