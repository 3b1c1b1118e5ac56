tocsin_add_library(trickle DEPENDS tocsin_common)
target_link_options(tocsin_trickle INTERFACE LINKER:--wrap=send,--wrap=close)
