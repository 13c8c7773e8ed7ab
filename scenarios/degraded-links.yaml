# Ten links of 10,000 paths gain 20 ms or lose 10%, and no route changes. Each path gets as many probes as at full size.
seed: 1
duration: 430s
budget: 36

network: {routers: 24000, vantage_points: 30, destinations: 30000, noise: {icmp_rate: 12}}

events: []

degradations:
  - {at: 185s, size: 10000, delay: 20ms}
  - {at: 191s, size: 10000, loss: 0.1}
  - {at: 197s, size: 10000, delay: 20ms}
  - {at: 203s, size: 10000, loss: 0.1}
  - {at: 209s, size: 10000, delay: 20ms}
  - {at: 215s, size: 10000, loss: 0.1}
  - {at: 221s, size: 10000, delay: 20ms}
  - {at: 227s, size: 10000, loss: 0.1}
  - {at: 233s, size: 10000, delay: 20ms}
  - {at: 239s, size: 10000, loss: 0.1}
