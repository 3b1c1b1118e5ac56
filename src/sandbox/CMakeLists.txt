tocsin_add_library(sandbox DEPENDS tocsin_platform dw elf Zydis)
