# Scrapes the three managers of a cluster. `talvik check cluster.toml --nodes` lists their HTTP ports.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: talvik
    # Remove these three settings for a cluster without a [security] table.
    scheme: https
    tls_config: {ca_file: ca.crt, server_name: talvik-api}
    authorization:
      credentials_file: api_token
    static_configs:
      - targets: ["192.0.2.11:21001", "192.0.2.12:21001", "192.0.2.13:21001"]
