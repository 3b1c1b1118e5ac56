# A size limit, a rename or a rotation hides a reached host

- **Found by** an independent model tester at 14498a48, as three bugs.
- **Symptoms.** In a 700-host site, a compromised host with three services and 16 attackers showed as `PROTECTED` from every other site.
  After a rename, `reached` was false and `fleet status --service` said `PROTECTED`. After two rotations, `tocsin report DIRECTORY` found no alert.
- **Causes.** The host's share was 640 bytes, and a bug was omitted whole when its attackers did not fit. The incident history kept a service's former name. The report read only `.jsonl` and `.jsonl.1`.
- **Fixes.** Each reached service gets one bug report even beyond the share, and attackers fill what the bugs leave. Detached services may use the whole share instead of half.
  A rename moves the service's bugs, crashes, failed tests and warnings. The report reads every numbered log.
- **Rejected:** a `reached` flag for each service. Hosts of 0.6.0, the console and the report read the bug's time, so they would not have seen it.
- **Cost.** A report can exceed its share by one bug for each reached service. The site's budget is charged with the real size.
- **Tests.** `tests/system/test_reached_hosts.py`.
