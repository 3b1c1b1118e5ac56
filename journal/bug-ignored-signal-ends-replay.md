# An ignored signal may end a replay early (not reproduced)

- **Found by** a review of kernel interfaces, by reading.
- **Suspected cause.** The signal restarts a wait in full, and the replay keeps the first deadline.
- **Tried.** A toy slept for 1.2 or 2 s before an overflow, and its child's SIGCHLD arrived during the sleep. The alert
  was verified in all four runs, so nothing was changed. Other waits were not tried.
