"""What a code object uses, and its bytes in a form that is the same in every run."""

import dis
import importlib.util
import marshal
from collections.abc import Iterator
from types import CellType, CodeType
from typing import NamedTuple

_UNCHECKED_HASH = (1).to_bytes(4, "little")


class Import(NamedTuple):
    """`from ..module import names`, where `level` counts the dots."""

    module: str
    names: tuple[str, ...]
    level: int


def nested(code: CodeType) -> Iterator[CodeType]:
    """`code`, and that of all the functions, classes and comprehensions in it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from nested(constant)


def _instructions(code: CodeType) -> Iterator[dis.Instruction]:
    for part in nested(code):
        yield from (it for it in dis.get_instructions(part) if it.opname != "EXTENDED_ARG")


def dotted_names(code: CodeType) -> list[tuple[bool, list[str]]]:
    """Each `a.b.c` that starts at a global (then with True) or at a variable of a closure."""
    found: list[tuple[bool, list[str]]] = []
    parts: list[str] = []
    for step in _instructions(code):
        if step.opname in ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_FROM_DICT_OR_GLOBALS", "LOAD_DEREF"):
            parts = [step.argval]
            found.append((step.opname != "LOAD_DEREF", parts))
        elif step.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            parts.append(step.argval)
        else:
            parts = []
    return found


def assigned_globals(code: CodeType) -> set[str]:
    return {step.argval for step in _instructions(code) if step.opname == "STORE_GLOBAL"}


def imports(code: CodeType) -> Iterator[Import]:
    """Every import statement, whether or not it would be reached."""
    steps = list(_instructions(code))
    for at, step in enumerate(steps):
        if step.opname == "IMPORT_NAME":
            yield Import(step.argval, steps[at - 1].argval or (), steps[at - 2].argval)


def contents(cell: CellType) -> list[object]:
    """Its value, unless the variable has none yet."""
    try:
        return [cell.cell_contents]
    except ValueError:
        return []


def last_line(code: CodeType) -> int:
    ends = (end or 0 for part in nested(code) for _, end, _, _ in part.co_positions())
    return max(code.co_firstlineno, *ends)


def moved(code: CodeType, file: str, lines: int) -> CodeType:
    """The same code, as if it were in `file` and that many `lines` further down."""
    constants = (
        moved(it, file, lines) if isinstance(it, CodeType) else it for it in code.co_consts
    )
    return code.replace(
        co_filename=file, co_firstlineno=code.co_firstlineno + lines, co_consts=tuple(constants)
    )


def dump(code: CodeType) -> bytes:
    # Later formats mark each object that has other references, which depends on what ran before.
    try:
        return marshal.dumps(code, 2)
    except ValueError:
        # Python 3.14 has constants that only they can hold. A fresh copy has no other references.
        return marshal.dumps(marshal.loads(marshal.dumps(code)))


def pyc(source: bytes, code: CodeType) -> bytes:
    """A .pyc file that is trusted without a look at its source, which never changes."""
    header = importlib.util.MAGIC_NUMBER + _UNCHECKED_HASH + importlib.util.source_hash(source)
    return header + dump(code)
