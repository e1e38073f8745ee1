# Create the credential with: tierstore credential create prometheus --read-only
# Then copy credentials/prometheus.pem and ca.crt next to this file.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [rules.yaml]
scrape_configs:
  - job_name: tierstore
    scheme: https
    tls_config: {ca_file: ca.crt, cert_file: prometheus.pem, key_file: prometheus.pem}
    static_configs:
      # The http_listen address of every node.
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]
      - targets: ["10.1.0.1:7401", "10.1.0.2:7401", "10.1.0.3:7401"]
      - targets: ["10.2.0.1:7401", "10.2.0.2:7401", "10.2.0.3:7401"]
