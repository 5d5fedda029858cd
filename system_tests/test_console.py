"""The web console in Chromium."""

import json
import os
import re
import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

from system_tests.support import TIMEOUT_S, Devnet, wait_until

MARKUP = '<img src=x onerror="document.title=1"><script>document.title=1</script>'
URL_PATTERN = r"http://127\.0\.0\.1:\d+/#\w+(?=\n)"

expect.set_options(timeout=TIMEOUT_S * 1000)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    executable = os.getenv("CHROMIUM_EXECUTABLE") or shutil.which("chromium")
    assert executable, "chromium is not on PATH, and CHROMIUM_EXECUTABLE is not set"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable)


@pytest.fixture(scope="module")
def console_url(devnet: Devnet) -> Iterator[str]:
    key_path = devnet.path / "keys/auditor-0.key"
    with devnet.start_command(URL_PATTERN, "console", f"--key={key_path}") as match:
        yield match.group()


@pytest.fixture
def page(browser: Browser, console_url: str) -> Iterator[Page]:
    """The console. It must raise no script error and request nothing from another origin."""
    errors: list[str] = []
    urls: list[str] = []
    with browser.new_page() as page:
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(console_url)
        expect(page.locator("#validators li")).to_have_count(4)
        yield page
    assert errors == []
    origin = console_url.split("#")[0]
    assert [url for url in urls if not url.removeprefix("blob:").startswith(origin)] == []


def search_entries(page: Page, field: str, text: str) -> None:
    page.get_by_label("Search by", exact=True).select_option(field)
    page.get_by_label("Search text").fill(text)
    page.get_by_role("button", name="Search").click()
    expect(page.locator("#entries-title")).to_contain_text(f"Search by {field}")
    expect(page.locator("#entries-note")).not_to_have_text("Searching")


def download_file(page: Page, name: str) -> Path:
    with page.expect_download() as download:
        page.get_by_role("button", name=f"Download {name}").click()
    return download.value.path()


def test_record_is_found_shown_as_text_and_downloaded(devnet: Devnet, page: Page) -> None:
    entry = devnet.submit_record(MARKUP, f"{MARKUP}\u202e")["entry"]
    envelope = entry["request"]["envelope"]
    expect(page.locator("#entries")).to_contain_text(MARKUP)
    for field, text in [
        ("trade", MARKUP),
        ("position", str(entry["position"])),
        ("request", envelope["request_id"].upper()),
        ("request", f" {envelope['request_id']} {envelope['client']}"),
    ]:
        search_entries(page, field, text)
        expect(page.locator("#entries td:nth-child(4)")).to_have_text([MARKUP])
    page.locator("#entries button").click()
    expect(page.locator("#entry-payload")).to_have_text(MARKUP + r"\u{202e}")
    assert page.locator("main img, dialog img, body script").count() == 0
    assert "Kiravale console" in page.title()

    certificate_path = download_file(page, "certificate")
    assert devnet.run_json_command("verify", str(certificate_path))["entry"] == entry
    assert download_file(page, "payload").read_text() == f"{MARKUP}\u202e"


def test_long_timeline_is_paged(devnet: Devnet, page: Page) -> None:
    rows = "".join(f"payment_release,LC-long,part {index}\n" for index in range(130))
    (devnet.working_directory / "long.csv").write_text("kind,trade_id,payload\n" + rows)
    devnet.run_command("kiravale", "submit", "--file=long.csv")
    search_entries(page, "trade", "LC-long")
    payloads = page.locator("#entries td:nth-child(6)")
    expect(payloads).to_have_text([f"part {index}" for index in range(128)])
    page.get_by_role("button", name="Next page").click()
    expect(payloads).to_have_text(["part 128", "part 129"])
    expect(page.get_by_role("button", name="Next page")).to_be_hidden()


def test_search_explains_invalid_and_absent_values(page: Page) -> None:
    for field, text, expected_note in [
        ("position", "abc", "Expected a position"),
        ("position", "1,000,000", "No entry found"),
        ("trade", "LC-absent", "No entry found"),
        ("request", "LC-1", "Expected a UUID"),
    ]:
        search_entries(page, field, text)
        expect(page.locator("#entries-note")).to_contain_text(expected_note)


def test_policy_blocks_markup_injection(page: Page) -> None:
    script = "() => { try { document.body.innerHTML = 'x' } catch (error) { return error.name } }"
    assert page.evaluate(script) == "TypeError"


def test_throughput_and_latency_follow_the_load(devnet: Devnet, page: Page) -> None:
    def submit_and_read_figures() -> bool:
        devnet.submit_record("LC-load", "x")
        figures = page.locator("#throughput, #latency-p50, #latency-p99").all_inner_texts()
        return all(re.fullmatch(r"[1-9][\d,]*", figure) for figure in figures)

    wait_until(submit_and_read_figures)


def test_mode_switch_is_shown_with_its_cause(devnet: Devnet, page: Page) -> None:
    expect(page.locator("#mode")).to_have_text("Optimistic")
    sequencer = devnet.run_json_command("status", "--validator=0")[0]["status"]["leader"]
    with devnet.pause_validators(sequencer):
        expect(page.locator("#mode")).to_have_text("BFT")
        expect(page.locator("#mode-reason")).to_contain_text(
            re.compile(f"Entered because .* silent.*validator {sequencer} is silent")
        )
        expect(page.locator("#validators li").nth(sequencer)).to_contain_text(
            re.compile(r"height \d+silent")
        )
    expect(page.locator("#mode-reason")).to_contain_text("all ledgers matched")


def test_flag_is_shown_and_its_evidence_is_downloaded(devnet: Devnet, page: Page) -> None:
    evidence = devnet.sign_evidence(3)
    (devnet.working_directory / "evidence.json").write_text(json.dumps(evidence))
    # While the validator is paused, no seal clears its flag.
    with devnet.pause_validators(3):
        devnet.run_command("kiravale", "evidence", "submit", "evidence.json")
        tile = page.locator("#validators li").nth(3)
        expect(tile).to_contain_text("flagged")
        tile.get_by_role("button", name="Evidence at").click()
        evidence_path = download_file(page, "evidence")
    assert devnet.run_json_command("verify", str(evidence_path))["accused"] == evidence["accused"]


def test_revoked_key_gets_no_further_data(devnet: Devnet, browser: Browser) -> None:
    with browser.new_page() as page, ExitStack() as stack:
        with devnet.register_temporary_client() as key_path:
            console = devnet.start_command(URL_PATTERN, "console", f"--key={key_path}")
            origin, token = stack.enter_context(console).group().split("#")
            page.goto(f"{origin}#{token}")
            expect(page.locator("#validators li")).to_have_count(4)
        expect(page.locator("#connection-error")).to_contain_text("refused the access token")
        headers = {"authorization": f"Bearer {token}"}
        response = page.request.get(f"{origin}api/entries/0/certificate", headers=headers)
        assert "refused the access token" in response.text()


@pytest.mark.parametrize("fragment", ["", "#" + "0" * 64])
def test_data_needs_the_session_token(browser: Browser, console_url: str, fragment: str) -> None:
    origin = console_url.split("#")[0]
    with browser.new_page() as page:
        page.goto(origin + fragment)
        expect(page.get_by_role("alert")).to_contain_text("session token is missing or old")
        expect(page.locator("main")).to_be_hidden()
        headers = {"authorization": f"Bearer {fragment[1:]}"}
        for path in ["overview", "entries-before/1", "search/position?text=0", "entries/0/payload"]:
            assert page.request.get(f"{origin}api/{path}", headers=headers).status == 401
