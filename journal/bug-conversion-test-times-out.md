# The conversion test of Tomcat times out on busy cores

- **Found by** repeating `test_package_conversion.py`, which had failed twice in CI without a recorded cause.
- **Symptom.** 38 runs with wrapping process IDs passed. With busy loops and other tests on its four cores, `service test tomcat` exceeded the harness's 60 s once.
  In a full run at a load of about 160 on 32 cores, Tomcat's first replica was not ready after 60 s either, without an error. That is probably the same cause, but was not traced.
- **Cause.** That command starts and traces a JVM, whose live start alone took 7 s there. Whether the failures in CI had this cause is not known.
- **Fix.** Both waits get the 240 s that the test allows for recording the same JVM. Their results are checked as before.
