"""scripts/test-changed selects the suites of a changed module and of those that include it."""

from scripts.list_affected_suites import list_affected_suites


def test_module_selects_its_dependents_but_not_its_dependencies():
    suites = list_affected_suites(["src/verifier/prover.cpp"])
    assert {"verifier", "worker", "detector", "agent"} <= set(suites)
    assert not {"sandbox", "overlay", "store"} & set(suites)


def test_test_file_selects_only_its_suite():
    assert list_affected_suites(["tests/overlay/node_test.cpp", "docs/lease.md"]) == ["overlay"]


def test_common_code_and_build_files_select_the_others():
    for path in ("src/common/bytes.h", "cmake/compiler.cmake"):
        assert {"alert", "overlay", "sandbox", "sim"} <= set(list_affected_suites([path]))
