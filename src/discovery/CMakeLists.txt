if(WIN32)
  return()
endif()

tocsin_add_library(service_names SOURCES linux/service_names.cpp DEPENDS tocsin_alert)
# A program of its own, so that the agent's does not load libsystemd.
tocsin_add_executable(tocsin-discover SOURCES linux/listening_services.cpp linux/main.cpp
  DEPENDS tocsin_loader_client tocsin_observer tocsin_service_names tocsin_systemd_client
    nlohmann_json::nlohmann_json)
