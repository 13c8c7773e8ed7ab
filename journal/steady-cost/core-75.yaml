# core-link.yaml cut to 75 s, on the network of steady.yaml.
name: core-75
seed: 45
duration: 75s
events:
  - {id: core, at: 10s, kind: link_down, size: 3000000, converge: 1s, undo_after: 45s}
queries: {rate: 2000}
