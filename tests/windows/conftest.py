import pytest

from harness.cluster import Cluster
from tests.windows.wine import WineHost


@pytest.fixture
def cluster(tmp_path):
    """Two stopped Windows hosts and a Linux one, under a path that is not ASCII."""
    result = Cluster(tmp_path / "flotte à 東", 3)
    result.hosts[:2] = map(WineHost, result.hosts[:2])
    yield result
    result.close()
