# Each COMMIT.cbor.zst holds the logs of that release's run of this scenario, and digests of the rows that it made of them:
#   changewatch bench testdata/recorded.yaml --shards 3 --keep DIR
#   go test -run ApplyToTheSameRows -record DIR/data/server1
duration: 130s
budget: 40
network:
  routers: 1000
  vantage_points: 5
  destinations: 150
  noise: {churn: 20}
start: {stale: 0.05}
events:
  - {id: flap, at: 5s, kind: link_down, size: 200, spread: wide, converge: 1s, undo_after: 25s, repeat: 2, every: 50s}
  - {id: hole, at: 15s, kind: blackhole, size: 60, undo_after: 50s}
  - {id: lasting, at: 60s, kind: link_down, size: 100, converge: 1s}
faults:
  - {at: 58s, kind: kill, target: leader, for: 5s}
