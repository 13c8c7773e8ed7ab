# A link that flaps for longer than any run of the test, so that each mix of releases sees it fail and return.
duration: 2400s
budget: 100
network: {routers: 1000, vantage_points: 4, destinations: 150, noise: none}
start: {routes: none}
events:
  - {id: flap, at: 1s, kind: link_down, size: 200, spread: wide, undo_after: 12s, repeat: 95, every: 25s}
