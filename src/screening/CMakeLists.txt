tocsin_add_library(screening_protocol SOURCES screening.proto)
# The agent's side.
tocsin_add_library(screening SOURCES linux/screener_launcher.cpp
  DEPENDS tocsin_sandbox tocsin_screening_protocol)
tocsin_add_executable(tocsin-screener
  SOURCES linux/idle_scanner.cpp linux/long_lived_replica.cpp linux/main.cpp
    linux/replica_connection.cpp linux/screened_session.cpp linux/screener.cpp
  DEPENDS tocsin_binding tocsin_execution_filter_linux tocsin_sandbox tocsin_screening_protocol)
