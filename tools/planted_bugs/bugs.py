"""The list of bugs in bugs.toml, and the edit that plants one."""

import re
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Bug:
    name: str
    file: str
    original: str
    replacement: str
    compiled_file: str | None = None  # Needed if `file` is a header.
    test: str | None = None  # PROGRAM:GTEST_FILTER. Without it, random seeds must catch the bug.
    first_seed: int = 0

    def get_program(self) -> str:
        return self.test.partition(":")[0] if self.test else "interlock-simulator"

    def edit_source(self) -> str:
        """Returns the text of `file` with the bug. The match ignores the amount of whitespace."""
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", self.original)))
        text, match_count = re.subn(pattern, lambda _: self.replacement,
                                    (REPOSITORY / self.file).read_text())
        if match_count != 1:
            raise ValueError(f"`original` occurs {match_count} times in {self.file}, expected once")
        return text


def load_bugs() -> list[Bug]:
    groups = tomllib.loads(Path(__file__).with_name("bugs.toml").read_text())
    return [Bug(f"{group}/{name}", **fields)
            for group, bugs in groups.items() for name, fields in bugs.items()]
