# Windows has no tracer. The verifier needs only its data types.
tocsin_add_library(trace SOURCES ../trace.cpp DEPENDS tocsin_filter)
