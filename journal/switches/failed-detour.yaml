# A detour fails twice: once it is mended before the first link is, and once after. Another link flaps meanwhile.
duration: 420s
budget: 50
network: {routers: 6000, vantage_points: 20, destinations: 4000}
start: {warmup: 10s}
events:
  - {id: first, at: 10s, kind: link_down, size: 4000, converge: 1s, undo_after: 150s}
  - {id: detour, at: 55s, kind: link_down, size: 2000, near: first, converge: 1s, undo_after: 55s}
  - {id: second, at: 205s, kind: link_down, size: 3000, converge: 2s, undo_after: 105s}
  - {id: outlasts, at: 250s, kind: link_down, size: 2000, near: second, converge: 1s, undo_after: 115s}
  - {id: flap, at: 30s, kind: link_down, size: 1500, converge: 1s, undo_after: 45s, repeat: 4, every: 85s}
