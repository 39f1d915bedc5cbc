"""Failovers while clients, peers and etcd all use TLS and passwords."""

import faults
from experiment import SMALL_NODES


def test_process_faults_under_tls(experiment):
    experiment.use_tls_and_passwords()
    experiment.start_cluster(4, ["spin-interval=0"], tls=True, **SMALL_NODES)
    experiment.load_rows(key_count=20_000, rate=10_000, lookups_per_update=4, delete_share=0.1)
    experiment.start_load()
    for fault, arguments in faults.FAULT_GROUPS["processes"]:
        experiment.run_fault(fault, **arguments)
    experiment.stop_load_and_check()
