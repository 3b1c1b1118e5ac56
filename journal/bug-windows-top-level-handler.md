# On Windows, the service's top-level exception handler never ran

- **Found by:** independent model testers at a488f1a (`top-level-handler-skipped`).
- **Symptom:** A fault that the handler repairs killed the service, and a handler that saves data was skipped.
- **Cause:** `UnhandledExceptionFilter` does not call the handler in a process that has a debugger.
- **Fix:** Breakpoints record the argument of `SetUnhandledExceptionFilter`, and send a thread from
  `UnhandledExceptionFilter` to it. An exit from the handler counts as a crash.
- **Test:** `test_top_level_handler_runs_and_hides_no_crash`.
