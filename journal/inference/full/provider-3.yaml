name: provider-3
seed: 502
duration: 420s
network: {placement: provider}
start: {warmup: 30s}
events:
  - {id: blackhole-large, at: 10s, kind: blackhole, size: 2000000, converge: 0s, undo_after: 124s}
  - {id: link_up-large, at: 72s, kind: link_up, size: 2000000, converge: 3s, undo_after: 154s}
  - {id: reweight-small, at: 134s, kind: reweight, size: 1000, converge: 0s, undo_after: 124s}
  - {id: link_down-large, at: 196s, kind: link_down, size: 2000000, converge: 0s, undo_after: 124s}
  - {id: reweight-large, at: 258s, kind: reweight, size: 2000000, converge: 0s, undo_after: 124s}
