# At full size, a failure on the detour of an earlier one, and a small failure elsewhere that must still be noticed.
seed: 3
duration: 300s

events:
  - {id: first, at: 20s, kind: link_down, size: 3000000, converge: 1s, undo_after: 220s}
  - {id: second, at: 45s, kind: link_down, size: 1000000, near: first, converge: 1s, undo_after: 150s}
  - {id: bystander, at: 50s, kind: link_down, size: 1000, undo_after: 180s}

queries: {rate: 2000}
