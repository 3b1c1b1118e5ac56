tocsin_add_library(worker_protocol SOURCES protocol.cpp worker.proto
  DEPENDS tocsin_alert tocsin_filter tocsin_verifier_core)
# The agent's side.
tocsin_add_library(worker
  SOURCES job_queue.cpp job_scheduler.cpp worker_pool.cpp worker_process.cpp
  DEPENDS tocsin_sandbox tocsin_worker_protocol)
# The worker's side.
tocsin_add_library(analysis SOURCES analysis.cpp job_runner.cpp minimiser.cpp
  DEPENDS tocsin_verifier tocsin_worker_protocol)
tocsin_add_executable(tocsin-worker SOURCES main.cpp DEPENDS tocsin_analysis)
