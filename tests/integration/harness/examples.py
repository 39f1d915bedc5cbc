"""Runs the Python examples."""

import ast

from harness.programs import REPOSITORY


def check_trainer_and_ranker(cluster, python, environment=None):
    """Fails unless the ranker recommends the items that the trainer's users click."""
    def run_example(name, *arguments):
        command = [python, REPOSITORY / "examples" / name, "--seed", cluster.seed, *arguments]
        return cluster.programs.run_command(*command, environment=environment).stdout.decode()

    run_example("trainer.py")
    lines = run_example("ranker.py", 3, 598, 5000).splitlines()
    rankings = [ast.literal_eval(line.partition(": ")[2]) for line in lines]
    assert [[item_id % 10 for item_id in ranking] for ranking in rankings] == [[3] * 5, [8] * 5, []]
