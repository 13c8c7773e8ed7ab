# At full size, nothing happens, under heavy loss, rationing and balancing. Any alert is a false one.
seed: 5
duration: 600s

network:
  ipv6: 0.2
  noise: {silent_routers: 0.15, rate_limited_routers: 0.6, icmp_rate: 30, loss: 0.04, per_flow_balancers: 0.6, per_packet_balancers: 0.03}

start: {stale: 0.05}

events: []
