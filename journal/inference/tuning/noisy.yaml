name: noisy
seed: 55
duration: 200s
network:
  vantage_points: 100
  ipv6: 0.2
  noise: {silent_routers: 0.15, rate_limited_routers: 0.6, icmp_rate: 8, loss: 0.04, per_flow_balancers: 0.6, per_packet_balancers: 0.03}
start: {stale: 0.05}
events: []
