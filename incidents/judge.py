"""Plays a fault and its repair, and judges Changewatch's answers by traceroute. README.md lists the checks."""
import re
import time
from typing import Callable, Iterable

import cluster
import network
from cluster import Json, Round
from faults import Fault
from network import Key, Routes, arriving
from sandbox import need, note, until

# Seconds from when traceroute shows a change.
CRASH = 5
ROUTES_DUE = 35
EVENT_DUE = 60


def moved(routes: Routes) -> set[Key]:
    usual = network.usual()
    return {k for k, hops in routes.items() if set(hops) - {"*"} != set(usual[k])}


def contradicts(real: list[str], served: list[str], destination: str) -> bool:
    return (any("*" not in pair and pair[0] != pair[1] for pair in zip(served, real))
            or destination in served and destination not in real
            or any(hop != "*" for hop in served[len(real) + 1:]))  # + 1: a router with no route rations its refusals


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


class Judge:
    def __init__(self, fault: Fault, crash: bool) -> None:
        self.fault, self.crash = fault, crash
        self.wrong: list[str] = []
        self.said: dict[Round, set[Key]] = {}  # the paths that each of the fault's rounds rightly had
        self.placed: set[Round] = set()

    def play(self, times: int) -> list[str]:
        """Returns the wrong answers."""
        time.sleep(15)  # a quiet spell, which also keeps first routes apart from the fault
        self._expect(not cluster.rounds(), "quiet: there is an event before any fault")
        away = self.fault.moves()
        for _ in range(times):
            self._step("fault", self.fault.begin, away, away if self.fault.cuts_off else set(), self._judge_event)
            self._step("repair", self.fault.mend, set(), set(), self._judge_closing)
        self._judge_history()
        self._expect(until(lambda: not cluster.events("--status", "open"), 25), "closes: an event is open though all is mended")
        return self.wrong

    def _step(self, name: str, act: Callable[[], None], away: set[Key], cut_off: set[Key],
              judge_event: Callable[[float], None]) -> None:
        def settled(nets: Iterable[int]) -> Routes:
            routes = network.traceroute(nets)
            arrive = arriving(network.usual(nets)) - cut_off
            return routes if moved(routes) == away & set(routes) and arriving(routes) == arrive else {}

        act()
        need(until(lambda: settled(network.SAMPLE)), "the routers did not settle")
        start = time.monotonic()
        note(f"traceroute shows the {name}")
        if self.crash:
            sleep_until(start + CRASH)
            cluster.crash_server()
        sleep_until(start + ROUTES_DUE)
        served = cluster.current_routes()
        judge_event(start + EVENT_DUE)
        # Any sooner, this would compete with Changewatch for the cores and for routers' rationed refusals.
        real = until(lambda: settled(network.NETS))
        if not real:
            routes = network.traceroute()
            odd = moved(routes) ^ away | arriving(routes) ^ (arriving(network.usual()) - cut_off)
            need(real, f"traceroute shows another change than the one that was made: {[(k, routes[k]) for k in odd][:5]}")
        dead = sorted(k for k, hops in served.items() if contradicts(real[k], hops, k[1]))
        note(f"{len(moved(real))} paths are away, {len(arriving(real))} arrive, and {len(served)} routes were current")
        if not self._expect(not dead, f"current: {len(dead)} dead routes, {ROUTES_DUE} s after the {name}"):
            note(f"traceroute shows {real[dead[0]]}, and not {served[dead[0]]}\n{cluster.text('history', *dead[0])}")

    def _judge_event(self, due: float) -> None:
        sleep_until(due)
        real = self.fault.moves()
        paths = {r: found for r in cluster.rounds() - set(self.said) if (found := cluster.reported(r))}
        if not self._expect(bool(paths) == bool(real), f"event: {len(paths)} rounds, and {len(real)} paths moved") or not real:
            return
        found = {k for keys in paths.values() for k in keys}
        tally = f"{len(found & real)} of {len(real)} paths and {len(found - real)} others, in {len(paths)} rounds"
        note(tally)
        self._expect(len(found & real) >= 0.95 * max(len(real), len(found)), f"paths: {tally}")
        largest = max(paths, key=lambda r: len(paths[r]))
        for r in paths:
            event = cluster.event(r)
            note(f"{event['headline']}\n{event.get('cause')}")
            self.said[r] = paths[r] & real
            if self._is_placed(event):
                self.placed.add(r)
            if r == largest or not event.get("background"):
                self._expect(r in self.placed, f"place: {event['headline']}")
            if r == largest:
                self._expect("closed_at" not in event, "closes: the event closed before the repair")
                covered = bool(event.get("maintenance"))
                self._expect(covered == self.fault.is_planned(), f"window: covered by work on {self.fault.window}: {covered}")
                self._expect(self._has_harm(event["effect"]), f"harm: {event['headline']}")

    def _judge_closing(self, due: float) -> None:
        closed = until(lambda: all("closed_at" in cluster.event(r) for r in self.said), due - time.monotonic())
        self._expect(closed, f"closes: the event is open {EVENT_DUE} s after the repair")

    def _judge_history(self) -> None:
        for r, paths in self.said.items():
            event, kept = cluster.event(r), len(paths & cluster.reported(r))
            note(f"at the end: {event['headline']}")
            self._expect(r not in self.placed or self._is_placed(event), f"history: it now reads {event['headline']}")
            self._expect(kept >= 0.95 * len(paths), f"history: the round keeps {kept} of its {len(paths)} paths")

    def _has_harm(self, effect: Json) -> bool:
        if effect["harm"] != "HARM_UNREACHABLE":
            return not self.fault.cuts_off
        return self.fault.cuts_off and bool(effect["unreachable"] + effect["unknown"] == effect["paths"])

    def _is_placed(self, event: Json) -> bool:
        cause = event.get("cause", {})
        if cause.get("kind") == "CAUSE_KIND_ORIGIN" and cause.get("asns") == [self.fault.origin]:
            return True
        ends = cause.get("ends", []) if cause else event.get("suspects", [])[:1]
        blamed = {network.owner(end["address"]) for end in ends if "address" in end}
        if cause.get("sure") and cause["kind"] == "CAUSE_KIND_ROUTER" and not all(map(self.fault.may_be_at_router, blamed)):
            return False
        ports = set(re.findall(r"(\w+)[ :]to-(\w+)", event["headline"]))
        return bool(blamed & self.fault.at) and blamed <= self.fault.at | self.fault.near and ports <= self.fault.ports()

    def _expect(self, right: bool, otherwise: str) -> bool:
        if not right:
            note(f"WRONG {otherwise}")
            self.wrong.append(otherwise)
        return right
