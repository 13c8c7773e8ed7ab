name: internet-4
seed: 603
duration: 420s
network: {placement: internet}
start: {warmup: 30s}
events:
  - {id: link_down-small, at: 10s, kind: link_down, size: 1000, converge: 0s, undo_after: 124s}
  - {id: reweight-large, at: 72s, kind: reweight, size: 600000, converge: 0s, undo_after: 154s}
  - {id: prefix_shift-medium, at: 134s, kind: prefix_shift, size: 50000, converge: 15s, undo_after: 124s}
  - {id: new_peering-large, at: 196s, kind: new_peering, size: 600000, converge: 20s, undo_after: 124s}
  - {id: link_up-medium, at: 258s, kind: link_up, size: 50000, converge: 3s, undo_after: 124s}
