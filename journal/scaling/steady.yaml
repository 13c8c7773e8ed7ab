# Full size, until the first of the background's lasting events have settled.
name: steady
seed: 96
duration: 1920s

events:
  - {id: core, at: 20s, kind: link_down, size: 3000000, converge: 1s, undo_after: 400s}

queries: {rate: 2000}
