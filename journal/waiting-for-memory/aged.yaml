# One shard, with about twice the background changes of a full-size cluster. For `eval --shards 1`.
name: aged
seed: 6
duration: 279s
network: {vantage_points: 25, noise: {churn: 6}}
events: []
