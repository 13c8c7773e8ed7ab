#!/usr/bin/env python3
"""Prints the week's worst links, and then follows events. It needs only Python's standard library.

The cursor is kept in a file, so a restart misses nothing. The token, if any, is taken from CHANGEWATCH_TOKEN.
"""
import argparse
import http.client
import itertools
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

SILENCE = 10  # seconds. A stream has a line each second.


def request(url: str, tls: ssl.SSLContext, body: dict[str, Any] | None = None) -> Any:
    headers = {"Content-Type": "application/json"}
    if token := os.environ.get("CHANGEWATCH_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    data = None if body is None else json.dumps(body).encode()
    return urllib.request.urlopen(urllib.request.Request(url, data, headers), timeout=SILENCE, context=tls)


def print_week(server: str, tls: ssl.SSLContext) -> None:
    with request(f"{server}/changewatch.v1.Changewatch/GetSummary", tls, {"by": "GROUPING_LINK", "top": 5}) as answer:
        for row in json.load(answer)["rows"]:
            print(f"This week, {row['name']}: {row['dark_minutes']:.1f} minutes dark", flush=True)


def follow(server: str, tls: ssl.SSLContext, cursor: Path) -> None:
    query = {"cursor": cursor.read_text() if cursor.exists() else "", "effects": "true", "no_background": "true"}
    with request(f"{server}/events?{urllib.parse.urlencode(query)}", tls) as lines:
        for update in map(json.loads, lines):
            if "error" in update:
                raise ConnectionError(update["error"])
            for event in update["events"]:
                if event["headline"]:  # an event whose effect is slow comes without, and then again
                    print(f"Event {event['id']}: {event['headline']}", flush=True)
            draft = cursor.with_name(cursor.name + ".new")
            draft.write_text(update["cursor"])
            draft.replace(cursor)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="+", help="such as https://192.0.2.1:7400")
    parser.add_argument("--ca", help="the cluster's ca.pem")
    parser.add_argument("--cursor", type=Path, default=Path("cursor"))
    args = parser.parse_args()
    tls, summed_up = ssl.create_default_context(cafile=args.ca), False
    for server in itertools.cycle(args.servers):
        try:
            if not summed_up:
                print_week(server, tls)
                summed_up = True
            follow(server, tls, args.cursor)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code in (400, 401, 403):
                sys.exit(error.read().decode())
            print(f"{server}: {error}", file=sys.stderr)
        time.sleep(1)


if __name__ == "__main__":
    main()
