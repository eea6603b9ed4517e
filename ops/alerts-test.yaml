# Run with: promtool test rules ops/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - name: only a site that cannot serve is critical
    interval: 1m
    input_series:
      - {series: 'up{job="curie", site="dead", instance="a"}', values: 0x5}
      - {series: 'up{job="curie", site="minority", instance="a"}', values: 1x5}
      - {series: 'up{job="curie", site="minority", instance="b"}', values: 0x5}
      - {series: 'curie_site_partitions{job="curie", site="minority", instance="a"}', values: 12x5}
      - {series: 'up{job="curie", site="majority", instance="a"}', values: 1x5}
      - {series: 'up{job="curie", site="majority", instance="b"}', values: 0x5}
      - {series: 'curie_site_partitions{job="curie", site="majority", instance="a"}', values: 12x5}
      - {series: 'curie_site_partitions_available{job="curie", site="majority", instance="a"}', values: 12x5}
    promql_expr_test:
      - expr: count by (site) (ALERTS{severity="critical", alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{site="dead"}', value: 1}
          - {labels: '{site="minority"}', value: 1}
  - name: one alert names a stalled site, whichever sites report it
    interval: 1m
    input_series:
      - {series: 'curie_outage_partitions{site="east", stalled_site="east", nodes_to_start="4,5"}', values: 32x2}
      - {series: 'curie_outage_partitions{site="west", stalled_site="east", nodes_to_start="4,5"}', values: 32x2}
    alert_rule_test:
      - alertname: CurieSiteStalled
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, stalled_site: east, nodes_to_start: "4,5"}
            exp_annotations:
              summary: "east does not replicate, because 32 partitions have no majority; nodes to start: 4,5."
  - name: only a node that no longer fetches the provider's keys has stale ones
    interval: 5m
    input_series:
      - {series: 'curie_oidc_keys_fetched_timestamp_seconds{instance="a"}', values: 0+300x8}
      - {series: 'curie_oidc_keys_fetched_timestamp_seconds{instance="b"}', values: 0x8}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CurieProviderKeysStale", alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{instance="b"}', value: 1}
