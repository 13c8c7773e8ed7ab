name: cold-start-small
seed: 11
duration: 420s
network: {vantage_points: 20, routers: 10000, destinations: 5000, placement: provider}
start: {routes: none}
events:
  - {id: early, at: 100s, kind: link_down, size: 12000, converge: 1s, undo_after: 130s}
  - {id: later, at: 260s, kind: link_down, size: 6000, converge: 1s, undo_after: 130s}
