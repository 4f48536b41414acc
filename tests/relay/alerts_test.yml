# For promtool. Each input is healthy for 100 minutes and then faulty; the alert must fire only then.
rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x100 0x20}
      - {series: 'pomona_serving{group="0",instance="b"}', values: 0x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaNoActiveRelay"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaNoActiveRelay",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x100 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaMetricsAbsent"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaMetricsAbsent",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_serving{group="1",instance="b"}', values: 1x100 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaGroupAbsent"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaGroupAbsent",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x100 0x20}
      - {series: 'pomona_table_lost{group="0",instance="b"}', values: 1x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaTableLost"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaTableLost",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_standbys{group="0",instance="a"}', values: 1x100 0x20}
      - {series: 'pomona_standbys{group="0",instance="b"}', values: 0x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaNoStandby"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaNoStandby",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_engine_up{group="0",instance="a",engine="x"}', values: 1x100 0x20}
      - {series: 'pomona_engine_up{group="0",instance="a",engine="y"}', values: 0x120}
      - {series: 'pomona_engine_up{group="0",instance="b",engine="x"}', values: 1x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaNoEngine"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaNoEngine",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_voter_state{group="0",instance="a",voter="witness-0",state="voting"}', values: 1x120}
      - {series: 'pomona_voter_reachable{group="0",instance="a",voter="witness-0",network="control"}', values: 1x100 0x20}
      - {series: 'pomona_voter_reachable{group="0",instance="a",voter="witness-0",network="media"}', values: 0x120}
      - {series: 'pomona_unhealthy_standbys{group="0",instance="a"}', values: 0x100 1x20}
      - {series: 'pomona_unhealthy_standbys{group="0",instance="b"}', values: 1x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"PomonaControlLinkDown|PomonaStandbyUnhealthy"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaControlLinkDown",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
      - {expr: 'count(ALERTS{alertname="PomonaStandbyUnhealthy",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_unpinned_calls{group="0",instance="a"}', values: 0x100 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaCallsUnpinned"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaCallsUnpinned",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_requests_total{group="0",instance="a",outcome="no_capacity"}', values: 0x100 0+5x20}
      - {series: 'pomona_requests_total{group="0",instance="a",outcome="engine_refused"}', values: 0x100 0+5x20}
      - {series: 'pomona_requests_total{group="0",instance="a",outcome="claim_unavailable"}', values: 0x100 0+5x20}
      - {series: 'pomona_requests_total{group="0",instance="a",outcome="not_found"}', values: 0+5x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaCallsRefused"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaCallsRefused",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 3]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_serving{group="1",instance="b"}', values: 1x120}
      - {series: 'pomona_silent_groups{group="0",instance="a"}', values: 0x100 1x20}
      - {series: 'pomona_fleet_synchronized{group="1",instance="b"}', values: 1x100 0x20}
      - {series: 'pomona_fleet_synchronized{group="1",instance="c"}', values: 0x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaFleetIncomplete"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaFleetIncomplete",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 2]}
  - interval: 1m
    input_series:
      - {series: 'pomona_peer_up{group="0",instance="a",peer="1"}', values: 1x100 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaPeerDown"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaPeerDown",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_health{group="0",instance="a",health="healthy"}', values: 1x100 0x20}
      - {series: 'pomona_health{group="0",instance="a",health="stalled"}', values: 0x100 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaRelayUnhealthy"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaRelayUnhealthy",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_health{group="0",instance="a",health="healthy"}', values: 1x120}
      - {series: 'pomona_health{group="0",instance="b",health="healthy"}', values: 1x120}
      - {series: 'pomona_delivery_score{group="0",instance="a"}', values: 0.99x100 0.9x20}
      - {series: 'pomona_reachable_engines{group="0",instance="a"}', values: 3x120}
      - {series: 'pomona_reachable_engines{group="0",instance="b"}', values: 3x100 2x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaDeliveryDegraded"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaDeliveryDegraded",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 2]}
  - interval: 1m
    input_series:
      - {series: 'pomona_handovers_total{group="0",instance="a"}', values: 0x110 1x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaHandover"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaHandover",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_engine_probe_loss_ratio{group="0",instance="a",engine="e"}', values: 0.05x120}
      - {series: 'pomona_engine_lossy{group="0",instance="a",engine="e"}', values: 0x100 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaEngineLossy"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaEngineLossy",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_disk_failed{group="0",instance="a"}', values: 0x100 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaDiskFailed"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaDiskFailed",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_takeovers_total{group="0",instance="a"}', values: 0x95 2x4 2+1x20}
      - {series: 'pomona_evictions_total{group="0",instance="a"}', values: 0x95 2x25}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaFrequentFailovers"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaFrequentFailovers",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_engine_up{group="0",instance="a",engine="e"}', values: 0x120}
      - {series: 'pomona_engine_draining{group="0",instance="a",engine="e"}', values: 1x100 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaEngineDown"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaEngineDown",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_engine_load{group="0",instance="a",engine="e"}', values: 80x100 90x20}
      - {series: 'pomona_engine_load{group="0",instance="b",engine="e"}', values: 80x120}
      - {series: 'pomona_engine_capacity{group="0",instance="a",engine="e"}', values: 100x120}
      - {series: 'pomona_engine_up{group="0",instance="a",engine="e"}', values: 1x120}
      - {series: 'pomona_engine_draining{group="0",instance="a",engine="e"}', values: 0x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaCapacityLow"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaCapacityLow",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_free_endpoints{group="0",instance="a"}', values: 30x100 20x20}
      - {series: 'pomona_calls{group="0",instance="a"}', values: 100x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaEndpointsLow"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaEndpointsLow",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_received_frames_total{group="0",instance="a"}', values: 0+1000x120}
      - {series: 'pomona_dropped_packets_total{group="0",instance="a",reason="receive_overflow"}', values: 0x100 0+0.75x20}
      - {series: 'pomona_dropped_packets_total{group="0",instance="a",reason="queued_during_stall"}', values: 0x100 0+0.75x20}
      - {series: 'pomona_dropped_packets_total{group="0",instance="a",reason="wrong_source"}', values: 0+500x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaPacketLoss"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaPacketLoss",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_setup_duration_seconds_bucket{group="0",instance="a",le="0.25"}', values: 0+100x99 10000+90x20}
      - {series: 'pomona_setup_duration_seconds_bucket{group="0",instance="a",le="1"}', values: 0+100x120}
      - {series: 'pomona_setup_duration_seconds_bucket{group="0",instance="a",le="+Inf"}', values: 0+100x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaSlowSetups"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaSlowSetups",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_wrong_source_legs_total{group="0",instance="a"}', values: 3x114 4x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaWrongSource"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaWrongSource",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_failed_calls_total{group="0",instance="a"}', values: 3x100 3+1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaCallsFailed"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaCallsFailed",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_survives_failure{group="0",instance="a",failure="any_host"}', values: 1x100 0x20}
      - {series: 'pomona_survives_failure{group="0",instance="b",failure="any_host"}', values: 0x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaRedundancyLow"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaRedundancyLow",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_voter_state{group="0",instance="a",voter="witness-0",state="voting"}', values: 1x100 0x20}
      - {series: 'pomona_voter_state{group="0",instance="a",voter="witness-0",state="unreachable"}', values: 0x100 1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaVoterDown"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaVoterDown",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_serving{group="0",instance="a"}', values: 1x120}
      - {series: 'pomona_feature_level{group="0",instance="a"}', values: 0x50 1x70}
      - {series: 'pomona_voter_state{group="0",instance="a",voter="witness-0",state="voting"}', values: 1x120}
      - {series: 'pomona_voter_listed{group="0",instance="a",voter="witness-0"}', values: 0x50 1x49 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaVoterNotListed"})', eval_time: 40m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaVoterNotListed"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaVoterNotListed",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      - {series: 'pomona_packet_load_ratio{group="0",instance="a"}', values: 0.7x100 0.8x20}
      - {series: 'pomona_packet_capacity_refusals_total{group="0",instance="a"}', values: 0x100 1+1x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~"PomonaPacket.*"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaPacketLoadHigh",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
      - {expr: 'count(ALERTS{alertname="PomonaPacketOverload",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
  - interval: 1m
    input_series:
      # 30 days and 110 minutes.
      - {series: 'pomona_certificate_expiry_timestamp_seconds{group="0",instance="a"}', values: 2598600x120}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PomonaCertificateExpiring"})', eval_time: 100m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PomonaCertificateExpiring",alertstate="firing"})', eval_time: 120m, exp_samples: [value: 1]}
