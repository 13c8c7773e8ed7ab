# The plain case, at full size: a backbone link under 3 million paths is down for three minutes.
seed: 2
duration: 260s

events:
  - {id: core, at: 20s, kind: link_down, size: 3000000, converge: 1s, undo_after: 180s}

queries: {rate: 2000}
