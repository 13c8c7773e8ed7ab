# A link near one vantage point goes down every 45 s, under heavy loss and tight ICMP limits.
seed: 9
duration: 200s
budget: 60

network:
  routers: 10000
  vantage_points: 20
  destinations: 10000
  noise: {loss: 0.05, rate_limited_routers: 0.5, icmp_rate: 20}

events:
  - {id: flap, at: 10s, kind: link_down, size: 2000, spread: narrow, converge: 1s, undo_after: 25s, repeat: 4, every: 45s}
