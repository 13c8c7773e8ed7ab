name: internet-1
seed: 600
duration: 420s
network: {placement: internet}
start: {warmup: 30s}
events:
  - {id: depeer-large, at: 10s, kind: depeer, size: 600000, converge: 20s, undo_after: 124s}
  - {id: prefix_shift-small, at: 72s, kind: prefix_shift, size: 1000, converge: 15s, undo_after: 154s}
  - {id: depeer-small, at: 134s, kind: depeer, size: 1000, converge: 20s, undo_after: 124s}
  - {id: router_down-medium, at: 196s, kind: router_down, size: 50000, converge: 3s, undo_after: 124s}
  - {id: router_down-small, at: 258s, kind: router_down, size: 1000, converge: 3s, undo_after: 124s}
