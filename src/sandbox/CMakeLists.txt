tocsin_add_library(sandbox DEPENDS tocsin_common dw elf Zydis)
