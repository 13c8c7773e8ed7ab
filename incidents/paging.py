"""Cuts off a customer's 60 paths while the servers fail over or are upgraded, and counts a real Alertmanager's pages.

sudo python3 -B incidents/paging.py BINARY failovers
sudo python3 -B incidents/paging.py BINARY upgrade OLD_BINARY SECONDS

The upgrade begins that many seconds after the outage. Exits 0 if the outage paged once and was resolved once, after its repair.
"""
import json
import os
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import cluster
import network
import sandbox
from sandbox import need, note, run, sh, spawn, until

PEERS = [f"{network.SERVER}:{port}" for port in (7401, 7402, 7403)]
FAILOVER_EVERY, LASTS = 8, 120
ALERTS = {"hold": "20s", "receivers": [{"name": "pager", "alertmanager": "http://127.0.0.1:9093"}],
          "rules": [{"name": "acme", "min_unreachable": 10, "labels": {"customer": "acme"}}]}

told: list[tuple[str, str, str]] = []  # what Alertmanager has passed on: a status, and the alert's fingerprint and start
running: dict[str, subprocess.Popen[bytes]] = {}


class Pager(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        for alert in json.loads(self.rfile.read(int(self.headers["Content-Length"])))["alerts"]:
            if (news := (alert["status"], alert["fingerprint"], alert["startsAt"])) not in told:
                told.append(news)
                note(f"{alert['status']}: {alert['annotations']['summary']}")
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def start_alertmanager() -> None:
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 9900), Pager).serve_forever, daemon=True).start()
    Path("am.yml").write_text(json.dumps({
        "route": {"receiver": "r", "group_by": ["event"], "group_wait": "1s", "group_interval": "2s"},
        "receivers": [{"name": "r", "webhook_configs": [{"url": "http://127.0.0.1:9900/"}]}]}))
    spawn("am", "prometheus-alertmanager", "--config.file=am.yml", "--storage.path=am", "--cluster.listen-address=",
          "--web.listen-address=127.0.0.1:9093")


def stop(name: str, kill: bool = False) -> None:
    with running.pop(name) as process:
        process.kill() if kill else process.terminate()


def start_server(program: str, n: int) -> None:
    running[f"s{n}"] = spawn(f"s{n}", program, "server", "--config", f"s{n}.yaml")


def start_prober(program: str, vp: str) -> None:
    running[vp] = spawn(vp, "ip", "netns", "exec", vp, program, "prober", "--name", vp, "--data", vp, "--raw",
                        "--join-token-file", "join.token")


def start(program: str) -> None:
    network.cable()
    start_alertmanager()
    sh(program, "init", "secrets")
    os.environ.update(CHANGEWATCH_SERVERS=",".join(PEERS), CHANGEWATCH_TOKEN_FILE="secrets/admin.token")
    for n, peer in enumerate(PEERS):
        server = {"data": f"s{n}", "listen": peer, "peers": PEERS, "cluster_key": "secrets/cluster.key"}
        Path(f"s{n}.yaml").write_text(json.dumps({"server": server, "alerts": ALERTS}))
        start_server(program, n)
    network.start()
    need(until(lambda: run(program, "tokens", "create", "probers", "--role", "join", "-o", "join.token").returncode == 0), "the servers did not start")
    sh(program, "destinations", "add", "-", stdin="\n".join(
        ["address,customer", *(f"198.19.{n}.0/24,{'acme' if n >= 200 else 'other'}" for n in network.NETS)]))
    for vp in network.VPS:
        start_prober(program, vp)
    need(until(lambda: cluster.current_routes() == network.usual(), every=3), "the discovered routes are not traceroute's")
    sh(program, "vantage-points", "set", "--budget", str(cluster.BUDGET))
    time.sleep(10)


def cut_off() -> None:
    network.on("br1", "nft", "-f", "-", stdin='table ip fault {\n chain c {\n type filter hook forward priority 0\n oifname "to-cust" drop\n }\n}\n')
    note("the customer is cut off")


def leads(n: int) -> bool:
    token = Path("secrets/admin.token").read_text().strip()
    request = urllib.request.Request(f"https://{PEERS[n]}/metrics", headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, context=ssl.create_default_context(cafile="secrets/ca.pem"), timeout=2) as answer:
            return b'changewatch_group_leading{group="catalog"} 1' in answer.read()
    except OSError:
        return False


def fail_over() -> None:
    """Kills the catalog's leader, which sends the alerts, and with it the leader of some shards."""
    began = time.monotonic()
    leaders = until(lambda: [n for n in range(len(PEERS)) if leads(n)], 30)
    need(leaders, "no server leads the catalog")
    stop(f"s{leaders[0]}", kill=True)
    start_server("changewatch", leaders[0])
    note(f"server {leaders[0]} is restarted")
    time.sleep(max(0, began + FAILOVER_EVERY - time.monotonic()))


def failovers() -> None:
    start("changewatch")
    fail_over()
    cut_off()
    for _ in range(LASTS // FAILOVER_EVERY):
        fail_over()


def upgrade(old: str, after: float) -> None:
    start(old)
    cut_off()
    time.sleep(after)
    for n in range(len(PEERS)):
        stop(f"s{n}")
        start_server("changewatch", n)
        time.sleep(3)
        need(until(lambda: cluster.text("servers").count(" up ") == len(PEERS)), "a server did not come back")
    for vp in network.VPS:
        stop(vp)
        start_prober("changewatch", vp)
    note("all is upgraded")
    time.sleep(LASTS / 2)


def main() -> int:
    old = [os.path.abspath(path) for path in sys.argv[3:4]]
    sandbox.enter(sys.argv[1])
    try:
        upgrade(old[0], float(sys.argv[4])) if sys.argv[2] == "upgrade" else failovers()
    except sandbox.SetupError as error:
        note(f"set-up failed: {error}\n{Path('s0.log').read_text()[-2000:]}")
        return 2
    during = [status for status, _, _ in told]
    note(cluster.text("events", "--background") + cluster.text("paths", "--unreachable", "--count"))
    network.on("br1", "nft", "delete", "table", "ip", "fault")
    note("the customer is back")
    until(lambda: told and told[-1][0] == "resolved", 180 * len(during))
    time.sleep(20)
    right = during == ["firing"] and [status for status, _, _ in told] == ["firing", "resolved"]
    note(f"{'right' if right else 'WRONG'}: {during} during the outage, and {[status for status, _, _ in told[len(during):]]} after")
    return int(not right)


if __name__ == "__main__":
    sys.exit(main())
