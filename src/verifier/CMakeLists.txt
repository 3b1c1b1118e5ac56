# The agent links only verifier_core. Only replica_backend needs the sandbox and the tracer.
tocsin_add_library(verifier_core
  SOURCES challenge_solver.cpp encoding_models.cpp session_input.cpp verdict.cpp
    ${TOCSIN_OS}/package_version.cpp
  DEPENDS tocsin_call_policy tocsin_filter tocsin_sandbox)
tocsin_add_library(verifier
  SOURCES bug_identity.cpp call_review.cpp candidate_violation.cpp challenge_plan.cpp challenger.cpp input_filter.cpp
    effect_input.cpp effect_proof.cpp
    fidelity.cpp late_violation.cpp start_dependency.cpp masked_bytes.cpp minimiser.cpp
    substitute_dependency.cpp redaction.cpp blankable_parts.cpp minimal_proof.cpp
    path_evaluator.cpp prover.cpp divergence.cpp replayer.cpp traced_model.cpp verifier.cpp
  DEPENDS tocsin_verifier_core tocsin_alert tocsin_binding tocsin_derivation tocsin_effects
    tocsin_platform)
tocsin_add_library(replica_backend SOURCES ${TOCSIN_OS}/replica_backend.cpp linux/build_texts.cpp
  DEPENDS tocsin_execution_filter_${TOCSIN_OS} tocsin_sandbox tocsin_verifier tocsin_trace)
