# An empty stream was repeated to every new run of a service

- **Found by** an independent model tester at fde8cb0 (`empty_connection_crash_loop`); a regression of e05255f.
- **Symptom.** One connect and close caused 145 crashes in 12 s of a service that crashes on an empty stream.
- **Cause.** A connection without data moved to the next run without limit, even after its end had been delivered.
- **Fix.** The end of a stream counts as input. An open connection moves at most eight times from runs that end within 1 s of it.
- **Test.** `tests/guard/tcp_proxy_test.cpp`: `does_not_repeat_an_empty_stream_after_a_restart`.
