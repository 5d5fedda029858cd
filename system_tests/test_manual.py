"""The manual's references: links between pages, commands, options and the release's version."""

import ast
import re
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest

from system_tests.examples import PAGES, iter_examples
from system_tests.support import EXECUTABLE, REPOSITORY

# clients/python/tests/test_documentation.py runs these.
SDK_EXAMPLES = {("bulk.md", None, "sh"), ("python.md", None, "sh"), ("python.md", None, "python")}
COMMAND_PATTERN = r"(?m)^(\w+=\S+ )*((cargo|curl|git|kiravale|pip|python|sudo) |[\w.]+/\S+( |$))"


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


@pytest.mark.parametrize("page", PAGES.values(), ids=list(PAGES))
def test_each_link_names_a_file_and_a_heading(page: Path) -> None:
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), f"{path} does not exist"
        assert not anchor or anchor in list_anchors(target), f"{target} has no heading {anchor}"


def iter_tested_examples() -> Iterator[tuple[object, ...]]:
    """Yields the page, the heading and the language of each call that reads examples."""
    for path in REPOSITORY.glob("system_tests/test_*.py"):
        calls = (it for it in ast.walk(ast.parse(path.read_text())) if isinstance(it, ast.Call))
        for call in calls:
            if ast.unparse(call.func).endswith(("read_examples", "run_section")):
                arguments = tuple(map(ast.literal_eval, call.args))
                yield arguments + ("", None, "sh")[len(arguments) :]


def test_every_example_is_run_by_a_test() -> None:
    tested = {*iter_tested_examples(), *SDK_EXAMPLES}
    for page in PAGES:
        for heading, language, text in iter_examples(page):
            location = f"{page}, {heading!r}"
            if language:
                selectors = {(page, heading, language), (page, None, language)}
                assert selectors & tested, f"{location}: no test runs its {language} example"
            else:
                assert not re.search(COMMAND_PATTERN, text), f"{location}: expected ```sh"


def test_the_readme_links_every_page() -> None:
    readme = PAGES["README.md"].read_text()
    assert [name for name in PAGES if f"(docs/{name})" not in readme] == ["README.md"]


def test_the_manual_lists_every_command_and_uses_only_existing_options() -> None:
    help_texts = dict(iter_help_texts())
    command_page = (REPOSITORY / "docs/cli.md").read_text()
    names = [command[0] for command in help_texts if len(command) == 1]
    assert [name for name in names if not re.search(f"`{name}[ `]", command_page)] == []

    options = set(re.findall(r"--[\w-]+", "".join(help_texts.values())))
    for page in PAGES.values():
        text = page.read_text().replace("\\\n", "")
        for arguments in re.findall(r"(?<!-p )(?<!-u )\bkiravale ([a-z][^`|\n]*)", text):
            assert set(re.findall(r"--[\w-]+", arguments)) <= options, f"{page}: {arguments}"


def test_the_binary_the_python_package_and_the_changelog_have_one_version() -> None:
    binary_version = subprocess.check_output([EXECUTABLE, "--version"], text=True).split()[1]
    package = tomllib.loads((REPOSITORY / "clients/python/pyproject.toml").read_text())
    headings = re.findall(r"^## (.*)", (REPOSITORY / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert binary_version == package["project"]["version"] == headings[0]
