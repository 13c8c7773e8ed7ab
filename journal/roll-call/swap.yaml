name: swap
seed: 11
duration: 150s
network: {placement: provider}
start: {warmup: 60s}
events:
  - {id: swap, at: 20s, kind: link_down, size: 2000000, undo_after: 150s}
