# Full size, long enough for faults and upkeep from outside.
name: long
seed: 96
duration: 480s

events:
  - {id: core, at: 20s, kind: link_down, size: 3000000, converge: 1s, undo_after: 360s}

queries: {rate: 2000}
