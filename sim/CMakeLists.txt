add_subdirectory(hostile)

tocsin_add_library(sim DEPENDS tocsin_hostile tocsin_scenario Threads::Threads)
tocsin_add_executable(tocsin-simulate SOURCES simulate_main.cpp DEPENDS tocsin_sim)

# jemalloc saves a fifth of a large simulation's CPU time. Sanitizers have their own allocators.
if(NOT TOCSIN_SANITIZE)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(tocsin-simulate PRIVATE PkgConfig::jemalloc)
endif()
