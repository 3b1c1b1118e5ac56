# A second attachment delivered datagrams twice

- **Found by** the seeded test of attachments.
- **Symptom.** Under load, a flow received more datagrams than it had sent, in several of 36 runs.
- **Cause.** The guard kept copies whose verdicts were unconfirmed at the detachment, and injected them later, although the loader had delivered them. It could also miss the loader's last reply behind `ECONNRESET`. By reading, a packet that arrived during a guard's start was reported twice, and its failed first verdict caused an injection.
- **Fix.** The guard reads all replies and drops those copies. The loader repeats only the packets whose messages it has discarded. 0 of 90 runs failed afterwards.
- **Test.** `KernelAttachmentCycle`.
- **Cost.** None known.
