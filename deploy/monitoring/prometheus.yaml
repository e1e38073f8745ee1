# Create the credential with: tierstore credential create prometheus --read-only
# Then copy credentials/prometheus.pem, ca.crt and prometheus-targets.yaml from the deployment
# directory next to this file, and again when they change. Prometheus needs no restart.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [rules.yaml]
scrape_configs:
  - job_name: tierstore
    scheme: https
    tls_config: {ca_file: ca.crt, cert_file: prometheus.pem, key_file: prometheus.pem}
    file_sd_configs: [{files: [prometheus-targets.yaml]}]
