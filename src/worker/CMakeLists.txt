tocsin_add_library(worker_protocol SOURCES protocol.cpp worker.proto
  DEPENDS tocsin_alert tocsin_filter tocsin_verifier_core)
# The agent's side.
tocsin_add_library(worker
  SOURCES input_filter_updater.cpp job_queue.cpp job_scheduler.cpp worker_pool.cpp
    worker_process.cpp
  DEPENDS tocsin_resources tocsin_sandbox tocsin_worker_protocol)
# The worker's side.
tocsin_add_library(analysis SOURCES analysis.cpp job_runner.cpp self_test.cpp worker_channel.cpp
  DEPENDS tocsin_binding tocsin_verifier tocsin_worker_protocol)
tocsin_add_library(run_worker SOURCES windows/run_worker.cpp
  DEPENDS tocsin_analysis tocsin_replica_backend)
tocsin_add_executable(tocsin-worker SOURCES ${TOCSIN_OS}/main.cpp
  DEPENDS $<TARGET_NAME_IF_EXISTS:tocsin_run_worker> tocsin_analysis tocsin_replica_backend
    tocsin_resources)
