name: provider-1
seed: 500
duration: 420s
network: {placement: provider}
start: {warmup: 30s}
events:
  - {id: blackhole-medium, at: 10s, kind: blackhole, size: 80000, converge: 0s, undo_after: 124s}
  - {id: new_peering-medium, at: 72s, kind: new_peering, size: 80000, converge: 20s, undo_after: 154s}
  - {id: depeer-small, at: 134s, kind: depeer, size: 1000, converge: 20s, undo_after: 124s}
  - {id: blackhole-small, at: 196s, kind: blackhole, size: 1000, converge: 0s, undo_after: 124s}
  - {id: prefix_shift-small, at: 258s, kind: prefix_shift, size: 1000, converge: 15s, undo_after: 124s}
