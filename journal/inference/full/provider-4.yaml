name: provider-4
seed: 503
duration: 420s
network: {placement: provider}
start: {warmup: 30s}
events:
  - {id: link_down-medium, at: 10s, kind: link_down, size: 80000, converge: 0s, undo_after: 124s}
  - {id: router_down-medium, at: 72s, kind: router_down, size: 80000, converge: 3s, undo_after: 154s}
  - {id: new_peering-large, at: 134s, kind: new_peering, size: 2000000, converge: 20s, undo_after: 124s}
  - {id: link_down-small, at: 196s, kind: link_down, size: 1000, converge: 0s, undo_after: 124s}
  - {id: reweight-medium, at: 258s, kind: reweight, size: 80000, converge: 0s, undo_after: 124s}
