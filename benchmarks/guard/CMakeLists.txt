tocsin_add_executable(guard-load SOURCES load_main.cpp
  DEPENDS tocsin_guard nlohmann_json::nlohmann_json)
