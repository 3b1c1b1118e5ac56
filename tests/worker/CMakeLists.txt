tocsin_add_executable(faulty-worker SOURCES faulty_worker.cpp DEPENDS tocsin_worker)
tocsin_add_tests(worker DEPENDS tocsin_pool_fixture)
add_dependencies(worker_tests faulty-worker)
