# Run with: promtool test rules rules_test.yaml
rule_files: [rules.yaml]
evaluation_interval: 30s
tests:
  - name: a healthy cluster raises nothing, although most commits fall in the bucket that ends at 102 ms
    interval: 1m
    input_series:
      # One series stands for the three voters of a site.
      - {series: 'tierstore_node_ready_voter{site="0"}', values: 3x60}
      - {series: 'tierstore_node_ready_voter{site="1"}', values: 3x60}
      - {series: 'tierstore_node_ready_voter{site="2"}', values: 3x60}
      - {series: 'tierstore_node_serving{site="0"}', values: 1x60}
      - {series: 'tierstore_node_serving{site="1"}', values: 1x60}
      - {series: 'tierstore_node_serving{site="2"}', values: 1x60}
      - {series: tierstore_node_redundancy_full, values: 1x60}
      - {series: tierstore_node_down_peers, values: 0x60}
      - {series: tierstore_node_cluster_safe, values: 1x60}
      - {series: 'up{job="tierstore"}', values: 1x60}
      - {series: tierstore_client_reads_total, values: 0+9000x60}
      - {series: tierstore_client_commits_total, values: 0+1000x60}
      - {series: 'tierstore_client_failures_total{error="overloaded"}', values: 0+5x60}
      - {series: 'tierstore_client_failures_total{error="not_found"}', values: 0+500x60}
      - {series: 'tierstore_client_commit_seconds_bucket{le="0.0512"}', values: 0+300x60}
      - {series: 'tierstore_client_commit_seconds_bucket{le="0.1024"}', values: 0+1000x60}
      - {series: 'tierstore_client_commit_seconds_bucket{le="+Inf"}', values: 0+1000x60}
      - {series: tierstore_storage_damaged_blocks, values: 0x60}
      - {series: tierstore_metadata_restarts_total, values: 1x60}
      - {series: tierstore_node_disk_free_bytes, values: 1e11-1e6x60}
      - {series: tierstore_node_certificate_expiry_timestamp_seconds, values: 1e7x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}

  - name: a site is lost
    interval: 1m
    input_series:
      - {series: 'tierstore_node_ready_voter{site="0"}', values: 3x20}
      - {series: 'tierstore_node_ready_voter{site="1"}', values: 3x20}
      - {series: 'tierstore_node_ready_voter{site="2"}', values: 3 stale}
      - {series: 'tierstore_node_serving{site="0"}', values: 1x20}
      - {series: 'tierstore_node_serving{site="1"}', values: 1x20}
      - {series: 'tierstore_node_serving{site="2"}', values: 1 stale}
      - {series: tierstore_node_redundancy_full, values: 1x20}
      - {series: tierstore_node_down_peers, values: 0x20}
      - {series: 'up{job="tierstore"}', values: 1 0x20}
    promql_expr_test:
      - expr: tierstore:serving_nodes == 0
        eval_time: 2m
        exp_samples: [{labels: 'tierstore:serving_nodes{site="2"}', value: 0}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="TierstoreSiteDown"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TierstoreSiteDown"}', value: 1}
          - {labels: '{alertname="TierstoreNodeDown"}', value: 1}
          - {labels: '{alertname="TierstoreRedundancyReduced"}', value: 1}

  - name: status reports a risk that no single node sees, and then no node assesses the cluster
    interval: 1m
    input_series:
      - {series: tierstore_node_ready_voter, values: 9x20}
      - {series: tierstore_node_redundancy_full, values: 1x20}
      - {series: tierstore_node_down_peers, values: 0x20}
      - {series: tierstore_node_cluster_safe, values: 0x5 stale}
    promql_expr_test:
      - {expr: 'max_over_time(tierstore:survives_site_plus_node[20m])', eval_time: 20m, exp_samples: [{labels: '{}', value: 0}]}

  - name: no node can be scraped
    promql_expr_test:
      - {expr: 'tierstore:ready_voters', eval_time: 1m, exp_samples: [{labels: 'tierstore:ready_voters', value: 0}]}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="TierstoreNotServing"}', value: 1}]

  - name: a serving cluster degrades
    interval: 1m
    input_series:
      - {series: tierstore_node_ready_voter, values: 9x60}
      - {series: 'tierstore_node_serving{site="0"}', values: 1x60}
      - {series: 'tierstore_node_serving{site="1"}', values: 1x60}
      - {series: 'tierstore_node_serving{site="2"}', values: 1x60}
      - {series: tierstore_node_redundancy_full, values: 0x60}
      - {series: tierstore_node_down_peers, values: 0x60}
      - {series: tierstore_client_reads_total, values: 0+9000x60}
      - {series: tierstore_client_commits_total, values: 0+1000x60}
      - {series: 'tierstore_client_failures_total{error="overloaded"}', values: 0+20x60}
      - {series: 'tierstore_client_commit_seconds_bucket{le="0.1024"}', values: 0+980x60}
      - {series: 'tierstore_client_commit_seconds_bucket{le="0.2048"}', values: 0+1000x60}
      - {series: 'tierstore_client_commit_seconds_bucket{le="+Inf"}', values: 0+1000x60}
      - {series: tierstore_storage_damaged_blocks, values: 2x60}
      - {series: tierstore_storage_failed_disks, values: 1x60}
      - {series: tierstore_metadata_restarts_total, values: 0x50 1x10}
      - {series: tierstore_node_disk_free_bytes, values: 1e11-1e8x60}
      - {series: tierstore_node_certificate_expiry_timestamp_seconds, values: 1e6x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples:
          - {labels: '{alertname="TierstoreRedundancyReduced"}', value: 1}
          - {labels: '{alertname="TierstoreRequestsFailing"}', value: 1}
          - {labels: '{alertname="TierstoreCommitsSlow"}', value: 1}
          - {labels: '{alertname="TierstoreDamagedBlocks"}', value: 1}
          - {labels: '{alertname="TierstoreDiskFailed"}', value: 1}
          - {labels: '{alertname="TierstoreLogFailing"}', value: 1}
          - {labels: '{alertname="TierstoreDiskFilling"}', value: 1}
          - {labels: '{alertname="TierstoreCertificateExpiring"}', value: 1}
