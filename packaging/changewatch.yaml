# Changewatch's settings. Check them with `changewatch config check /etc/changewatch/changewatch.yaml`.
# /usr/share/doc/changewatch/configuration.md has every key. Paths are relative to this file.

# As it stands, this is one server on loopback.
server:
  data: /var/lib/changewatch
  # listen: 192.0.2.1:7400
  # peers: [192.0.2.1:7400, 192.0.2.2:7400, 192.0.2.3:7400]
  # cluster_key: cluster.key

# prober:
#   name: ams
#   data: /var/lib/changewatch-prober
#   raw: true
#   servers: [192.0.2.1:7400, 192.0.2.2:7400, 192.0.2.3:7400]
#   join_token_file: join.token

# `systemctl reload changewatch-server` reads lists and alerts again.
# lists:
#   exclusions: exclusions.txt
#   destinations: destinations.csv

# alerts:
#   receivers:
#     - name: on-call
#       alertmanager: http://localhost:9093
