# The SYNs of clients that had given up delayed a release

Found by a model tester who reviewed the new release code, which caused it.

**Symptom.** Behind 1,500 such SYNs, a waiting client was served 11.5 s after the opening.

**Cause.** Each kept a slot of the backlog for 0.5 s, because its host sent no reset.

**Fix.** A SYN whose retransmission is overdue comes last, and gets a quarter of the backlog. It is not dropped, because a restarted guard does not know its earlier copies.

**Tests.** `serves_a_waiting_client_before_those_that_have_given_up`.
