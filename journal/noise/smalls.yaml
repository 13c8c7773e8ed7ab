name: smalls
seed: 401
duration: 190s
network: {vantage_points: 100, placement: internet, noise: {icmp_rate: 50}}
start: {warmup: 20s}
events:
  - {id: reweight-0, at: 5s, kind: reweight, size: 600}
  - {id: link_down-1, at: 9s, kind: link_down, size: 600}
  - {id: prefix_shift-2, at: 13s, kind: prefix_shift, size: 600}
  - {id: depeer-3, at: 17s, kind: depeer, size: 600}
  - {id: blackhole-4, at: 21s, kind: blackhole, size: 600}
  - {id: link_up-5, at: 25s, kind: link_up, size: 600}
  - {id: router_down-6, at: 29s, kind: router_down, size: 600}
  - {id: new_peering-7, at: 33s, kind: new_peering, size: 600}
  - {id: reweight-8, at: 37s, kind: reweight, size: 1500}
  - {id: link_down-9, at: 41s, kind: link_down, size: 1500}
  - {id: prefix_shift-10, at: 45s, kind: prefix_shift, size: 1500}
  - {id: depeer-11, at: 49s, kind: depeer, size: 1500}
  - {id: blackhole-12, at: 53s, kind: blackhole, size: 1500}
  - {id: link_up-13, at: 57s, kind: link_up, size: 1500}
  - {id: router_down-14, at: 61s, kind: router_down, size: 1500}
  - {id: new_peering-15, at: 65s, kind: new_peering, size: 1500}
