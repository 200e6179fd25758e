"""Checks the values that clients have drawn from the sequence. Pure."""

from .consistency import RunningMaximum
from .history import History, SequenceDraw, Violation


def check_sequence(history: History) -> list[Violation]:
    """No value repeats, even after a rollback. Only commits are ordered, as a deposed writer may send bare rows."""
    violations = []
    draws_by_value: dict[int, SequenceDraw] = {}
    for draw in history.sequence_draws:
        for value in draw.values:
            if earlier := draws_by_value.get(value):
                violations.append(Violation("SQL", "repeated_value", f"{value} is in {earlier} and {draw}"))
            draws_by_value[value] = draw
    committed_draws = [draw for draw in history.sequence_draws if draw.is_committed]
    maximum = RunningMaximum((max(draw.values), draw) for draw in committed_draws)
    for draw in committed_draws:
        if earlier := maximum.find_higher(min(draw.values), draw.invoked):
            violations.append(Violation("SQL", "descending_value", f"{draw} follows {earlier}"))
    return violations
