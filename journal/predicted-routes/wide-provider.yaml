# Large events, one at a time, whose new routes differ by destination.
name: wide-provider
seed: 41
duration: 700s
network: {routers: 80000, vantage_points: 100, destinations: 100000, placement: provider}
events:
  - {id: a, at: 10s, kind: link_down, size: 300000, undo_after: 50s}
  - {id: b, at: 100s, kind: depeer, size: 100000, undo_after: 50s}
  - {id: c, at: 200s, kind: prefix_shift, size: 100000, undo_after: 50s}
  - {id: d, at: 300s, kind: router_down, size: 200000, undo_after: 50s}
  - {id: e, at: 400s, kind: new_peering, size: 50000, undo_after: 50s}
  - {id: f, at: 500s, kind: link_down, size: 150000, undo_after: 50s}
