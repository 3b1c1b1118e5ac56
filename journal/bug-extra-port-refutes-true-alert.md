# A host with one more port refuted a true alert

- **Found by** an independent model tester at 0c3dafc4.
- **Symptom.** A host whose service also had a lower status port showed `not_reproduced` without a warning, and the exploit then crashed it.
- **Cause.** An alert names a port by its index, and each host numbers its own ports. The replay went to the status port and ended cleanly. The tracer followed only the first port.
- **Fix.** A check tries each assignment of this host's listeners to the alert's connections, and refutes only if all do; see [the decision](listener-numbering.md). The start review and the input filter's derivation search too, and the tracer follows any port.
- **Cost.** An alert without a proof costs one check for each port, at most 64. A gap on any port makes it unverifiable.
- **Test.** `tests/system/test_port_numbering.py`, `tests/alert/listener_assignments_test.cpp`.
