"""One Changewatch server and a prober at each vantage point, set up and asked through the command line."""
import json
import os
import subprocess
from pathlib import Path
from typing import Any

import network
from network import ADDRESS, ANNOUNCES, ASN, SERVER, Key, Routes
from sandbox import need, note, run, sh, spawn, until

Json = dict[str, Any]
Round = tuple[str, str]  # an event's id, and a round's number

BUDGET = 100
LEAST_UNREACHABLE = 10
CONFIG = f"""
server:
  data: data
  listen: {SERVER}:7400
  cluster_key: secrets/cluster.key
  bmp_listen: {SERVER}:{network.BMP_PORT}
  bmp_sources: [10.99.0.0/24]
  syslog_listen: {SERVER}:{network.SYSLOG_PORT}
  syslog_sources: [10.99.0.0/24]
  bgpls_listen: {SERVER}:{network.BGPLS_PORT}
  bgpls_sources: [10.99.0.0/24]
"""
ALERTS = f"""
alerts:
  hold: 20s
  rules: [{{name: cut-off, min_unreachable: {LEAST_UNREACHABLE}}}]
"""
_servers: list[subprocess.Popen[bytes]] = []


def _run_server() -> None:
    _servers.append(spawn("server", "changewatch", "server", "--config", "server.yaml"))
    need(until(lambda: run("changewatch", "status").returncode == 0), "the server did not start")


def kill_server() -> None:
    with _servers.pop() as server:
        server.kill()


def crash_server() -> None:
    kill_server()
    _run_server()


def start_server(alerts: str = "", others: int = 0) -> None:
    """The others listen on the next ports, and have no feeds."""
    sh("changewatch", "init", "secrets")
    peers = [f"{SERVER}:{7400 + n}" for n in range(1 + others)]
    Path("server.yaml").write_text(f"{CONFIG}  peers: {json.dumps(peers)}\n{alerts}")
    os.environ.update(CHANGEWATCH_SERVERS=",".join(peers), CHANGEWATCH_TOKEN_FILE="secrets/admin.token")
    for n, peer in enumerate(peers[1:], 1):
        own = {"data": f"data{n}", "listen": peer, "peers": peers, "cluster_key": "secrets/cluster.key"}
        Path(f"server{n}.yaml").write_text(f"server: {json.dumps(own)}\n{alerts}")
        _servers.append(spawn(f"server{n}", "changewatch", "server", "--config", f"server{n}.yaml"))
    _run_server()
    ports = [f"{address},{a},to-{b}" for (a, b), address in ADDRESS.items() if a in network.OURS]
    sh("changewatch", "inventory", "load", "-", stdin="\n".join(["address,router,interface", *ports]))
    origins = ["198.18.0.0/18 64500", "198.18.64.0/20 64510", "198.18.80.0/20 64520", "198.18.96.0/20 64530",
               *(f"198.19.{n}.0/24 {ASN[r]}" for r in ANNOUNCES for n in ANNOUNCES[r])]
    sh("changewatch", "origins", "-", stdin="\n".join(origins))


def add_destinations(destinations: list[str]) -> None:
    sh("changewatch", "destinations", "add", "-", stdin="\n".join(destinations))


def start_probers(protocol: str) -> None:
    """Returns when they have discovered every route."""
    add_destinations([f"198.19.{n}.0/24" for n in network.NETS])
    sh("changewatch", "tokens", "create", "probers", "--role", "join", "-o", "join.token")
    for vp in network.VPS:
        spawn(vp, "ip", "netns", "exec", vp, "changewatch", "prober", "--name", vp, "--data", vp, "--raw",
              "--join-token-file", "join.token", "--protocol", protocol)
    need(until(lambda: current_routes() == network.usual(), every=2), "the discovered routes are not traceroute's")
    sh("changewatch", "vantage-points", "set", "--budget", str(BUDGET))  # discovery had the default, to save time
    note("every route is current, and agrees with traceroute")


def add_window(port: str) -> None:
    sh("changewatch", "maintenance", "add", "elsewhere", "--for", "1h", "--hop", port)


def text(*args: str) -> str:
    """All that a command prints, even if it fails."""
    done = run("changewatch", *args)
    return f"$ changewatch {' '.join(args)}\n{done.stdout}{done.stderr}"


def ask(*args: str) -> Json:
    return dict(json.loads(sh("changewatch", *args, "--json")))


def paths(*flags: str) -> dict[Key, Json]:
    rows = map(json.loads, sh("changewatch", "paths", *flags, "--json").splitlines())
    return {(row["vantage_point"], row["destination"]): row for row in rows}


def current_routes() -> Routes:
    return {k: network.trimmed(p["route"].get("hops", [])) for k, p in paths("--routes").items() if p.get("current")}


def events(*flags: str) -> list[Json]:
    return list(ask("events", *flags).get("events", []))


def rounds() -> set[Round]:
    return {(e["id"], str(r["number"])) for e in events("--background") for r in e["rounds"]}


def event(r: Round) -> Json:
    return dict(ask("event", r[0], "--round", r[1])["event"])


def reported(r: Round) -> set[Key]:
    return set(paths("--event", r[0], "--round", r[1], "--state", "changed,inferred_changed"))
