# Most routers send two replies a second, and every import is right. Nothing happens, so any event is a false one.
duration: 120s
budget: 150
network:
  routers: 4000
  vantage_points: 12
  destinations: 3000
  noise: {silent_routers: 0.18, silent_destinations: 0.5, rate_limited_routers: 0.7, icmp_rate: 2, loss: 0.05, per_flow_balancers: 0.6, per_packet_balancers: 0.06, hidden_tunnels: 0.3}
start: {stale: 0}
events: []
