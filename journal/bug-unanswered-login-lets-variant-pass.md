# In a flood, a variant passed behind a login that the shared replica had not answered

Found while profiling `portal` beside 250 variants/s from the clients' addresses. The live service was restarted in most runs on overloaded cores, also at 14498a48, although no frame skipped screening.

**Cause.** A patched screener logged each refusal: twelve requests in one run had reached the shared replica without their login. The guard counts a login as known to that replica once it has sent it there.
If that run was refused, failed with its round or was given up as stalled, the login passed in an isolated replica, and the shared one had no token for it.
It then refused the variant as not logged in, which is a clean run. Closing the connections of inputs that await a proof had just added another such path.

**Fix.** When an input leaves the shared replica without a clean result, its session and the logins in its request no longer count as known there. Two further runs had no such refusal and no restart.

**Cost.** The next request with that token replays the login.

**Test.** `repeats_a_login_that_the_shared_replica_has_not_answered`.
