# A refused adopt --undo restarts the service

- **Found by** a model tester at d39afa2.
- **Symptom.** memcached lost its contents, and stayed adopted.
- **Cause.** The command stopped the unit once the agent had answered a query.
- **Fix.** It stops the unit first only if the agent accepts a reload.
- **Test.** `test_refused_undo_stops_nothing`.
