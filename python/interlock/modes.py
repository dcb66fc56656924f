"""The six lock modes."""

from __future__ import annotations

import enum


class Mode(enum.StrEnum):
    """Mode("sx") is Mode.CW: both spellings are accepted, in any letter case."""

    NL = "NL"
    CR = "CR"
    CW = "CW"
    PR = "PR"
    PW = "PW"
    EX = "EX"

    @classmethod
    def _missing_(cls, value: object) -> Mode | None:
        names = {"N": "NL", "SS": "CR", "SX": "CW", "S": "PR", "SSX": "PW", "X": "EX"}
        name = str(value).upper()
        return cls.__members__.get(names.get(name, name))


def parse_optional_mode(name: bytes | None) -> Mode | None:
    return None if name is None else Mode(name.decode())


def is_at_least(mode: Mode, other: Mode) -> bool:
    """Whether `mode` excludes everything that `other` excludes. CW and PR are incomparable."""
    modes = list(Mode)
    return modes.index(mode) >= modes.index(other) and (mode, other) != (Mode.PR, Mode.CW)


def intersect_modes(mode: Mode | None, other: Mode | None) -> Mode | None:
    """Returns the strongest mode that both cover. None stands for no lock."""
    if mode is None or other is None:
        return None
    return other if is_at_least(mode, other) else mode if is_at_least(other, mode) else Mode.CR


def is_exchange(mode: Mode | None, other: Mode) -> bool:
    """Whether a conversion between the two both gains and loses rights."""
    return {mode, other} == {Mode.CW, Mode.PR}
