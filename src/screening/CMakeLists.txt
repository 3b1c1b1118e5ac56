tocsin_add_library(screening_protocol SOURCES screening.proto)
# The agent's side.
tocsin_add_library(screening SOURCES screener_launcher.cpp
  DEPENDS tocsin_sandbox tocsin_screening_protocol)
# The screener's side.
file(GLOB system_sources CONFIGURE_DEPENDS ${TOCSIN_OS}/*.cpp)
list(FILTER system_sources EXCLUDE REGEX "/main\\.cpp$")
tocsin_add_library(screener
  SOURCES ${system_sources} replica_round.cpp screened_session.cpp screener.cpp screener_setup.cpp
  DEPENDS tocsin_binding tocsin_execution_filter_${TOCSIN_OS} tocsin_sandbox
    tocsin_screening_protocol)
tocsin_add_executable(tocsin-screener SOURCES ${TOCSIN_OS}/main.cpp DEPENDS tocsin_screener)
