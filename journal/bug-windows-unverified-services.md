# Open on Windows: some services are proxied but not verified

- **Found by:** the model that wrote the port; `docs/windows.md` has always stated it.
- **Symptom:** A service with `tls`, further listeners or back-end stubs gets no filter. Status warns of it. A service's
  child processes are not monitored, `max_scratch_bytes` is not enforced, and a burst of held datagrams can overflow a service.
- **Cause:** A replica has one permitted port and no TLS client, the debugger follows one process, and the guard
  cannot see another process's receive queue.
- **Fix:** None was attempted. Each further port needs network filters that Wine cannot test.
- **Test:** `test_service_with_a_back_end_stub_can_be_verified` is an expected failure.
