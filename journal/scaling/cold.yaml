# Full size with no routes, so that all vantage points discover at once.
name: cold
seed: 96
duration: 240s

start: {routes: none}

events:
  - {id: core, at: 120s, kind: link_down, size: 3000000, converge: 1s, undo_after: 80s}

queries: {rate: 2000}
