# Tocsin kept a stopped unit's network namespace alive

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A unit that creates a veth pair at each start failed with "File exists", also in observe mode.
- **Cause.** The queues' sockets hold the namespace, and were kept while the service had no process.
- **Fix.** The loader watches one process of each such namespace and the mount table, and leaves a namespace that has neither. Leaving at every stop would lose the held input of a named namespace during a restart.
- **Test.** `KernelNamespace.ends_with_its_last_process`.
- **Cost.** A namespace that only a descriptor or another mount namespace keeps gets its queue again only once the agent has seen the next start. Datagrams that must wait are dropped until then.
