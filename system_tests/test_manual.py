"""The manual's references: links between pages, commands, options and workload files."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from system_tests.support import EXECUTABLE, REPOSITORY

PAGES = [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))]


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def iter_help_texts(*command: str) -> Iterator[tuple[tuple[str, ...], str]]:
    """Yields `command` and each of its subcommands, with its help."""
    text = subprocess.check_output([EXECUTABLE, *command, "--help"], text=True)
    yield command, text
    listing = text.partition("Commands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  (?!help\b)([\w-]+)", listing, re.MULTILINE):
        yield from iter_help_texts(*command, name)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_each_link_names_a_file_and_a_heading(page: Path) -> None:
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), f"{path} does not exist"
        assert not anchor or anchor in list_anchors(target), f"{target} has no heading {anchor}"


def test_the_readme_links_every_page() -> None:
    readme = PAGES[0].read_text()
    assert [page.name for page in PAGES[1:] if f"(docs/{page.name})" not in readme] == []


def test_the_manual_lists_every_command_and_uses_only_existing_options() -> None:
    help_texts = dict(iter_help_texts())
    command_page = (REPOSITORY / "docs/cli.md").read_text()
    names = [command[0] for command in help_texts if len(command) == 1]
    assert [name for name in names if not re.search(f"`{name}[ `]", command_page)] == []

    options = set(re.findall(r"--[\w-]+", "".join(help_texts.values())))
    for page in PAGES:
        text = page.read_text().replace("\\\n", "")
        for arguments in re.findall(r"(?<!-p )(?<!-u )\bkiravale ([a-z][^`|\n]*)", text):
            assert set(re.findall(r"--[\w-]+", arguments)) <= options, f"{page}: {arguments}"
