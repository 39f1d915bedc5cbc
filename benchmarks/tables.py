"""Summarizes repeated measurements as Markdown."""

import re
import statistics
from collections.abc import Collection, Sequence

from benchmarks.measurement import Measurement

PEER_PATTERN = "^(valkey-durable|valkey|kvrocks|memcached|bare TCP)"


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


def list_comparisons(variants: Collection[str]) -> list[tuple[str, str]]:
    """Pairs each variant of a peer with that of slotkv which has the same suffix."""
    pairs = [(re.sub(PEER_PATTERN, "slotkv", variant), variant) for variant in variants]
    return [(own, peer) for own, peer in pairs if own != peer and own in variants]


def format_ratio(dividends: Sequence[float], divisors: Sequence[float]) -> str:
    """Returns the ratio of the medians."""
    if not dividends or not divisors or statistics.median(divisors) == 0:
        return "-"
    return format_number(statistics.median(dividends) / statistics.median(divisors))


def format_table(measurements: Sequence[Measurement]) -> str:
    """Returns a table with a column per variant and per ratio, followed by the settings."""
    variants = group_by_variant(measurements)
    comparisons = list_comparisons(variants)
    metrics = {metric: None for measurement in measurements for metric in measurement.metrics}
    rows = [["", *variants, *(f"slotkv / {peer}" for _, peer in comparisons)]]
    for metric in metrics:
        values = {variant: list_values(runs, metric) for variant, runs in variants.items()}
        if any(values.values()):
            rows.append([metric, *map(format_cell, values.values()),
                         *(format_ratio(values[own], values[peer]) for own, peer in comparisons)])
    widths = [max(map(len, column)) for column in zip(*rows)]
    rows.insert(1, ["-" * width for width in widths])
    lines = ["| " + " | ".join(map(str.ljust, row, widths)) + " |" for row in rows]
    settings = [f"- {variant}: {runs[0].settings}" for variant, runs in variants.items()]
    return "\n".join([*lines, "", *settings])
