name: cold-start-small
seed: 11
duration: 520s
network: {vantage_points: 20, routers: 10000, destinations: 8000, placement: internet}
start: {routes: none}
events:
  - {id: early, at: 150s, kind: link_down, size: 4000, converge: 1s, undo_after: 130s}
  - {id: later, at: 360s, kind: link_down, size: 2000, converge: 1s, undo_after: 130s}
