#!/usr/bin/env python3
"""Staged incidents, judged at each step against the mock network. Usage: tales.py BINARY CASE"""
from __future__ import annotations
import sys
sys.dont_write_bytecode = True
from typing import Callable
from field import *
os.environ.setdefault("GOMAXPROCS", "1")
THREE = ["ams", "fra", "lon"]
Change = Callable[[str, Way], Way]
Faults = list[tuple[str, str]]


class Tale:
    def __init__(self, lab: Lab, n: int = 120, budget: int = 150) -> None:
        self.lab, self.absent = lab, set()
        self.addresses, self.base = lab.set_up(n, budget, THREE)
        time.sleep(22)

    def net(self, name: str, change: Change = lambda vp, w: w) -> None:
        self.lab.say("NET", name)
        self.lab.truth = lambda vp, d: change(vp, usual(vp, d))

    def faults(self, current: bool = True) -> Faults:
        lab = self.lab
        now, rows = lab.ways(THREE, self.addresses), lab.reported("open")
        here = [k for k in now if k[0] not in self.absent]
        moved = {k for k in here if not same(now[k], self.base[k])}
        out = [("a moved path is in no open event", "%s %s" % k) for k in moved if k not in rows]
        out += [("an open event reports a path on its usual route", "%s %s" % k) for k in here if k in rows and k not in moved]
        return out + lab.wrongly_current() + (lab.not_current(here) if current else [])

    def judge(self, limit: int = 60, current: bool = True) -> Faults:
        self.lab.until(lambda: not self.faults(current), limit, 3)
        out = self.faults(current)
        self.lab.say("BAD" if out else "ok", digest(out), "||", self.lab.summary())
        return out

    def fates(self) -> None:
        self.lab.say(dict(Counter((short(c.get("fate")), c.get("eventId")) for c in self.lab.changes())))


def detour(vp: str, w: Way) -> Way:
    return swap(w, 20, (22, 23))


def at(vps: str, change: Change) -> Change:
    return lambda vp, w: change(vp, w) if vp in vps else w


def ends(end: str, hop: int = 30) -> Change:
    return lambda vp, w: cut(w, hop, end)


def with_undo(t: Tale, change: Change) -> None:
    t.net("detour", detour); t.judge(); time.sleep(20)
    t.net("repair and another change", change); time.sleep(20); t.judge(100); t.fates()
    t.net("usual"); time.sleep(10); t.judge(); t.fates()


def beyond(end: str) -> Change:
    return lambda vp, w: w._replace(hops=w.hops[:5], end=end) if crosses(w, 30) else w


def later(t: Tale, change: Change, wait: int) -> None:
    t.net("ams", at("ams", change)); time.sleep(wait); t.judge(0)
    t.net("all", change); t.judge(90)
    t.net("fra lon", at("fra lon", change)); time.sleep(15); t.judge(45)
    t.net("usual"); time.sleep(10); t.judge(45); t.fates()


def away(t: Tale, change: Change, wait: int) -> None:
    t.lab.kill("lon"); t.absent = {"lon"}; time.sleep(12)
    t.net("fail", change); t.judge(); time.sleep(wait)
    t.lab.prober("lon"); t.absent = set(); t.judge(90)
    t.net("usual"); time.sleep(10); t.judge(45); t.fates()


def minority(t: Tale) -> None:
    t.net("fail", detour); t.judge(); time.sleep(10)
    t.lab.do("pause", "ams", "fra"); t.absent = {"ams", "fra"}; time.sleep(15)
    t.net("lon returns", at("ams fra", detour)); time.sleep(50); t.judge(0)
    t.lab.do("resume", "ams", "fra"); t.absent = set(); time.sleep(10); t.judge(100); t.fates()


def handover(t: Tale, change: Change) -> None:
    t.net("ams", at("ams", change)); t.judge(); time.sleep(20)
    t.net("fra", at("fra", change)); time.sleep(10); t.judge(100); t.fates()
    t.net("usual"); time.sleep(10); t.judge(45)


def excluded(t: Tale) -> None:
    t.net("fail", detour); t.judge()
    t.lab.do("exclusions", "add", "203.0.113.0/26", "203.0.113.64/27"); time.sleep(15)
    t.net("usual"); t.lab.until(lambda: t.lab.events("undone"), 60); t.lab.say(t.lab.summary())
    t.lab.do("exclusions", "remove", "203.0.113.0/26", "203.0.113.64/27"); t.judge(); t.fates()


