# Prometheus alert rules for a scrape interval of at most 15 s. docs/runbook.md has an entry for each alert.
groups:
  - name: pomona
    rules:
      - alert: PomonaNoActiveRelay
        expr: max by (group) (pomona_serving) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No relay of group {{ $labels.group }} forwards media"}
      - alert: PomonaMetricsAbsent
        expr: absent(pomona_serving)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No relay is being scraped"}
      - alert: PomonaGroupAbsent
        expr: count by (group) (pomona_serving offset 1h) unless count by (group) (pomona_serving)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No relay of group {{ $labels.group }} is being scraped"}
      - alert: PomonaTableLost
        expr: max by (group) (pomona_table_lost) == 1 unless max by (group) (pomona_serving) == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Too few voters answer to elect an active for group {{ $labels.group }}"}
      - alert: PomonaNoStandby
        expr: pomona_standbys == 0 and on (group, instance) pomona_serving == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has no standby"}
      - alert: PomonaNoEngine
        expr: pomona_serving == 1 unless on (group, instance) pomona_engine_up == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No engine processes media for group {{ $labels.group }}"}
      - alert: PomonaCallsUnpinned
        expr: pomona_unpinned_calls > 0 and on (group, instance) pomona_serving == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} calls of group {{ $labels.group }} have no engine"}
      - alert: PomonaCallsFailed
        expr: increase(pomona_failed_calls_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "No engine of group {{ $labels.group }} could serve some calls"}
      - alert: PomonaCallsRefused
        expr: sum by (group, outcome) (rate(pomona_requests_total{outcome=~"no_.*|engine_refused|overloaded|claim_unavailable"}[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} refuses requests with {{ $labels.outcome }}"}
      - alert: PomonaPeerDown
        expr: pomona_peer_up == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Relay {{ $labels.peer }} is unreachable from {{ $labels.instance }}"}
      - alert: PomonaRedundancyLow
        expr: pomona_survives_failure == 0 and on (group, instance) pomona_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} would stop on the loss of: {{ $labels.failure }}"}
      - alert: PomonaVoterDown
        expr: pomona_voter_state{state!="voting"} == 1 and on (group, instance) pomona_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Voter {{ $labels.voter }} of group {{ $labels.group }} is {{ $labels.state }}"}
      - alert: PomonaControlLinkDown
        expr: >-
          pomona_voter_reachable{network="control"} == 0
          and on (group, instance, voter) pomona_voter_state{state="voting"} == 1
          and on (group, instance) pomona_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Voter {{ $labels.voter }} of group {{ $labels.group }} answers only on the media network"}
      - alert: PomonaStandbyUnhealthy
        expr: pomona_unhealthy_standbys > 0 and on (group, instance) pomona_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A standby of group {{ $labels.group }} could not take over"}
      - alert: PomonaVoterNotListed
        expr: >-
          pomona_voter_listed == 0 and on (group, instance, voter) pomona_voter_state{state="voting"} == 1
          and on (group, instance) pomona_serving == 1 and on (group, instance) pomona_feature_level > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Voter {{ $labels.voter }} of group {{ $labels.group }} does not keep up with the log"}
      - alert: PomonaRelayUnhealthy
        expr: pomona_health{health!="healthy"} == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Relay {{ $labels.instance }} reports {{ $labels.health }}"}
      - alert: PomonaDeliveryDegraded
        expr: >-
          (pomona_delivery_score < 0.98 or pomona_reachable_engines < on (group) group_left max by (group) (pomona_reachable_engines))
          and on (group, instance) pomona_health{health="healthy"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Relay {{ $labels.instance }} has a reduced delivery score or engine count: {{ $value }}"}
      - alert: PomonaHandover
        expr: increase(pomona_handovers_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Relay {{ $labels.instance }} gave up the active role; its handover log line says why"}
      - alert: PomonaDiskFailed
        expr: pomona_disk_failed == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Relay {{ $labels.instance }} cannot store its vote or its journal"}
      - alert: PomonaCertificateExpiring
        expr: pomona_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The API's certificate of relay {{ $labels.instance }} expires within 30 days"}
      - alert: PomonaFrequentFailovers
        expr: sum by (group) (increase(pomona_takeovers_total[15m]) + increase(pomona_evictions_total[15m])) > 5
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} changed its view more than 5 times in 15 minutes"}
      - alert: PomonaFleetIncomplete
        expr: >-
          (pomona_silent_groups > 0 or pomona_fleet_synchronized == 0) and on (group, instance) pomona_serving == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} waits for another group"}
      - alert: PomonaEngineLossy
        expr: pomona_engine_probe_loss_ratio and pomona_engine_lossy == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Engine {{ $labels.engine }} loses {{ $value | humanizePercentage }} of the probes"}
      - alert: PomonaEngineDown
        expr: pomona_engine_up + pomona_engine_draining == 0 and on (group, instance) pomona_serving == 1
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "Engine {{ $labels.engine }} processes no media for group {{ $labels.group }}"}
      - alert: PomonaCapacityLow
        expr: >-
          sum(pomona_engine_load and on (group, instance) pomona_serving == 1)
          > 0.85 * sum(max by (engine) (pomona_engine_capacity * pomona_engine_up * (1 - pomona_engine_draining)))
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The live engines are more than 85% full"}
      - alert: PomonaEndpointsLow
        expr: pomona_free_endpoints < 0.25 * pomona_calls and on (group, instance) pomona_serving == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} is running out of virtual endpoints"}
      - alert: PomonaPacketLoadHigh
        expr: pomona_packet_load_ratio > 0.75
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Packets take {{ $value | humanizePercentage }} of a forwarding CPU of {{ $labels.instance }}"}
      - alert: PomonaPacketOverload
        expr: increase(pomona_packet_capacity_refusals_total[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Relay {{ $labels.instance }} refuses calls, because it cannot forward more packets"}
      - alert: PomonaPacketLoss
        expr: >-
          sum without (reason) (rate(pomona_dropped_packets_total{
          reason=~"(receive|transmit|hold)_overflow|hold_timeout|no_lease|unresolved_neighbor|queued_during_stall"}[1m]))
          > 0.001 * rate(pomona_received_frames_total[1m])
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Relay {{ $labels.instance }} loses more than 0.1% of its packets"}
      - alert: PomonaWrongSource
        expr: sum by (group) (increase(pomona_wrong_source_legs_total[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Calls of group {{ $labels.group }} get audio only from a source that no SDP named"}
      - alert: PomonaSlowSetups
        expr: histogram_quantile(0.99, sum by (group, le) (rate(pomona_setup_duration_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "More than 1% of the setups of group {{ $labels.group }} take over 250 ms"}
