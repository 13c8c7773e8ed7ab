name: internet-3
seed: 602
duration: 420s
network: {placement: internet}
start: {warmup: 30s}
events:
  - {id: prefix_shift-large, at: 10s, kind: prefix_shift, size: 600000, converge: 15s, undo_after: 124s}
  - {id: blackhole-medium, at: 72s, kind: blackhole, size: 50000, converge: 0s, undo_after: 154s}
  - {id: link_up-small, at: 134s, kind: link_up, size: 1000, converge: 3s, undo_after: 124s}
  - {id: reweight-small, at: 196s, kind: reweight, size: 1000, converge: 0s, undo_after: 124s}
  - {id: new_peering-medium, at: 258s, kind: new_peering, size: 50000, converge: 20s, undo_after: 124s}
