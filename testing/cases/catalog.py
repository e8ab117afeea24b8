"""Finds all the cases, and the promises that they may be labelled with."""
import glob
import importlib
import os
import re
import sys

from harness import Case, cases

HERE = os.path.dirname(os.path.abspath(__file__))
ROOT = os.path.dirname(os.path.dirname(HERE))
NO_PROMISE = "none"


def promises() -> dict[str, str]:
    """The wording of each promise by its id, in the order of their list."""
    with open(ROOT + "/testing/promises.md") as file:
        return dict(re.findall(r"^\| ([A-Z]\d+) \| (.*?) \|", file.read(), re.MULTILINE))


def all_cases() -> list[Case]:
    """Ends the program if a case has no label, or an unknown one."""
    for path in sorted(glob.glob("*/*.py", root_dir=HERE)):
        importlib.import_module(path.removesuffix(".py").replace("/", "."))
    labels = {*promises(), NO_PROMISE}
    if wrong := [f"{it.name} has promise={it.promise!r}\n" for it in cases.values() if it.promise not in labels]:
        sys.exit("".join(wrong) + f'Give each case promise="ID", or its file PROMISE = "ID", with an id of testing/promises.md or "{NO_PROMISE}".')
    return list(cases.values())
