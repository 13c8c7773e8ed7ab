name: internet-5
seed: 604
duration: 420s
network: {placement: internet}
start: {warmup: 30s}
events:
  - {id: link_down-large, at: 10s, kind: link_down, size: 600000, converge: 0s, undo_after: 124s}
  - {id: blackhole-large, at: 72s, kind: blackhole, size: 600000, converge: 0s, undo_after: 154s}
  - {id: new_peering-small, at: 134s, kind: new_peering, size: 1000, converge: 20s, undo_after: 124s}
  - {id: link_up-large, at: 196s, kind: link_up, size: 600000, converge: 3s, undo_after: 124s}
  - {id: link_down-again, at: 258s, kind: link_down, size: 600000, converge: 0s, undo_after: 124s}
