"""The code blocks of the README and of the pages in docs/."""

import re
import textwrap
from collections.abc import Iterator
from typing import NamedTuple

from system_tests.support import REPOSITORY

PAGES = {it.name: it for it in [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))]}


class Example(NamedTuple):
    heading: str
    language: str
    text: str


def iter_examples(page: str) -> Iterator[Example]:
    heading = ""
    for match in re.finditer(
        r"(?ms)^#+ ([^\n]*)|^ *```(\w*)\n(.*?)^ *```", PAGES[page].read_text()
    ):
        if match[1]:
            heading = match[1]
        else:
            yield Example(heading, match[2], textwrap.dedent(match[3]))


def read_examples(page: str, heading: str | None = None, language: str = "sh") -> list[str]:
    """Returns the code blocks of one section, or of a page. The caller must run them all."""
    examples = [
        example.text
        for example in iter_examples(page)
        if heading in (None, example.heading) and example.language == language
    ]
    assert examples, f"{page} has no {language} example under {heading!r}"
    return examples


def fill_placeholders(script: str, values: dict[str, object]) -> str:
    """Replaces each key of `values`, and drops optional arguments."""
    script = re.sub(r" \[--.*\]", "", script)
    for placeholder, value in values.items():
        script = script.replace(placeholder, str(value))
    return script
