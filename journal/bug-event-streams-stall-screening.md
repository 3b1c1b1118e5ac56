# Subscribers of an event stream stalled all clients

Found by a model tester at 1a22977c.

**Symptom.** After an alert, 30 new subscribers made an unrelated request time out at 10 s.

**Cause.** A replica awaits a loop of sleeps for 1 s. After the same time the guard took the shared replica for stalled, and moved every request to isolated ones, which await each in turn. So did a false long sleep, read from the stack of a task that had just woken.

**Fix.** The screener sends heartbeats while it awaits a sleep, so those requests stay and wait together. A long timeout is read twice.

**Limit.** A request that arrives with a new subscriber still waits up to 1 s. One that computes or sends without pause runs until `replay_cpu_limit`.

**Test.** `test_subscribers_of_an_event_stream_are_screened_together`.
