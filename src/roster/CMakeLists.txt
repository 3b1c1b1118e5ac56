tocsin_add_library(roster DEPENDS tocsin_platform csv nlohmann_json::nlohmann_json)
