add_subdirectory(hostile)

tocsin_add_library(sim DEPENDS tocsin_hostile tocsin_scenario Threads::Threads)
tocsin_add_executable(tocsin-simulate SOURCES simulate_main.cpp DEPENDS tocsin_sim)
