tocsin_add_library(metrics
  DEPENDS tocsin_common nlohmann_json::nlohmann_json prometheus-cpp-pull prometheus-cpp-core)
