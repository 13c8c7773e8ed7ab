"""Cuts drawn scenarios into lone changes of policy, at 300 probes a second. Usage: lone.py OUT SCENARIO..."""
import pathlib, re, sys

out: pathlib.Path = pathlib.Path(sys.argv[1])
for file in map(pathlib.Path, sys.argv[2:]):
    head, events = file.read_text().split("events:\n")
    budget: int = int(re.findall(r"budget: (\d+)", head)[0])
    head = re.sub(r"(budget|icmp_rate): (\d+)", lambda m: f"{m[1]}: {int(m[2]) * 300 // budget}", head)
    for name, kind, size, converge, rest in re.findall(r"id: (\w+),.*kind: (depeer|new_peering|prefix_shift), size: (\d+), converge: (\d+)s(.*)}", events):
        rest = re.sub(r", (near|undo_after|repeat|every): \w+", "", rest)
        text: str = re.sub(r"duration: \d+s", f"duration: {int(converge) + 45}s", head).replace("warmup: 20s", "warmup: 10s")
        (out / f"{file.stem}{name}.yaml").write_text(f"{text}events:\n  - {{id: {name}, at: 5s, kind: {kind}, size: {size}, converge: {converge}s{rest}}}\n")
