"""Plots latency against throughput."""

from collections.abc import Sequence
from pathlib import Path

from matplotlib.figure import Figure  # type: ignore[import]

from benchmarks.measurement import Measurement
from benchmarks.tables import group_by_variant


def write_plot(title: str, measurements: Sequence[Measurement], path: Path) -> None:
    """Draws one line per repetition, and one color per variant. Skips a case without curves."""
    variants = group_by_variant([measurement for measurement in measurements if measurement.curve])
    if not variants:
        return
    figure = Figure(figsize=(8, 5), layout="constrained")
    axes = figure.subplots()
    for index, (variant, runs) in enumerate(variants.items()):
        for run in runs:
            axes.plot([rate / 1e6 for rate, _ in run.curve], [p99 for _, p99 in run.curve],
                      marker="o", color=f"C{index}", alpha=0.7,
                      label=variant if run is runs[0] else None)
    axes.axhline(1000, color="gray", linestyle="--")
    axes.set(title=title, xlabel="million keys per second", ylabel="whole-batch p99 (us)",
             yscale="log", xlim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path, dpi=120)
