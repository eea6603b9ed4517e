# Prometheus alert rules. They expect the scrape job "curie" and a "site" label on each target.
groups:
  - name: curie
    rules:
      - alert: CurieNodeDown
        expr: up{job="curie"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} in {{ $labels.site }} does not answer scrapes."
      - alert: CurieSiteUnhealthy
        expr: max by (site) (curie_site_healthy) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is not healthy; run curie status."
      - alert: CurieSiteUnavailable
        expr: count by (site) (up{job="curie"}) unless count by (site) (curie_site_partitions_available)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} is down or has lost its majority: no node reaches a coordinator."
      - alert: CuriePartitionsUnavailable
        expr: min by (site) (curie_site_partitions - curie_site_partitions_available) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions of {{ $labels.site }} have no leader and refuse requests."
      - alert: CurieSiteStalled
        expr: max by (stalled_site, nodes_to_start) (curie_outage_partitions) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.stalled_site }} does not replicate, because {{ $value }} partitions have no majority; nodes to start: {{ or $labels.nodes_to_start \"none, see curie status\" }}."
      - alert: CurieSiteAvoided
        expr: max by (site, availability) (curie_site_availability{availability=~"drained|catching_up"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has been {{ $labels.availability }} for an hour, so its clients use other sites."
      - alert: CurieNodeEvacuated
        expr: max by (site) (curie_site_warning{code="slow_node"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} moves the replicas off a node that has stayed slow; curie status names it."
      - alert: CuriePlacementAtRisk
        expr: max by (site, code) (curie_site_warning{code=~"zone_loss|rebuild_space"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} has the warning {{ $labels.code }}; see curie status."
      - alert: CurieNodesDiverged
        expr: max by (site) (curie_shard_diverged_peers) > 0
        labels: {severity: critical}
        annotations:
          summary: "A node of {{ $labels.site }} ran on an old or cloned disk, and its peers hold different writes; salvage the site."
      - alert: CurieRequestsFailing
        expr: |
          sum by (site) (rate(curie_request_errors_total{code=~"no_quorum|outcome_unknown|overloaded|disk_full|internal"}[5m]))
            / sum by (site) (rate(curie_request_duration_seconds_count[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests in {{ $labels.site }} fail on the server's side."
      - alert: CurieRequestsSlow
        expr: |
          histogram_quantile(0.99, sum by (site, operation, le) (
            rate(curie_request_duration_seconds_bucket{operation=~"get|update|delete|query"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "p99 of {{ $labels.operation }} in {{ $labels.site }} is {{ $value | humanizeDuration }}."
      - alert: CurieLinkDown
        expr: max by (site, peer_site) (curie_replication_link_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} cannot exchange changes with {{ $labels.peer_site }}; both keep serving."
      - alert: CurieReplicationLagging
        expr: |
          min by (site, peer_site) (curie_replication_lag_seconds) > 60
            and max by (site, peer_site) (curie_replication_link_up) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is {{ $value | humanizeDuration }} behind {{ $labels.peer_site }} over a working link."
      - alert: CurieReplicationLagRising
        expr: min by (site) (curie_site_warning{code="replication_lag"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is over 5 s behind a connected site, and the lag is not falling; curie status names the slowest node."
      - alert: CurieFullSyncApproaching
        expr: max by (site) (curie_replication_change_index_ratio) >= 0.5
        labels: {severity: warning}
        annotations:
          summary: "A change index of {{ $labels.site }} is {{ $value | humanizePercentage }} full; reconnect or retire the lagging site, or it will need a full sync."
      - alert: CurieFullSyncNeeded
        expr: max by (site) (curie_replication_dropped_change_indexes) > 0
        labels: {severity: warning}
        annotations:
          summary: "A lagging site needs a full sync of {{ $value }} partitions from {{ $labels.site }}."
      - alert: CurieFullSyncRunning
        expr: max by (site, peer_site) (curie_replication_full_sync_partitions) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} receives a full sync of {{ $value }} partitions from {{ $labels.peer_site }}."
      - alert: CurieIncarnationNotRetired
        expr: max by (site) (curie_replication_former_incarnation_sites) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} prunes no tombstones until a rebuilt site's former incarnation is retired; see curie status."
      - alert: CurieDiskFilling
        expr: curie_disk_free_bytes / curie_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its data disk left."
      - alert: CurieScrubFoundMismatch
        expr: max by (site) (curie_scrub_replica_mismatches + curie_scrub_index_mismatches) > 0
        labels: {severity: critical}
        annotations:
          summary: "The scrub found a wrong replica or index in {{ $labels.site }}; see the nodes' error logs."
      - alert: CurieAuditEventsLost
        expr: curie_audit_unwritable > 0 or increase(curie_audit_lost_events_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, and so refuses requests for records."
      - alert: CurieCertificateExpiring
        expr: curie_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: CurieTokenExpiring
        expr: min(curie_token_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A token expires in {{ $value | humanizeDuration }}; see curie token list."
      - alert: CurieProviderKeysStale
        expr: time() - curie_oidc_keys_fetched_timestamp_seconds > 20 * 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot fetch the identity provider's keys, so it would still accept a withdrawn one."
      - alert: CurieBackupOverdue
        expr: time() - max(curie_site_last_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No site has completed a backup for over a day."
      - alert: CuriePurgeOverdue
        expr: curie_purge_pending_partitions > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had erased data in its files for six hours."
      - alert: CurieReleasesDiffer
        expr: count(count by (release) (curie_release)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The nodes run {{ $value }} releases; finish the upgrade."
