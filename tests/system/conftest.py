import subprocess

import pytest

from harness.cluster import BINARY_DIRECTORY, ROOT_DIRECTORY, Cluster

DRILL_GROUP_COUNT = 3


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """A drill has timing limits and needs several cores, so only a few run at once."""
    drills = [item for item in items if item.path.name.startswith("test_drill")]
    for index, item in enumerate(drills):
        item.add_marker(pytest.mark.xdist_group(f"drills-{index % DRILL_GROUP_COUNT}"))


@pytest.fixture(scope="session")
def package_path(tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("package")
    command = [ROOT_DIRECTORY / "packaging/build-deb.sh", BINARY_DIRECTORY, output_directory]
    return subprocess.check_output(command, text=True).strip()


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
