# Small enough for a laptop: 60,000 paths, a link that fails and returns, and a server lost in the middle of it.
name: demo
seed: 1
duration: 60s
budget: 100

network:
  routers: 4000
  vantage_points: 12
  destinations: 5000

events:
  - {id: link, at: 4s, kind: link_down, size: 6000, spread: wide, undo_after: 36s}

faults:
  - {at: 20s, kind: kill, target: leader, for: 10s}
