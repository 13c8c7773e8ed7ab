name: calm
seed: 56
duration: 200s
network: {vantage_points: 100, noise: {icmp_rate: 25}}
events: []
