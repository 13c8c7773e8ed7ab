# Full size, bad conditions and no event. Try seeds 78 and 79 too.
name: bad-noise
seed: 77
duration: 200s

network:
  ipv6: 0.2
  noise: {silent_routers: 0.15, rate_limited_routers: 0.6, icmp_rate: 30, loss: 0.04, per_flow_balancers: 0.6, per_packet_balancers: 0.03}

start: {stale: 0.05}

events: []
