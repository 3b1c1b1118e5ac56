# The upgrade from 0.6.0 opens gates, and keeps the old loader and observers

- **Found by** an independent model tester during the work on 0.7.0.
- **Symptom.** Closed gates served for 200 ms. With a wrapped unit, every enforced unit hung. The old observers rejected heartbeats and effect filters until a reboot.
- **Cause.** The pins of 0.6.0 looked like layouts without services. Its records lack the current mode. The conversion did not restart the loader, and nothing replaced an observer.
- **Fix.** Those pins become layout 0, which enforces until the agent has named the mode. The conversion stops the loader. The loader replaces an observer whose program is not the installed one, and removes `tocsin-restart.conf`. The first version of that check missed observers of 0.6.0, for which SO_PEERCRED names the dead loader.
- **Test.** `tests/system/test_package_upgrade.py`.
- **Cost.** Each upgrade records every build again. With alerts, input waits for that.
