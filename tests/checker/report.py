"""The result of an analysis."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Report:
    violations: list[tuple[str, str]] = field(default_factory=list)  # rule, description
    counts: Counter[str] = field(default_factory=Counter)

    def add_violation(self, rule: str, description: str) -> None:
        self.violations.append((rule, description))

    def format_text(self) -> str:
        lines = [f"{name}: {count}" for name, count in sorted(self.counts.items())]
        for rule, count in Counter(rule for rule, _ in self.violations).items():
            lines.append(f"VIOLATION {rule} ({count}):")
            lines += [f"  {description}" for name, description in self.violations if name == rule][:5]
        return "\n".join([*lines, f"violations: {len(self.violations)}"])
