# Recording and alerting rules for one cluster. docs/operations.md says what to do about each alert.
groups:
  - name: tierstore
    rules:
      - record: tierstore:serving
        expr: max(tierstore_node_serving) or vector(0)
      - record: tierstore:ready_voters
        expr: sum(tierstore_node_ready_voter) or vector(0)
      - record: tierstore:serving_nodes
        # A site whose nodes cannot be scraped has no series, and must count as 0.
        expr: >
          sum by (site) (tierstore_node_serving) or label_replace(vector(0), "site", "0", "", "")
          or label_replace(vector(0), "site", "1", "", "") or label_replace(vector(0), "site", "2", "", "")
      - record: tierstore:survives_site_plus_node
        expr: >
          (sum(tierstore_node_ready_voter) >= bool 9) * min(tierstore_node_redundancy_full)
          * (max(tierstore_node_down_peers) == bool 0) * min(tierstore_node_cluster_safe >= 0) or vector(0)
      - alert: TierstoreNotServing
        expr: tierstore:serving == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: No node accepts reads and writes.}
      - alert: TierstoreSiteDown
        expr: count(max by (site) (tierstore_node_serving) == 1) < 3
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Only {{ $value }} of 3 sites serve. Losing another stops the cluster."}
      - alert: TierstoreRedundancyReduced
        expr: tierstore:survives_site_plus_node == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: The cluster would not survive a site plus a node. Run tierstore status.}
      - alert: TierstoreNodeDown
        expr: up{job="tierstore"} == 0 or tierstore_node_serving == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not serve."}
      - alert: TierstoreRequestsFailing
        expr: >
          sum(rate(tierstore_client_failures_total{error=~"overloaded|unavailable|unknown_outcome|corrupt_data|other"}[5m]))
          > 0.001 * (sum(rate(tierstore_client_reads_total[5m])) + sum(rate(tierstore_client_commits_total[5m])))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: More than 0.1% of requests are rejected or fail.}
      - alert: TierstoreCommitsSlow
        # The threshold is a bucket's bound. Any other would be crossed by interpolation alone.
        expr: histogram_quantile(0.99, sum by (le) (rate(tierstore_client_commit_seconds_bucket[5m]))) > 0.1024
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 of commits is {{ $value | humanizeDuration }}."}
      - alert: TierstoreDamagedBlocks
        expr: tierstore_storage_damaged_blocks > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has damaged blocks that are not being repaired."}
      - alert: TierstoreDiskFailed
        expr: tierstore_storage_failed_disks > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A disk of {{ $labels.instance }} has failed or is full."}
      - alert: TierstoreLogFailing
        expr: increase(tierstore_metadata_restarts_total[30m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} restarted its metadata replica after an error of its log."}
      - alert: TierstoreDiskFilling
        expr: >-
          tierstore_node_disk_free_bytes < 2^30 or predict_linear(tierstore_node_disk_free_bytes[6h], 86400) < 0
          or predict_linear(tierstore_storage_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.node }} is nearly full, or will be within a day."}
      - alert: TierstoreCertificateExpiring
        expr: tierstore_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.node }} expires within 30 days. Run tierstore credential rotate."}
