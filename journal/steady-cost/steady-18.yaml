# steady.yaml with its events moved together, to last 18 minutes.
name: steady-18
seed: 45
duration: 1080s

events:
  - {id: core, at: 20s, kind: link_down, size: 3000000, converge: 1s, undo_after: 180s}
  - {id: depeer, at: 300s, kind: depeer, size: 500000, converge: 20s, undo_after: 200s}
  - {id: router, at: 600s, kind: router_down, size: 2000000, converge: 3s, undo_after: 200s}
  - {id: late-small, at: 840s, kind: link_down, size: 1000, undo_after: 200s}
  - {id: late-core, at: 930s, kind: link_down, size: 3000000, converge: 1s, undo_after: 120s}

faults:
  - {at: 934s, kind: kill, target: leader, for: 30s}

queries: {rate: 2000}
