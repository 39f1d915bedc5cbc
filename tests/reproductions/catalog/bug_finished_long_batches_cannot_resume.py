"""`resume=True` completes the repetition of a finished import without a write.

import_batches() finishes 20 MiB of rows, which the manual treats like a kill just before its exit.
It is repeated with resume=True. With --control, the input has 10 MiB.
"""

import numpy as np
import slotkv
from harness import IS_CONTROL_RUN, Cluster, run_scenario

BATCHES = [np.ones((1000, 256), "float32")] * (10 if IS_CONTROL_RUN else 20)


def repeat_import():
    client = Cluster(3, memory="128MiB").start_cluster().create_client()
    client.import_batches("items", BATCHES)
    try:
        client.import_batches("items", BATCHES, resume=True)
    except slotkv.ImportFailedError as error:
        return False, f"the repetition raises {error!r}"
    return True, "the repetition has completed"


run_scenario(repeat_import)
