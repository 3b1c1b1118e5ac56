tocsin_add_library(sandbox DEPENDS tocsin_platform dw elf Zydis nlohmann_json::nlohmann_json)
