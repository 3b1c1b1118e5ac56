tocsin_add_library(execution_filter SOURCES execution_filter.cpp execution_filter.proto
  DEPENDS tocsin_common)
