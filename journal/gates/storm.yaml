# `scenarios/storm.yaml`, scaled down so that many seeds can be run.
name: storm
seed: 44
duration: 330s


network: {vantage_points: 48, routers: 30000, destinations: 40000, placement: internet, ipv6: 0.2, noise: {icmp_rate: 33}}
budget: 100
events:
  - {id: a, at: 15s, kind: depeer, size: 20000, converge: 25s, undo_after: 220s}
  - {id: b, at: 17s, kind: link_down, size: 6000, converge: 1s, undo_after: 160s}
  - {id: c, at: 24s, kind: depeer, size: 800, converge: 20s, undo_after: 200s}
  - {id: d, at: 31s, kind: blackhole, size: 2000, undo_after: 170s}
  - {id: e, at: 40s, kind: prefix_shift, size: 800, converge: 10s, undo_after: 210s}
  - {id: f, at: 52s, kind: router_down, size: 500, undo_after: 180s}
  - {id: g, at: 60s, kind: new_peering, size: 4000, converge: 20s, undo_after: 190s}
  - {id: h, at: 70s, kind: reweight, size: 800, undo_after: 150s}
