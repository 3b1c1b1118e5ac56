# The agent links only the first library, which needs neither the sandbox nor the tracer.
tocsin_add_library(verifier_core
  SOURCES call_policy.cpp challenge_solver.cpp encoding_models.cpp session_input.cpp shell_lexer.cpp
    trace_window.cpp verdict.cpp
  DEPENDS tocsin_filter)
tocsin_add_library(verifier
  SOURCES challenge_plan.cpp path_evaluator.cpp prover.cpp replayer.cpp suspect.cpp traced_model.cpp
    verifier.cpp
  DEPENDS tocsin_verifier_core tocsin_alert tocsin_derivation tocsin_sandbox tocsin_trace)
