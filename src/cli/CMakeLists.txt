tocsin_add_library(cli
  DEPENDS tocsin_adoption tocsin_agent tocsin_config tocsin_pcap tocsin_report CLI11::CLI11)
tocsin_add_executable(tocsin SOURCES main.cpp DEPENDS tocsin_cli)
tocsin_add_executable(tocsin-metrics SOURCES metrics_main.cpp DEPENDS tocsin_cli tocsin_metrics)
tocsin_add_executable(tocsin-console SOURCES console_main.cpp DEPENDS tocsin_cli tocsin_console)
tocsin_optimize_for_size(tocsin_cli)
