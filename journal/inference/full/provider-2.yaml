name: provider-2
seed: 501
duration: 420s
network: {placement: provider}
start: {warmup: 30s}
events:
  - {id: depeer-medium, at: 10s, kind: depeer, size: 80000, converge: 20s, undo_after: 124s}
  - {id: link_up-medium, at: 72s, kind: link_up, size: 80000, converge: 3s, undo_after: 154s}
  - {id: new_peering-small, at: 134s, kind: new_peering, size: 1000, converge: 20s, undo_after: 124s}
  - {id: router_down-small, at: 196s, kind: router_down, size: 1000, converge: 3s, undo_after: 124s}
  - {id: link_up-small, at: 258s, kind: link_up, size: 1000, converge: 3s, undo_after: 124s}
