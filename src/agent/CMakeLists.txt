tocsin_add_library(control SOURCES control_client.cpp control_server.cpp
  DEPENDS tocsin_platform nlohmann_json::nlohmann_json)
tocsin_add_library(overlay_network SOURCES overlay_network.cpp
  DEPENDS tocsin_overlay tocsin_transport)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.proto)
list(FILTER sources EXCLUDE REGEX "/(control_client|control_server|overlay_network)\\.cpp$")
tocsin_add_library(agent SOURCES ${sources}
  DEPENDS tocsin_config tocsin_control tocsin_detector tocsin_directive tocsin_enrolment tocsin_filter tocsin_guard
    tocsin_overlay_network tocsin_screening tocsin_store tocsin_supervisor tocsin_worker
    "$<$<PLATFORM_ID:Linux>:tocsin_launcher;tocsin_loader_client;tocsin_network_hooks;tocsin_observer>")
