"""Plots results.csv against the storage node count. Usage: plot_results.py RESULTS_CSV OUTPUT_PNG"""
import csv
import sys

from matplotlib.figure import Figure

# Each panel's title, and the label of each of its columns.
PANELS = {
    "Peak row changes/s": {"peak_row_changes_per_s": "Hexad"},
    "Commit p99 at 100,000/s (ms)": {"p99_ms": "Hexad", "floor_p99_ms": "Floor"},
    "Packets/s from the writer at 100,000/s": {"packets_per_s": "Hexad"},
    "Writer CPU per row change at 100,000/s (µs)": {"writer_cpu_us": "Hexad"},
}


def plot_results(results_path: str, output_path: str) -> None:
    with open(results_path, newline="") as results_file:
        rows = list(csv.DictReader(results_file))
    node_counts = [int(row["node_count"]) for row in rows]
    figure = Figure(figsize=(10, 6), layout="constrained")
    for panel_number, (title, columns) in enumerate(PANELS.items(), start=1):
        axes = figure.add_subplot(2, 2, panel_number, title=title, xscale="log", xlabel="Storage nodes")
        for column, label in columns.items():
            axes.plot(node_counts, [float(row[column]) for row in rows], marker="o", label=label)
        axes.set_xticks(node_counts, [str(count) for count in node_counts])
        axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
        axes.grid(alpha=0.3)
        if len(columns) > 1:
            axes.legend()
    figure.savefig(output_path, dpi=100)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    plot_results(sys.argv[1], sys.argv[2])
