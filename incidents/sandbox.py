"""Runs commands in private network, mount and PID namespaces.

No packet leaves them, runs can go side by side, and a kill leaves nothing behind.
"""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Callable, TypeVar

T = TypeVar("T")

STARTED = time.monotonic()
PATIENCE = 240  # seconds, for anything that is not being judged


class SetupError(Exception):
    """The network is not as the incident needs it, so the run says nothing of Changewatch."""


def need(condition: object, otherwise: str) -> None:
    if not condition:
        raise SetupError(otherwise)


def note(text: str) -> None:
    print(f"[{time.monotonic() - STARTED:5.1f}s] {text}", flush=True)


def until(condition: Callable[[], T], seconds: float = PATIENCE, every: float = 1) -> T:
    """The condition's first true value, or its last."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(every)
    return value


def run(*args: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
    return subprocess.run(args, input=stdin, capture_output=True, text=True, timeout=PATIENCE)


def sh(*args: str, stdin: str = "") -> str:
    done = run(*args, stdin=stdin)
    need(done.returncode == 0, f"{' '.join(args)}: {done.stderr or done.stdout}")
    return done.stdout


def spawn(log: str, *args: str) -> subprocess.Popen[bytes]:
    with open(f"{log}.log", "ab") as out:
        return subprocess.Popen(args, stdin=subprocess.DEVNULL, stdout=out, stderr=out)


def enter(binary: str) -> None:
    """Starts this script again as the namespaces' first process, in an empty directory, with changewatch on the PATH."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
                              sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: os._exit(2))
    program = Path(binary).read_bytes()  # the mounts may hide it
    for directory in "/run", "/var/tmp":  # where ip and FRR keep their own files
        sh("mount", "-t", "tmpfs", "incident", directory)
    os.umask(0o022)  # FRR runs as a user of its own
    os.mkdir("/run/incident")
    os.chdir("/run/incident")
    Path("changewatch").touch(0o755)
    Path("changewatch").write_bytes(program)
    for name in [n for n in os.environ if n.startswith("CHANGEWATCH_") or n.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ["PATH"] = f"{os.getcwd()}:{os.environ['PATH']}"
