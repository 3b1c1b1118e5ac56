# Example alerting rules for the metrics of `tocsin metrics serve`.
groups:
  - name: tocsin
    rules:
      - alert: TocsinNewFilter
        expr: tocsin_filters > min_over_time(tocsin_filters[30m])
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has proved an exploit of {{ $labels.service }}."
          description: "Run `tocsin fleet status` and `tocsin filter list`."
      - alert: TocsinHostReached
        expr: (tocsin_service_reached == 1) * on(instance, job) group_left(site) tocsin_host_info
        labels: {severity: critical}
        annotations:
          summary: "An exploit has reached {{ $labels.service }} on {{ $labels.instance }} in {{ $labels.site }}."
          description: "Examine the host, and then run `tocsin alert acknowledge` there."
      - alert: TocsinAgentDown
        expr: tocsin_up == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The agent on {{ $labels.instance }} does not answer, so its gates are closed."
      - alert: TocsinHostSilent
        expr: up == 0 and on(instance, job) last_over_time(tocsin_up[7d]) >= 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The host {{ $labels.instance }} or its exporter does not answer."
      - alert: TocsinServiceNotServing
        expr: tocsin_service_serving == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.service }} on {{ $labels.instance }} is stopped or its gate is closed."
      - alert: TocsinServiceCannotVerify
        expr: tocsin_service_can_verify == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No alert can protect {{ $labels.service }} on {{ $labels.instance }}."
          description: "Run `tocsin service test {{ $labels.service }}`."
      - alert: TocsinWarning
        expr: tocsin_warnings > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs an operator. Run `tocsin status` there."
      - alert: TocsinFilterUnsaved
        expr: tocsin_unsaved_filters > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} enforces a filter that it cannot save. Check its disk."
      - alert: TocsinKeyCloned
        expr: max_over_time(tocsin_key_cloned[10m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "A peer reports that another agent uses the key of {{ $labels.instance }}."
      - alert: TocsinRosterOutdated
        expr: tocsin_roster_version < scalar(max(tocsin_roster_version))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an older roster than other hosts."
