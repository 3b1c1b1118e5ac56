# tocsin_detector runs in the agent, and tocsin_analysis in the worker.
tocsin_add_library(detector SOURCES candidates.cpp detector.cpp investigation.cpp
  DEPENDS tocsin_guard tocsin_verifier_core tocsin_worker)
tocsin_add_library(analysis SOURCES analysis.cpp minimiser.cpp DEPENDS tocsin_verifier)
