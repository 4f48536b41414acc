"""What the checks report."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple


class Violation(NamedTuple):
    check: str
    time: float
    description: str


@dataclass
class Verdict:
    violations: list[Violation] = field(default_factory=list)
    # How many items each check has judged.
    item_counts: Counter[str] = field(default_factory=Counter)
    worst_gaps_s: dict[str, float] = field(default_factory=dict)
    # Of every gap above one ptime, on any stream.
    gap_end_times: list[float] = field(default_factory=list)

    def judge_item(self, check: str, holds: bool, time: float, template: str, *arguments: object) -> None:
        self.item_counts[check] += 1
        if not holds:
            self.violations.append(Violation(check, time, template.format(*arguments)))
