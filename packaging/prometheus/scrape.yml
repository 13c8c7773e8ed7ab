# For prometheus.yml. Make the token with `changewatch tokens create prometheus`; ca.pem is from `changewatch init`.
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: changewatch
    scrape_interval: 15s
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/changewatch-ca.pem
    authorization:
      credentials_file: /etc/prometheus/changewatch.token
    static_configs:
      - targets: ["192.0.2.1:7400", "192.0.2.2:7400", "192.0.2.3:7400"]
