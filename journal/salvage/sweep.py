#!/usr/bin/env python3
"""Harms each file of a directory in turn, and counts what `salvage` then gives: sweep.py BINARY DIR."""
import random
import subprocess
import sys
from collections import Counter
from pathlib import Path


def salvage() -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([sys.argv[1], "salvage", "--data", sys.argv[2], "-"], capture_output=True)


def outcome(whole: bytes) -> str:
    done = salvage()
    if done.returncode and b"no shard could be read" not in done.stderr:
        return "nothing"
    if done.stdout == whole or b"WARN" not in done.stderr and b"makes them all again" in done.stderr:
        return "all"
    return "part" if b"WARN" in done.stderr else "silent"


def main() -> None:
    rng, whole = random.Random(1), salvage().stdout
    counts: Counter[str] = Counter()
    for file in sorted(filter(Path.is_file, Path(sys.argv[2]).iterdir())):
        data = file.read_bytes()
        for at in [0, *(rng.randrange(len(data)) for _ in range(3))] if data else []:
            for harmed in data[:at], data[:at].ljust(len(data), b"\0"), data[:at] + bytes([data[at] ^ 16]) + data[at + 1:]:
                file.write_bytes(harmed)
                counts[outcome(whole)] += 1
        file.unlink()
        counts[outcome(whole)] += 1
        if data:
            file.mkdir()  # so that every read fails
            counts[outcome(whole)] += 1
            file.rmdir()
        file.write_bytes(data)
    print(sorted(counts.items()))


main()
