"""Formats the suite's results as text and as an SVG chart."""

import html
import math
import statistics

from bench.measurements import MIB, Record
from bench.targets import Target

FIGURE_COLUMNS = {
    "seconds": ("elapsed_seconds", 1),
    "flush s": ("flush_seconds", 1),
    "MiB/s": ("bytes_per_second", MIB),
    "written MiB": ("written_bytes", MIB),
    "dirty MiB": ("dirty_bytes", MIB),
    "sent MiB": ("store_sent_bytes", MIB),
    "fetched MiB": ("received_bytes", MIB),
    "CPU s/GiB": ("mount_cpu_seconds_per_gib", 1),
    "nodes s/GiB": ("node_cpu_seconds_per_gib", 1),
    "peak MiB": ("mount_peak_memory_bytes", MIB),
}


def evaluate_targets(targets: list[Target], rounds: list[dict[str, Record]]) -> list[Record]:
    """Takes each ratio within one round, then the median and the worst over the rounds."""
    results = []
    for target in targets:
        values = [value for records in rounds if (value := target.evaluate(records)) is not None]
        bound = f"{'>=' if target.is_minimum else '<='} {target.bound:g}"
        result: Record = {"row": target.row, "label": target.label, "target": bound, "values": values}
        if values:
            median = statistics.median(values)
            worst = min(values, key=target.compute_score)
            result |= {"median": median, "worst": worst, "score": target.compute_score(median)}
        results.append(result)
    return results


def format_figures(rounds: list[dict[str, Record]]) -> str:
    lines = [f"{'median of each measurement':<34}" + "".join(f"{title:>12}" for title in FIGURE_COLUMNS)]
    for name in dict.fromkeys(name for records in rounds for name in records):
        line = f"{name:<34}"
        for field, unit in FIGURE_COLUMNS.values():
            values = [records[name][field] / unit for records in rounds if field in records.get(name, {})]
            line += f"{statistics.median(values):>12.{0 if unit == MIB else 2}f}" if values else " " * 12
        lines.append(line.rstrip())
    return "\n".join(lines)


def format_targets(results: list[Record]) -> str:
    lines = [f"{'target (a score of 1 or more meets it)':<48}{'bound':>9}{'median':>9}{'worst':>9}{'score':>9}"]
    for result in results:
        line = f"{result['label']:<48}{result['target']:>9}"
        if result["values"]:
            line += "".join(f"{result[key]:>9.2f}" for key in ("median", "worst", "score"))
            line += "  met" if result["score"] >= 1 else "  MISSED"
        else:
            line += "  not measured"
        lines.append(line)
    return "\n".join(lines)


def draw_chart(results: list[Record], title: str) -> str:
    """Draws each score as a bar from the target line, on a logarithmic axis clipped to 1/8 and 8."""
    measured_results = [result for result in results if result["values"]]
    target_x, octave_width, row_height, top = 520, 60, 22, 60
    bottom = top + row_height * len(measured_results)
    elements = [
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="10" y="22" font-size="15" font-weight="bold">{html.escape(title)}</text>',
    ]
    for octave in range(-3, 4):
        x = target_x + octave * octave_width
        label = f"{2.0**octave:g}x" if octave else "target"
        elements.append(f'<path d="M{x} {top - 6}V{bottom}" stroke="{"#ddd" if octave else "black"}"/>')
        elements.append(f'<text x="{x}" y="{top - 10}" text-anchor="middle">{label}</text>')
    for index, result in enumerate(measured_results):
        y = top + index * row_height
        width = math.log2(min(max(result["score"], 1 / 8), 8)) * octave_width
        color = "#2a7ab9" if result["score"] >= 1 else "#d9622b"
        caption = html.escape(f"{result['median']:.3g} (target {result['target']})")
        elements.append(f'<text x="10" y="{y + 13}">{html.escape(result["label"])}</text>')
        elements.append(f'<path d="M{target_x} {y + 9}h{width:.1f}" stroke="{color}" stroke-width="14"/>')
        elements.append(f'<text x="{target_x + 3 * octave_width + 12}" y="{y + 13}">{caption}</text>')
    attributes = f'width="880" height="{bottom + 10}" font-family="sans-serif" font-size="12"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {attributes}>', *elements, "</svg>\n"])
