# The network of scenarios/quiet.yaml, but small. Nothing happens, so any event is a false one.
duration: 120s
budget: 100
network:
  routers: 3000
  vantage_points: 12
  destinations: 3000
  noise: {silent_routers: 0.15, rate_limited_routers: 0.6, icmp_rate: 30, loss: 0.04, per_flow_balancers: 0.6, per_packet_balancers: 0.03}
start: {stale: 0.05}
events: []
