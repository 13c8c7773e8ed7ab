# At full size, a cut, then a reweight and a router crash on its detour, with a small failure elsewhere.
# Paths move twice or three times, and the four changes must stay four events.
seed: 41
duration: 330s

events:
  - {id: cut, at: 15s, kind: link_down, size: 2000000, converge: 2s, undo_after: 270s}
  - {id: reweight, at: 45s, kind: reweight, size: 2500000, near: cut, converge: 4s, undo_after: 160s}
  - {id: bystander, at: 60s, kind: router_down, size: 1500, undo_after: 180s}
  - {id: crash, at: 130s, kind: router_down, size: 800000, near: cut, converge: 5s, undo_after: 140s}

queries: {rate: 2000}
