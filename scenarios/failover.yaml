# core-link for `bench`. The server with most to do is killed as the link fails, frozen later on, and cut off at the undo.
seed: 2
duration: 260s

events:
  - {id: core, at: 20s, kind: link_down, size: 3000000, converge: 1s, undo_after: 180s}

faults:
  - {at: 22s, kind: kill, target: leader, for: 30s}
  - {at: 110s, kind: pause, target: leader, for: 15s}
  - {at: 201s, kind: partition, target: leader, for: 25s}

queries: {rate: 2000}
