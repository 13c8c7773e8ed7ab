# A small, clean network for a first look: every hop answers and nothing is lost. One link fails for a minute.
duration: 90s
budget: 50

network: {routers: 2000, vantage_points: 6, destinations: 1000, noise: none}
start: {stale: 0}

events:
  - {id: link, at: 10s, kind: link_down, size: 300, undo_after: 60s}
