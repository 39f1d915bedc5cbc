"""Plots latency against throughput or time."""

from collections.abc import Sequence
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from benchmarks.measurement import Measurement
from benchmarks.tables import group_by_variant


def write_plot(title: str, measurements: Sequence[Measurement], path: Path) -> None:
    """Draws one line per repetition, and one color per variant. Skips a case without curves."""
    variants = group_by_variant([run for run in measurements if run.curve or run.timeline])
    if not variants:
        return
    is_timeline = any(run.timeline for run in measurements)
    figure = Figure(figsize=(8, 5), layout="constrained")
    axes = figure.subplots()
    for index, (variant, runs) in enumerate(variants.items()):
        for run in runs:
            points = run.timeline or [(rate / 1e6, p99) for rate, p99 in run.curve]
            axes.plot(*zip(*points), marker=".", color=f"C{index}", alpha=0.7,
                      label=variant if run is runs[0] else None)
    axes.axhline(1000, color="gray", linestyle="--")
    axes.set(title=title, ylabel="whole-batch p99 (us)", yscale="log", xlim=(0, None),
             xlabel="seconds since the fault" if is_timeline else "million keys per second")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path, dpi=120)
