tocsin_add_library(metrics
  DEPENDS tocsin_http nlohmann_json::nlohmann_json prometheus-cpp-core)
