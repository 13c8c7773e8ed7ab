# Eight kinds of event in three sizes, one every 75 s, seen from vantage points all over the network. It is long: use `eval`.
seed: 12
duration: 2000s

network: {placement: internet}
start: {warmup: 60s}

events:
  - {id: link_down-small, at: 20s, kind: link_down, size: 1000, undo_after: 180s}
  - {id: new_peering-small, at: 95s, kind: new_peering, size: 1000, converge: 20s, undo_after: 150s}
  - {id: reweight-large, at: 170s, kind: reweight, size: 600000, undo_after: 150s}
  - {id: link_up-small, at: 245s, kind: link_up, size: 1000, converge: 3s, undo_after: 210s}
  - {id: link_down-medium, at: 320s, kind: link_down, size: 50000, undo_after: 150s}
  - {id: router_down-medium, at: 395s, kind: router_down, size: 50000, converge: 3s, undo_after: 150s}
  - {id: depeer-small, at: 470s, kind: depeer, size: 1000, converge: 20s, undo_after: 210s}
  - {id: blackhole-small, at: 545s, kind: blackhole, size: 1000, undo_after: 210s}
  - {id: new_peering-medium, at: 620s, kind: new_peering, size: 50000, converge: 20s, undo_after: 180s}
  - {id: depeer-large, at: 695s, kind: depeer, size: 600000, converge: 20s, undo_after: 210s}
  - {id: prefix_shift-large, at: 770s, kind: prefix_shift, size: 600000, converge: 15s, undo_after: 180s}
  - {id: router_down-small, at: 845s, kind: router_down, size: 1000, converge: 3s, undo_after: 150s}
  - {id: prefix_shift-medium, at: 920s, kind: prefix_shift, size: 50000, converge: 15s, undo_after: 150s}
  - {id: blackhole-large, at: 995s, kind: blackhole, size: 600000, undo_after: 150s}
  - {id: reweight-medium, at: 1070s, kind: reweight, size: 50000, undo_after: 210s}
  - {id: blackhole-medium, at: 1145s, kind: blackhole, size: 50000, undo_after: 210s}
  - {id: link_down-large, at: 1220s, kind: link_down, size: 600000, undo_after: 150s}
  - {id: router_down-large, at: 1295s, kind: router_down, size: 600000, converge: 3s, undo_after: 150s}
  - {id: depeer-medium, at: 1370s, kind: depeer, size: 50000, converge: 20s, undo_after: 180s}
  - {id: prefix_shift-small, at: 1445s, kind: prefix_shift, size: 1000, converge: 15s, undo_after: 180s}
  - {id: link_up-medium, at: 1520s, kind: link_up, size: 50000, converge: 3s, undo_after: 150s}
  - {id: new_peering-large, at: 1595s, kind: new_peering, size: 600000, converge: 20s, undo_after: 210s}
  - {id: reweight-small, at: 1670s, kind: reweight, size: 1000, undo_after: 180s}
  - {id: link_up-large, at: 1745s, kind: link_up, size: 600000, converge: 3s, undo_after: 150s}
