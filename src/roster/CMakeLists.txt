tocsin_add_library(roster DEPENDS tocsin_common csv nlohmann_json::nlohmann_json)
