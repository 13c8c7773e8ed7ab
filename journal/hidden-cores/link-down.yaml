duration: 100s
budget: 30
network: {routers: 20000, vantage_points: 12, destinations: 10000, ipv6: 0.2, feeds: home, noise: {hidden_tunnels: 1}}
events: [{id: a, at: 5s, kind: link_down, size: 8000, converge: 3s, undo_after: 65s}]
