"""Draws docs/scaling.svg from the measurements of docs/scaling.md, which are copied below. Prints the SVG."""

import argparse
import math
from dataclasses import dataclass

Point = tuple[float, float]

PANEL_WIDTH, PANEL_HEIGHT = 330, 250
PLOT_LEFT, PLOT_RIGHT, PLOT_TOP, PLOT_BOTTOM = 50, 310, 40, 200
COLORS = ("#0969da", "#cf222e")


@dataclass
class Panel:
    title: str
    x_label: str
    x_ticks: list[int]
    y_ticks: list[int]
    series: dict[str, list[Point]]
    is_x_logarithmic: bool = False

    def project_point(self, point: Point) -> Point:
        scale = math.log if self.is_x_logarithmic else float
        x_share = (scale(point[0]) - scale(self.x_ticks[0])) / (scale(self.x_ticks[-1]) - scale(self.x_ticks[0]))
        y_share = point[1] / self.y_ticks[-1]
        return PLOT_LEFT + x_share * (PLOT_RIGHT - PLOT_LEFT), PLOT_BOTTOM - y_share * (PLOT_BOTTOM - PLOT_TOP)


PANELS = [
    Panel(
        "Write throughput, MiB/s (400 Mbit/s links)",
        "store nodes",
        [0, 24, 48, 72, 96],
        [0, 1000, 2000, 3000, 4000],
        {"measured": [(6, 198), (12, 370), (23, 695), (47, 1395), (95, 2773)], "linear": [(6, 198), (95, 3135)]},
    ),
    Panel(
        "Cold read of 2 GiB by all hosts, s",
        "hosts",
        [1, 8, 64, 600],
        [0, 30, 60, 90, 120],
        {"slowest host": [(1, 23.5), (8, 62.2), (64, 66.9), (600, 89.7)]},
        is_x_logarithmic=True,
    ),
    Panel(
        "Cycle time of 597 hosts at 70% load, s",
        "seconds; three faults at 153",
        [0, 100, 200, 300],
        [0, 5, 10, 15, 20],
        {
            name: [(10 + 20 * index, value) for index, value in enumerate(values)]
            for name, values in {
                "p50": [6.3, 8.5, 6.0, 5.0, 4.6, 5.1, 4.5, 4.7, 4.8, 4.4, 4.3, 4.3, 4.2, 4.3],
                "p99": [9.9, 16.9, 10.2, 9.5, 8.4, 8.6, 6.7, 10.8, 9.5, 8.0, 6.6, 7.4, 6.2, 6.9],
            }.items()
        },
    ),
]


def format_text(x: float, y: float, text: object, attributes: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{text}</text>'


def draw_panel(panel: Panel) -> list[str]:
    center = (PLOT_LEFT + PLOT_RIGHT) / 2
    elements = [format_text(center, 20, panel.title), format_text(center, PLOT_BOTTOM + 36, panel.x_label)]
    for tick in panel.x_ticks:
        elements.append(format_text(panel.project_point((tick, 0))[0], PLOT_BOTTOM + 16, tick))
    for tick in panel.y_ticks:
        y = panel.project_point((panel.x_ticks[0], tick))[1]
        elements.append(f'<path d="M{PLOT_LEFT} {y:.0f}H{PLOT_RIGHT}" stroke="#d0d7de"/>')
        elements.append(format_text(PLOT_LEFT - 6, y + 4, tick, 'text-anchor="end"'))
    for index, (name, points) in enumerate(panel.series.items()):
        positions = [panel.project_point(point) for point in points]
        path = " ".join(f"{x:.0f},{y:.0f}" for x, y in positions)
        elements.append(f'<polyline points="{path}" fill="none" stroke="{COLORS[index]}" stroke-width="1.5"/>')
        elements += [f'<circle cx="{x:.0f}" cy="{y:.0f}" r="2.5" fill="{COLORS[index]}"/>' for x, y in positions]
        elements.append(format_text(center - 40 + 70 * index, PLOT_TOP + 16, name, f'fill="{COLORS[index]}"'))
    return elements


def main(argument_list: list[str]) -> None:
    argparse.ArgumentParser(description=__doc__).parse_args(argument_list)
    size = f'width="{PANEL_WIDTH * len(PANELS)}" height="{PANEL_HEIGHT}"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">')
    print(f'<rect {size} fill="white"/>')
    for index, panel in enumerate(PANELS):
        print(f'<g transform="translate({index * PANEL_WIDTH})">', *draw_panel(panel), "</g>", sep="\n")
    print("</svg>")
