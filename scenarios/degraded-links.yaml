# Twenty links of 10,000 paths gain 20 ms or lose 10%, and no route changes.
# It has a tenth of the full size's vantage points, so each path gets as many probes as there.
seed: 1
duration: 430s

network: {vantage_points: 40}

events: []

degradations:
  - {at: 185s, size: 10000, delay: 20ms}
  - {at: 188s, size: 10000, loss: 0.1}
  - {at: 191s, size: 10000, delay: 20ms}
  - {at: 194s, size: 10000, loss: 0.1}
  - {at: 197s, size: 10000, delay: 20ms}
  - {at: 200s, size: 10000, loss: 0.1}
  - {at: 203s, size: 10000, delay: 20ms}
  - {at: 206s, size: 10000, loss: 0.1}
  - {at: 209s, size: 10000, delay: 20ms}
  - {at: 212s, size: 10000, loss: 0.1}
  - {at: 215s, size: 10000, delay: 20ms}
  - {at: 218s, size: 10000, loss: 0.1}
  - {at: 221s, size: 10000, delay: 20ms}
  - {at: 224s, size: 10000, loss: 0.1}
  - {at: 227s, size: 10000, delay: 20ms}
  - {at: 230s, size: 10000, loss: 0.1}
  - {at: 233s, size: 10000, delay: 20ms}
  - {at: 236s, size: 10000, loss: 0.1}
  - {at: 239s, size: 10000, delay: 20ms}
  - {at: 242s, size: 10000, loss: 0.1}
