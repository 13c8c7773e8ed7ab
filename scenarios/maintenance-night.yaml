# Planned work that goes wrong. Traffic is steered off a link, a router on the detour then fails,
# and the server in charge of the remapping dies in the middle of it.
seed: 7
duration: 240s
budget: 60

network: {routers: 20000, vantage_points: 20, destinations: 20000, ipv6: 0.2}

events:
  - {id: drain, at: 15s, kind: reweight, size: 8000, converge: 2s, undo_after: 190s}
  - {id: crash, at: 60s, kind: router_down, size: 4000, near: drain, converge: 3s, undo_after: 100s}

faults:
  - {at: 64s, kind: kill, target: leader, for: 20s}
