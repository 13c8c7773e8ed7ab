# second-event.yaml, cut to two minutes.
seed: 3
duration: 120s
events:
  - {id: first, at: 5s, kind: link_down, size: 3000000, converge: 1s, undo_after: 90s}
  - {id: second, at: 35s, kind: link_down, size: 1000000, near: first, converge: 1s, undo_after: 35s}
