# The script check refused formulas that only compute

- **Found by** a model tester of 0.7.0.
- **Symptom.** After a script-injection alert, nine benign formulas failed in Python and Node.
- **Cause.** The lists of pure modules and globals were short. Any write of an attribute, and `logging.debug`, counted as an effect. An arrow function's parameter was looked up in the service's scope.
- **Fix.** Seven of the nine run now. A write to a local variable's attribute is pure if only calls of one class assign that variable. An arrow function that is the first argument of a call has its own parameters. Two remain: V8's public interface shows neither a closure's scope nor what a native function does.
- **Cost.** None.
- **Test.** `tests/system/test_runtime_policies.py`; `test_node_admits_helpers_of_other_scopes` is expected to fail.
