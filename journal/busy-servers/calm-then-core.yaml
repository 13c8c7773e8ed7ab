# Full size: half a minute with no event to profile, and then a core link that fails and comes back.
name: calm-then-core
seed: 45
duration: 105s
events:
  - {id: core, at: 45s, kind: link_down, size: 3000000, converge: 1s, undo_after: 40s}
queries: {rate: 2000}
