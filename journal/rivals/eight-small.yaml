# The eight small events of mix-internet, 20 s apart, at full size.
name: eight-small
seed: 12
duration: 285s
network: {placement: internet}
start: {warmup: 60s}
events:
  - {id: link_down-small, at: 20s, kind: link_down, size: 1000, undo_after: 180s}
  - {id: new_peering-small, at: 40s, kind: new_peering, size: 1000, converge: 20s, undo_after: 150s}
  - {id: link_up-small, at: 60s, kind: link_up, size: 1000, converge: 3s, undo_after: 210s}
  - {id: depeer-small, at: 80s, kind: depeer, size: 1000, converge: 20s, undo_after: 210s}
  - {id: blackhole-small, at: 100s, kind: blackhole, size: 1000, undo_after: 210s}
  - {id: router_down-small, at: 120s, kind: router_down, size: 1000, converge: 3s, undo_after: 150s}
  - {id: prefix_shift-small, at: 140s, kind: prefix_shift, size: 1000, converge: 15s, undo_after: 180s}
  - {id: reweight-small, at: 160s, kind: reweight, size: 1000, undo_after: 180s}
