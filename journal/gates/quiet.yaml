# `scenarios/quiet.yaml`, scaled down so that many seeds can be run.
seed: 5
duration: 120s

network:
  ipv6: 0.2
  vantage_points: 80
  routers: 60000
  destinations: 50000
  noise: {silent_routers: 0.15, rate_limited_routers: 0.6, icmp_rate: 30, loss: 0.04, per_flow_balancers: 0.6, per_packet_balancers: 0.03}

start: {stale: 0.05}

events: []
