# A hold could end without a SIGCONT

- **Found by** an independent model tester at 0c3dafc4, in two ways.
- **Symptom.** Two quick `dlopen` calls of a fixed plug-in stopped a threaded service for good. So did a `posix_spawn` while a filter was applied.
- **Cause.** The record of a hold was deleted although an untraced thread had really stopped the process: by a traced sibling's event, or because a vfork child was not seized.
- **Fix.** One function ends holds, and deletes the record only when every thread is traced and the process has been continued. A vfork child is seized, and shares its parent's patches, which also keeps it from dying at an `execve` breakpoint.
- **Cost.** A first filter waits 20 ms for a parent that is inside vfork.
- **Test.** `tests/observer/linux/benign_runs_test.cpp`: `threads_keep_loading_a_library_that_lacks_the_checked_code`, `a_vfork_child_from_before_the_filter_runs_its_program`.
