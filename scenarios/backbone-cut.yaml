# Full size: 400 vantage points and 100 million paths. A backbone link is cut and takes two and a half minutes to
# restore. Meanwhile a small, unrelated failure must not be lost in the crowd.
seed: 10
duration: 220s

events:
  - {id: cut, at: 15s, kind: link_down, size: 2000000, converge: 2s, undo_after: 150s}
  - {id: small, at: 25s, kind: router_down, size: 2000, converge: 2s, undo_after: 150s}
