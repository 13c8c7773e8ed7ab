# Eight kinds of event in three sizes, one every 75 s, seen from one provider and its customers. It is long: use `eval`.
seed: 11
duration: 2000s

network: {placement: provider}
start: {warmup: 60s}

events:
  - {id: router_down-medium, at: 20s, kind: router_down, size: 80000, converge: 3s, undo_after: 210s}
  - {id: blackhole-medium, at: 95s, kind: blackhole, size: 80000, undo_after: 150s}
  - {id: blackhole-small, at: 170s, kind: blackhole, size: 1000, undo_after: 210s}
  - {id: depeer-large, at: 245s, kind: depeer, size: 2000000, converge: 20s, undo_after: 150s}
  - {id: new_peering-medium, at: 320s, kind: new_peering, size: 80000, converge: 20s, undo_after: 150s}
  - {id: reweight-small, at: 395s, kind: reweight, size: 1000, undo_after: 150s}
  - {id: link_down-large, at: 470s, kind: link_down, size: 2000000, undo_after: 150s}
  - {id: prefix_shift-small, at: 545s, kind: prefix_shift, size: 1000, converge: 15s, undo_after: 150s}
  - {id: depeer-medium, at: 620s, kind: depeer, size: 80000, converge: 20s, undo_after: 210s}
  - {id: reweight-medium, at: 695s, kind: reweight, size: 80000, undo_after: 150s}
  - {id: link_down-medium, at: 770s, kind: link_down, size: 80000, undo_after: 180s}
  - {id: link_down-small, at: 845s, kind: link_down, size: 1000, undo_after: 180s}
  - {id: router_down-large, at: 920s, kind: router_down, size: 2000000, converge: 3s, undo_after: 180s}
  - {id: prefix_shift-large, at: 995s, kind: prefix_shift, size: 2000000, converge: 15s, undo_after: 210s}
  - {id: prefix_shift-medium, at: 1070s, kind: prefix_shift, size: 80000, converge: 15s, undo_after: 150s}
  - {id: link_up-large, at: 1145s, kind: link_up, size: 2000000, converge: 3s, undo_after: 210s}
  - {id: depeer-small, at: 1220s, kind: depeer, size: 1000, converge: 20s, undo_after: 150s}
  - {id: reweight-large, at: 1295s, kind: reweight, size: 2000000, undo_after: 210s}
  - {id: blackhole-large, at: 1370s, kind: blackhole, size: 2000000, undo_after: 180s}
  - {id: link_up-medium, at: 1445s, kind: link_up, size: 80000, converge: 3s, undo_after: 180s}
  - {id: new_peering-large, at: 1520s, kind: new_peering, size: 2000000, converge: 20s, undo_after: 150s}
  - {id: new_peering-small, at: 1595s, kind: new_peering, size: 1000, converge: 20s, undo_after: 210s}
  - {id: link_up-small, at: 1670s, kind: link_up, size: 1000, converge: 3s, undo_after: 150s}
  - {id: router_down-small, at: 1745s, kind: router_down, size: 1000, converge: 3s, undo_after: 180s}
