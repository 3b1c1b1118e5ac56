# A reload accepted other files than `config check`

Found by independent model testers at a488f1a: `refused-reload-stops-service`, `reload-accepts-invalid-file`, `rekeyed-clone-keeps-old-key`, `config_check_misses_unknown_user`, `roster_apply_reloads_services`, `reload_reads_old_config_directory`.

**Symptom.** A mistyped program or user stopped a running service. A new host key, or a switched link to the directory, was ignored. `roster apply` applied every pending edit.

**Cause.** The two commands had separate checks, and neither looked up the user. A reload compared the key's path, and read the path that it had resolved at start.

**Fix.** Both call `check_config_files` before anything changes. A reload compares the key itself and follows the original path. `roster apply` reloads only the roster, unless the operator key has changed.

**Tests.** `tests/system/test_operator_state.py`.
