# Add these to your own. The alerts expect the job's name, and one cluster in it.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: regrow
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: metrics-token }
    static_configs:
      - targets: ["c1.lan:9470", "c2.lan:9470", "c3.lan:9470"]
      - targets: ["d1.lan:9480"]
      - targets: ["g1.lan:9490"]
      - targets: ["w1.lan:9471", "w2.lan:9471"]
