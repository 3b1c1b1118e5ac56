# After a boot, exempt networks wait for an agent that may be broken

- **Found by** reading the boot gate's code.
- **Symptom.** With a typo in the configuration, an enforced OpenSSH would admit nobody after a boot.
- **Cause.** The restored policy was all zeros.
- **Fix.** The loader saves the two network lists of a service without alerts, and restores them with an expired lease. With an alert it saves none, because the saved filters must precede any input.
- **Test.** `test_exempt_networks_need_no_agent_after_a_reboot`.
- **Cost.** The record follows the first alert up to a second late.
