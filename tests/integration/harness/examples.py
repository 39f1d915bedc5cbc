"""Runs the Python examples."""

import ast
import textwrap

from harness.programs import REPOSITORY


def run_example(cluster, python, name, *arguments, environment=None):
    command = [python, REPOSITORY / "examples" / name, "--seed", cluster.seed, *arguments]
    return cluster.programs.run_command(*command, environment=environment).stdout.decode()


def check_import_and_ranker(cluster, python):
    """Runs the ranker on an exact model, which `python` imports without PyTorch."""
    script = f"""
        import sys, numpy, slotkv
        rows = numpy.eye(10, dtype="float32")[numpy.arange(1000) % 10]
        for name in ("users", "items"):
            slotkv.Client({cluster.seed!r}).import_batches(name, [rows])
        assert "torch" not in sys.modules
    """
    cluster.programs.run_command(python, "-c", textwrap.dedent(script))
    check_ranker(cluster, python)


def check_ranker(cluster, python, environment=None):
    """Fails unless the ranker recommends the items that the trainer's users click."""
    output = run_example(cluster, python, "ranker.py", 3, 598, 5000, environment=environment)
    lines = output.splitlines()
    rankings = [ast.literal_eval(line.partition(": ")[2]) for line in lines]
    assert [[item_id % 10 for item_id in ranking] for ranking in rankings] == [[3] * 5, [8] * 5, []]
