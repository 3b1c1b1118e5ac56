tocsin_add_library(call_policy SOURCES call_policy.cpp shell_lexer.cpp DEPENDS tocsin_common)
# The agent links only verifier_core, which needs neither the sandbox nor the tracer.
tocsin_add_library(verifier_core
  SOURCES challenge_solver.cpp encoding_models.cpp session_input.cpp
    trace_window.cpp verdict.cpp
  DEPENDS tocsin_call_policy tocsin_filter)
tocsin_add_library(verifier
  SOURCES challenge_plan.cpp path_evaluator.cpp prover.cpp replayer.cpp suspect.cpp traced_model.cpp
    verifier.cpp
  DEPENDS tocsin_verifier_core tocsin_alert tocsin_derivation tocsin_sandbox tocsin_trace)
