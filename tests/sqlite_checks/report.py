"""The result of a check."""

import collections


class Report:
    def __init__(self):
        self.counts = collections.Counter()  # What the check exercised.
        self.violations = {}  # Each kind's descriptions.

    def add_violation(self, kind, description):
        self.violations.setdefault(kind, []).append(str(description))

    def check_integrity(self, connection):
        for message, in connection.execute("PRAGMA integrity_check").fetchall():
            if message != "ok":
                self.add_violation("integrity_check error", message)

    def merge_report(self, other, prefix=""):
        self.counts.update(other.counts)
        for kind, descriptions in other.violations.items():
            for description in descriptions:
                self.add_violation(kind, prefix + description)

    def format_text(self):
        lines = [f"{count:9}  {name}" for name, count in sorted(self.counts.items())]
        lines += [f"{len(descriptions):9}  VIOLATION: {kind}; first: {descriptions[0][:2000]}"
                  for kind, descriptions in sorted(self.violations.items())]
        return "\n".join([*lines, "FAILED" if self.violations else "passed"])
