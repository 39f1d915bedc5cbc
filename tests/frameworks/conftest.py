import pytest
import torch

from harness.bulk import connect_native_client


@pytest.fixture
def client(shared_cluster):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    with connect_native_client(shared_cluster) as client:
        yield client
