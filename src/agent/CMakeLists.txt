tocsin_add_library(control SOURCES control_client.cpp control_server.cpp
  DEPENDS tocsin_platform nlohmann_json::nlohmann_json)
tocsin_add_library(overlay_network SOURCES overlay_network.cpp
  DEPENDS tocsin_overlay tocsin_transport)
tocsin_add_library(agent
  SOURCES agent.cpp alert_archive.cpp alert_requests.cpp alert_reverifier.cpp control_requests.cpp
    bug_lineage.cpp filter_catalog_inheritance.cpp protected_service_replicas.cpp
    directive_effects.cpp directive_request.cpp event_log.cpp filter_catalog.cpp
    filter_catalog_disablement.cpp filter_catalog_execution.cpp filter_requests.cpp
    fleet_requests.cpp fleet_summary.cpp host_directives.cpp incident_history.cpp lease_status.cpp
    listener_health.cpp live_enforcement.cpp protected_service.cpp run_agent.cpp self_report.proto
    service_requests.cpp service_screening.cpp status_request.cpp tls_history.cpp
    background_writer.cpp output_queue.cpp saved_state.cpp service_renames.cpp
    filter_catalog_containment.cpp verdict_ledger.cpp verdict_requests.cpp
    protected_service_checks.cpp protected_service_detection.cpp
    linux/attached_service.cpp linux/service_attacher.cpp windows/service_attacher.cpp
  DEPENDS tocsin_config tocsin_control tocsin_detector tocsin_directive tocsin_filter tocsin_guard
    tocsin_overlay_network tocsin_screening tocsin_store tocsin_supervisor tocsin_worker
    "$<$<PLATFORM_ID:Linux>:tocsin_launcher;tocsin_loader_client;tocsin_observer>")
