"""Summarizes repeated measurements as Markdown."""

import statistics
from collections.abc import Sequence

from benchmarks.measurement import Measurement


def group_by_variant(measurements: Sequence[Measurement]) -> dict[str, list[Measurement]]:
    variants: dict[str, list[Measurement]] = {}
    for measurement in measurements:
        variants.setdefault(measurement.variant, []).append(measurement)
    return variants


def list_values(measurements: Sequence[Measurement], metric: str) -> list[float]:
    return [value for measurement in measurements
            if (value := measurement.metrics.get(metric)) is not None]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_cell(values: Sequence[float]) -> str:
    """Returns the median, with the range if the values differ."""
    if not values:
        return "-"
    median = format_number(statistics.median(values))
    if min(values) == max(values):
        return median
    return f"{median} ({format_number(min(values))} to {format_number(max(values))})"


def format_table(measurements: Sequence[Measurement]) -> str:
    """Returns a table with one column per variant, followed by the settings of each."""
    variants = group_by_variant(measurements)
    metrics = {metric: None for measurement in measurements for metric in measurement.metrics}
    rows = [["", *variants]]
    rows += [[metric, *(format_cell(list_values(runs, metric)) for runs in variants.values())]
             for metric in metrics if list_values(measurements, metric)]
    widths = [max(map(len, column)) for column in zip(*rows)]
    rows.insert(1, ["-" * width for width in widths])
    lines = ["| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows]
    settings = [f"- {variant}: {runs[0].settings}" for variant, runs in variants.items()]
    return "\n".join([*lines, "", *settings])
