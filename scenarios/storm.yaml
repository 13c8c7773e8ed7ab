# At full size, eight changes that have nothing to do with each other begin within a minute. The largest is 2,000 times the smallest.
seed: 44
duration: 330s

network: {placement: internet, ipv6: 0.2}

events:
  - {id: a, at: 15s, kind: depeer, size: 1000000, converge: 25s, undo_after: 220s}
  - {id: b, at: 17s, kind: link_down, size: 300000, converge: 1s, undo_after: 160s}
  - {id: c, at: 24s, kind: depeer, size: 40000, converge: 20s, undo_after: 200s}
  - {id: d, at: 31s, kind: blackhole, size: 100000, undo_after: 170s}
  - {id: e, at: 40s, kind: prefix_shift, size: 5000, converge: 10s, undo_after: 210s}
  - {id: f, at: 52s, kind: router_down, size: 500, undo_after: 180s}
  - {id: g, at: 60s, kind: new_peering, size: 200000, converge: 20s, undo_after: 190s}
  - {id: h, at: 70s, kind: reweight, size: 20000, undo_after: 150s}
