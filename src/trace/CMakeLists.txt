find_library(VEX_LIBRARY vex-amd64-linux PATH_SUFFIXES valgrind REQUIRED)

tocsin_add_library(trace DEPENDS tocsin_filter tocsin_sandbox ${VEX_LIBRARY} Zydis)
target_link_options(tocsin_trace INTERFACE LINKER:--wrap=sanityCheckIRSB)
