import fcntl
import os
import subprocess

import pytest

from harness.cluster import BINARY_DIRECTORY, ROOT_DIRECTORY, Cluster
from harness.releases import get_release_directory


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """A drill has timing limits and needs several cores.

    Beside other tests, a traced start of Tomcat can exceed the default `startup_timeout`.
    """
    for item in items:
        if item.path.name.startswith("test_drill"):
            item.add_marker(pytest.mark.needs_free_cores)
        elif item.name.endswith("[tomcat]"):
            item.add_marker(pytest.mark.needs_idle_machine)
            if item.path.name in ("test_daemons.py", "test_package_conversion.py"):
                reason = "open: Tomcat's replica intermittently exceeds its timeouts"
                item.add_marker(pytest.mark.xfail(reason=reason, strict=False))


def build_package(tmp_path_factory, name, source_directory, binary_directory):
    """Build it uncompressed, once for all workers of pytest-xdist, and return its path."""
    base_directory = tmp_path_factory.getbasetemp()
    if "PYTEST_XDIST_WORKER" in os.environ:
        base_directory = base_directory.parent
    directory = base_directory / name
    directory.mkdir(exist_ok=True)
    with open(directory / "path", "a+") as path_file:
        fcntl.flock(path_file, fcntl.LOCK_EX)
        if not (directory / "path").read_text():
            command = [source_directory / "packaging/build-deb.sh", binary_directory, directory]
            environment = {**os.environ, "DPKG_DEB_COMPRESSOR_TYPE": "none"}
            subprocess.run(command, stdout=path_file, env=environment, check=True)
    return (directory / "path").read_text().strip()


@pytest.fixture(scope="session")
def package_path(tmp_path_factory):
    return build_package(tmp_path_factory, "package", ROOT_DIRECTORY, BINARY_DIRECTORY)


@pytest.fixture(scope="session")
def old_package_path(tmp_path_factory):
    """The package of version 0.5.0, for tests with the mark `upgrade`."""
    directory = get_release_directory("0.5.0")
    return build_package(tmp_path_factory, "old-package", directory.parents[1], directory)


@pytest.fixture
def create_cluster(tmp_path):
    """Return a factory of clusters. With `toy`, every host runs that toy and is already serving."""
    clusters = []

    def create(host_count, toy=None, site_count=1, **service_overrides):
        cluster = Cluster(tmp_path / f"cluster-{len(clusters)}", host_count, site_count)
        clusters.append(cluster)
        if toy is not None:
            for host in cluster:
                host.add_toy(toy, **service_overrides)
            cluster.start()
        return cluster

    yield create
    for cluster in clusters:
        cluster.close()
        for host in cluster:
            if host.log_path.exists():
                print(f"{host.log_path}:\n{host.log_path.read_text(errors='replace')[-2000:]}")
