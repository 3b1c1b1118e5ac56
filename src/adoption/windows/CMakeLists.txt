file(GLOB sources CONFIGURE_DEPENDS ../*.cpp *.cpp)
tocsin_add_library(adoption SOURCES ${sources} DEPENDS tocsin_config tocsin_supervisor iphlpapi)
