name: provider-5
seed: 504
duration: 420s
network: {placement: provider}
start: {warmup: 30s}
events:
  - {id: prefix_shift-large, at: 10s, kind: prefix_shift, size: 2000000, converge: 15s, undo_after: 124s}
  - {id: depeer-large, at: 72s, kind: depeer, size: 2000000, converge: 20s, undo_after: 154s}
  - {id: router_down-large, at: 134s, kind: router_down, size: 2000000, converge: 3s, undo_after: 124s}
  - {id: prefix_shift-medium, at: 196s, kind: prefix_shift, size: 80000, converge: 15s, undo_after: 124s}
  - {id: link_down-again, at: 258s, kind: link_down, size: 2000000, converge: 0s, undo_after: 124s}
