file(GLOB sources CONFIGURE_DEPENDS ../*.cpp ../*.proto */*.cpp)
list(FILTER sources EXCLUDE REGEX "_main\\.cpp$")
tocsin_add_library(sandbox SOURCES ${sources}
  DEPENDS tocsin_binding tocsin_call_policy tocsin_platform tocsin_tls fwpuclnt ntdll userenv winmm
    Zydis Zycore)
tocsin_add_executable(tocsin-probe SOURCES confinement/probe_main.cpp DEPENDS tocsin_platform)
