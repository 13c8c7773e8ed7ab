# Small enough for a laptop: 60,000 paths, a link that fails and returns, and a server lost in the middle of it.
# That server leads about a third of the shards, and is not the one whose page the demo prints.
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
  - {at: 20s, kind: kill, target: "server:2", for: 10s}
