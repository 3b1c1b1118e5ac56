tocsin_add_library(cli
  DEPENDS tocsin_agent tocsin_config tocsin_pcap tocsin_report CLI11::CLI11
    $<$<PLATFORM_ID:Linux>:tocsin_adoption>)
tocsin_add_executable(tocsin SOURCES main.cpp DEPENDS tocsin_cli)
tocsin_add_executable(tocsin-metrics SOURCES metrics_main.cpp DEPENDS tocsin_cli tocsin_metrics)
tocsin_optimize_for_size(tocsin_cli)
