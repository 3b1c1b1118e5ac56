# The conversion test of Tomcat times out on busy cores

- **Found by** repeating `test_package_conversion.py`, which had failed twice in CI without a recorded cause.
- **Symptom.** 38 runs with wrapping process IDs passed. With busy loops and other tests on its four cores, `service test tomcat` exceeded the harness's 60 s once.
- **Cause.** That command starts and traces a JVM, whose live start alone took 7 s there. Whether the failures in CI had this cause is not known.
- **Fix.** The command gets the 240 s that the test allows for recording the same JVM. Its result is checked as before.