def stranded(t: Tale, change: Change, wait: int = 385) -> None:
    t.net("detour", detour); t.judge(); time.sleep(5)
    t.lab.kill("lon"); t.absent = {"lon"}
    t.net("usual"); t.lab.need(lambda: t.lab.events("undone"), 60, "the undo"); time.sleep(wait)
    t.net("change at lon", at("lon", change))
    t.lab.prober("lon"); t.absent = set(); time.sleep(15); t.judge(75); t.fates()


def paused(t: Tale, change: Change) -> None:
    t.net("fail", change); t.lab.until(lambda: t.lab.changes(), 20, 0.05)
    t.lab.do("pause", *THREE); t.lab.say("paused", len(t.lab.changes())); time.sleep(70)
    t.lab.do("resume", *THREE); t.judge(70); t.fates()
    t.net("usual"); time.sleep(10); t.judge(45)


def stalled(t: Tale, change: Change) -> None:
    t.net("ams", at("ams", change)); t.lab.until(lambda: any(short(c.get("fate")) == "in_event" for c in t.lab.changes()), 30, 0.03)
    t.lab.kill("ams"); t.absent = {"ams"}; time.sleep(70); t.lab.say(t.lab.summary()); t.fates()
    t.net("all", change); t.judge(90, False); t.fates()
    t.lab.prober("ams"); t.absent = set(); t.judge(60, False)


def mixed(t: Tale, end: str, groups: tuple[int, ...]) -> None:
    lab = t.lab
    hit = [d for d in t.addresses if any(crosses(usual("ams", d), g) for g in groups)]
    lab.add(["address,customer"] + [d + (",cut" if d in hit else ",safe") for d in t.addresses])
    t.net("mixed", lambda vp, w: cut(w, 20, end) if any(crosses(w, g) for g in groups) else detour(vp, w))
    for _ in range(8):
        time.sleep(15)
        for e in lab.events("open"):
            d, wrong = lab.api("DescribeEvent", id=e["id"]), Counter()
            for k, p in lab.paths(event_id=e["id"]).items():
                if short(p["state"]) in REPORTED:
                    n = p.get("newRoute")
                    wrong["cut" if k[1] in hit else "safe", "none" if not n else ("pred" if n.get("predicted") else "meas") + "-" + short(n.get("stop"))] += 1
            lab.say(e["id"], "true cut", 3 * len(hit), [(i.get("name"), i["paths"], i.get("unreachable"), i.get("unknown")) for i in [d["all"]] + d.get("labels", [])], dict(wrong))
    t.judge(0, False)


CASES: dict[str, Callable[[Tale], None]] = {
    "undo_refuse": lambda t: with_undo(t, beyond("unreachable")),
    "undo_hole": lambda t: with_undo(t, beyond("silent")),
    "undo_longer": lambda t: with_undo(t, lambda vp, w: swap(w, 30, (30, 35))),
    "undo_swap": lambda t: with_undo(t, lambda vp, w: swap(w, 30, (35,))),
    "later_hole": lambda t: later(t, ends("silent"), 50),
    "later_refuse": lambda t: later(t, ends("unreachable"), 50),
    "later_refuse33": lambda t: later(t, ends("unreachable"), 30),
    "later_detour": lambda t: later(t, detour, 60),
    "away_detour": lambda t: away(t, detour, 200),
    "away_hole": lambda t: away(t, ends("silent"), 60),
    "minority": minority,
    "handover_refuse": lambda t: handover(t, ends("unreachable")),
    "handover_detour": lambda t: handover(t, detour),
    "excluded": excluded,
    "stalled_refuse": lambda t: stalled(t, ends("unreachable")),
    "stalled_detour": lambda t: stalled(t, detour),
    "big_hole": lambda t: mixed(t, "silent", (40, 41)),
    "big_refuse": lambda t: mixed(t, "unreachable", (40,)),
    "stranded_refuse": lambda t: stranded(t, beyond("unreachable")),
    "stranded_longer": lambda t: stranded(t, lambda vp, w: swap(w, 30, (30, 35))),
    "paused_hole": lambda t: paused(t, ends("silent")),
    "paused_one": lambda t: paused(t, at("ams", ends("unreachable"))),
}

if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Lab(sys.argv[1], shards=8) as lab:
        CASES[sys.argv[2]](Tale(lab, 1200, 60) if sys.argv[2].startswith("big") else Tale(lab))
    print("END")
