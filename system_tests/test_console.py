"""The web console in Chromium."""

import hashlib
import json
import os
import re
import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from uuid import uuid4

import pytest
from playwright.sync_api import Browser, Page, Route, ViewportSize, expect, sync_playwright

from system_tests.support import TIMEOUT_S, Devnet, pause_processes, wait_until
from system_tests.test_reassignment import SUBMIT, reassign_new_stream

MARKUP = '<img src=x onerror="document.title=1"><script>document.title=1</script>'
PHONE_VIEWPORT = ViewportSize(width=390, height=700)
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
    with browser.new_context() as context:
        page = context.new_page()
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


def read_entry_fields(page: Page) -> dict[str, str]:
    expect(page.locator("dialog")).to_be_visible()
    names, values = (page.locator(f"#entry-fields {it}").all_inner_texts() for it in ["dt", "dd"])
    return dict(zip(names, values, strict=True))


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


def test_only_a_console_with_the_key_shows_a_plaintext(
    devnet: Devnet, browser: Browser, page: Page
) -> None:
    devnet.run_script(
        "kiravale keygen --encryption a.pem\n"
        f"kiravale governance --key {devnet.get_governance_key(0)} register-encryption-key a.pem\n"
        "kiravale submit --kind payment_release --trade-id LC-secret --payload 'EUR 5'"
        " --recipients member-0 --encryption-key a.pem"
    )
    search_entries(page, "trade", "LC-secret")
    expect(page.locator("#entries td:nth-child(6)")).to_have_text(["(150 bytes, encrypted)"])
    page.locator("#entries button").click()
    ciphertext_digest = hashlib.sha256(download_file(page, "ciphertext").read_bytes()).hexdigest()
    assert read_entry_fields(page)["Ciphertext SHA-256"] == ciphertext_digest
    with (
        devnet.start_command(URL_PATTERN, "console", "--encryption-key=a.pem") as match,
        browser.new_page() as recipient_page,
    ):
        recipient_page.goto(match.group())
        search_entries(recipient_page, "trade", "LC-secret")
        recipient_page.locator("#entries button").click()
        expect(recipient_page.locator("#entry-payload")).to_have_text("EUR 5")
        expect(recipient_page.locator("#entry-fields")).to_contain_text("decrypted")
        assert download_file(recipient_page, "payload").read_text() == "EUR 5"
        fields = read_entry_fields(recipient_page)
        assert (fields["Plaintext"], fields["Ciphertext"]) == ("5 bytes", "150 bytes")
        assert fields["Plaintext SHA-256"] == hashlib.sha256(b"EUR 5").hexdigest()


def submit_parts(devnet: Devnet, trade_id: str, count: int) -> None:
    rows = f"echo kind,trade_id,payload; seq -f 'payment_release,{trade_id},part %g' {count}"
    devnet.run_script(f"({rows}) | kiravale submit --file - --import-id '{trade_id}'")
    devnet.submit_record("LC-other", "x")


def expect_parts(page: Page, first: int, last: int, note: str) -> None:
    expected = [f"part {index}" for index in range(first, last + 1)]
    expect(page.locator("#entries td:nth-child(6)")).to_have_text(expected)
    expect(page.locator("#entries-note")).to_have_text(note)


def test_long_timeline_is_paged(devnet: Devnet, page: Page) -> None:
    submit_parts(devnet, "LC-long", 300)
    next_page, previous_page = (page.get_by_text(f"{it} page") for it in ["Next", "Previous"])
    search_entries(page, "trade", "LC-long")
    expect_parts(page, 1, 128, "Verified entries 1 to 128. More follow")
    expect(previous_page).to_be_hidden()
    next_page.click()
    next_page.click()
    expect_parts(page, 257, 300, "Verified entries 257 to 300 of 300")
    expect(next_page).to_be_hidden()
    previous_page.click()
    expect_parts(page, 129, 256, "Verified entries 129 to 256. More follow")

    submit_parts(devnet, "LC-full", 128)
    search_entries(page, "trade", "LC-full")
    expect_parts(page, 1, 128, "128 verified entries")
    expect(next_page).to_be_hidden()


def test_pages_cover_the_whole_ledger(devnet: Devnet, page: Page) -> None:
    submit_parts(devnet, "LC-pages", 300)
    devnet.submit_record("LC-newest", "x")
    expect(page.locator("#entries")).to_contain_text("LC-newest")
    labels = page.locator("#entries button")
    positions: list[int] = []
    while True:
        positions += [int(text.replace(",", "")) for text in labels.all_inner_texts()]
        if positions[-1] == 0:
            break
        page.get_by_role("button", name="Older").click()
        expect(labels.first).to_have_text(f"{positions[-1] - 1:,}")
    assert positions == list(range(positions[0], -1, -1)) and len(positions) > 300
    expect(page.locator("#older-entries")).to_be_hidden()

    page.goto(page.url.split("?")[0] + "?entry=200")
    page.get_by_role("link", name="Show in the ledger").click()
    expect(page.locator("#entries-note")).to_have_text("Verified positions 73 to 200")
    for name, expected_range in [("Oldest", "0 to 127"), ("Newer", "128 to 255")]:
        page.get_by_role("button", name=name).click()
        expect(page.locator("#entries-note")).to_have_text(f"Verified positions {expected_range}")


def test_latest_entries_return_without_a_further_overview(devnet: Devnet, page: Page) -> None:
    devnet.submit_record("LC-back", "x")
    expect(page.locator("#entries")).to_contain_text("LC-back")
    search_entries(page, "position", "0")
    page.route("**/api/overview", lambda route: route.abort())
    page.locator("#entries").hover()
    page.get_by_role("button", name="Back to the latest").click()
    expect(page.locator("#entries")).to_contain_text("LC-back")


def test_focus_returns_to_a_table_that_changed_behind_a_dialog(devnet: Devnet, page: Page) -> None:
    position = devnet.submit_record("LC-focus", "x")["entry"]["position"]
    page.get_by_role("button", name=f"{position:,}", exact=True).click()
    expect(page.locator("dialog")).to_be_visible()
    devnet.submit_record("LC-behind", "x")
    expect(page.locator("#entries")).to_contain_text("LC-behind")
    page.keyboard.press("Escape")
    expect(page.locator("#entries button:focus")).to_have_text(f"{position:,}")


def test_shared_search_is_on_screen_after_a_late_overview(devnet: Devnet, page: Page) -> None:
    devnet.submit_record("LC-shared", "x")
    page.set_viewport_size(ViewportSize(width=320, height=600))
    page.route("**/api/overview", lambda route: route.abort())
    page.goto(f"{page.url}?field=trade&text=LC-shared")
    expect(page.locator("#entries")).to_contain_text("LC-shared")
    page.unroute("**/api/overview")
    expect(page.locator("#entries tr")).to_be_in_viewport(ratio=0.99)
    page.locator("#entries button").click()
    expect(page.locator("dialog")).to_be_in_viewport(ratio=0.99)


def test_token_errors_end_when_a_token_is_accepted(
    devnet: Devnet, browser: Browser, console_url: str
) -> None:
    position = devnet.submit_record("LC-token", "accepted")["entry"]["position"]
    origin, token = console_url.split("#")
    with browser.new_page() as page:
        page.goto(f"{origin}?field=trade&text=LC-token&entry={position}")
        expect(page.locator("#entry-error")).to_contain_text("session token")
        page.goto(f"{page.url}#{token}")
        expect(page.locator("#entry-payload")).to_have_text("accepted")
        expect(page.locator("body")).not_to_contain_text("session token")


def test_search_error_stays_while_the_search_is_repeated(page: Page) -> None:
    page.route("**/api/search/*", lambda route: None)
    page.route("**/api/search/*", lambda route: route.fulfill(status=502, body="down"), times=1)
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    search_entries(page, "trade", "LC-failing")
    wait_until(lambda: page.title() and sum("LC-failing" in url for url in urls) == 2)
    assert page.locator("#entries-note").inner_text() == "down"


def test_every_blocker_can_be_read(page: Page) -> None:
    def add_blockers(route: Route) -> None:
        overview = route.fetch().json()
        overview["status"]["mode"] = "bft"
        overview["unconfirmed_blockers"] = []
        route.fulfill(json=overview | {"blockers": ["first", "second", "third", "fourth"]})

    page.route("**/api/overview", add_blockers)
    page.get_by_text("2 more").click()
    expect(page.get_by_text("fourth")).to_be_visible()
    page.unroute_all(behavior="wait")


def test_an_unconfirmed_blocker_is_not_given_as_the_reason(page: Page) -> None:
    def add_blockers(route: Route) -> None:
        overview = route.fetch().json()
        overview["status"]["mode"] = "bft"
        route.fulfill(json=overview | {"blockers": ["first"], "unconfirmed_blockers": ["second"]})

    page.route("**/api/overview", add_blockers)
    expect(page.locator("#mode-reason")).to_contain_text("It stays because first.")
    page.get_by_text("1 more").click()
    expect(page.locator("#blockers")).to_have_text("second")
    page.unroute_all(behavior="wait")


def test_address_holds_the_search_the_page_and_the_entry(devnet: Devnet, page: Page) -> None:
    submit_parts(devnet, "LC #&+", 130)
    search_entries(page, "trade", "LC #&+")
    page.get_by_text("Next page").click()
    page.locator("#entries button").last.click()
    expect(page.locator("dialog")).to_be_visible()
    page.reload()
    with page.context.new_page() as other_tab:
        other_tab.goto(page.url)
        for tab in [page, other_tab]:
            expect(tab.locator("#entry-payload")).to_have_text("part 130")
            expect_parts(tab, 129, 130, "Verified entries 129 to 130 of 130")
        other_tab.get_by_role("link", name="Link to this entry").click()
        expect(other_tab.locator("#entries-title")).to_have_text("Latest entries")
        expect(other_tab.locator("#entry-payload")).to_have_text("part 130")
    page.go_back()
    expect(page.locator("dialog")).to_be_hidden()
    page.go_back()
    expect_parts(page, 1, 128, "Verified entries 1 to 128. More follow")


@pytest.mark.parametrize("fragment", ["#entries", "#" + "0" * 64])
def test_fragment_does_not_replace_the_session_token(page: Page, fragment: str) -> None:
    address = page.url
    for url in ["about:blank", address + fragment]:
        page.goto(url)
    expect(page.locator("#validators li")).to_have_count(4)
    page.reload()
    expect(page.locator("#validators li")).to_have_count(4)


def test_latest_entries_update_after_escape(devnet: Devnet, page: Page) -> None:
    devnet.submit_record("LC-before", "x")
    page.locator("#entries button").first.click()
    expect(page.locator("dialog")).to_be_visible()
    page.keyboard.press("Escape")
    devnet.submit_record("LC-after", "x")
    expect(page.locator("#entries")).to_contain_text("LC-after")
    expect(page.locator("#entries button:focus")).to_have_count(1)
    assert "entry=" not in page.url


def test_suspended_console_is_shown_as_out_of_date(devnet: Devnet, page: Page) -> None:
    page.set_viewport_size(PHONE_VIEWPORT)
    page.locator("#entries-title").scroll_into_view_if_needed()
    banner = page.locator("#connection-error")
    with pause_processes(int(devnet.run_command("pgrep", "-f", f"console --key={devnet.path}"))):
        expect(banner).to_contain_text(re.compile(r"Out of date: .* UTC, \d+ s ago"))
        expect(banner).to_be_in_viewport()
        expect(page.locator("#mode")).to_have_text("Unknown")
        expect(page.locator("main")).not_to_contain_text("validators vote")
    expect(banner).to_be_hidden()
    expect(page.locator("main")).to_contain_text("4 of 4 validators vote")


def test_results_are_on_a_narrow_screen(devnet: Devnet, page: Page) -> None:
    page.set_viewport_size(PHONE_VIEWPORT)
    devnet.submit_record("n" * 128, "y" * 500)
    search_entries(page, "trade", "n" * 128)
    for index in range(6):
        expect(page.locator("#entries td").nth(index)).to_be_in_viewport(ratio=0.99)
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE_VIEWPORT["width"]


def test_success_clears_a_download_error(devnet: Devnet, page: Page) -> None:
    page.goto(f"{page.url}?entry={devnet.submit_record('LC-1', 'x')['entry']['position']}")
    page.route("**/payload", lambda route: route.abort(), times=1)
    page.get_by_role("button", name="Download payload").click()
    expect(page.locator("#download-error")).to_be_visible()
    download_file(page, "payload")
    expect(page.locator("#download-error")).to_be_hidden()


def test_search_explains_invalid_and_absent_values(page: Page) -> None:
    for field, text, expected_note in [
        ("position", "abc", "Expected a position"),
        ("position", "12,5", "Expected a position"),
        ("request", "eb6305c9-1f7f-49de-aed0-16487c27b42d", "add its signer's key"),
        ("position", "1,000,000", "No entry found"),
        ("trade", "LC-absent", "No entry found"),
        ("request", "LC-1", "Expected a UUID"),
        ("trade", "x" * 129, "Expected a trade id of at most 128 bytes"),
        ("stream", "x" * 100_000, "Expected at most 1024 characters"),
    ]:
        search_entries(page, field, text)
        expect(page.locator("#entries-note")).to_contain_text(expected_note)
    page.goto(page.url.split("?")[0] + "?field=trade&text=LC-1&start=-1")
    expect(page.locator("#entries-note")).to_contain_text("Expected a position as `start`")


def test_a_stream_search_shows_a_pending_reassignment(devnet: Devnet, page: Page) -> None:
    reassign_new_stream(devnet, "BL-1")
    search_entries(page, "stream", "BL-1")
    expect(page.locator("#entries-note")).to_contain_text("from member-0 to member-2")
    page.locator("#entries button").click()
    assert read_entry_fields(page)["Searched stream now"].startswith("Version 1, writers member-2")


def test_a_dialog_shows_the_current_writers_of_the_searched_stream(
    devnet: Devnet, page: Page
) -> None:
    """K1052."""

    def transfer_stream(version: int, writer: int) -> None:
        options = [
            "--stream=@member-0/K1052",
            f"--expected-version={version}",
            f"--writers=member-{writer}",
        ]
        devnet.run_json_command(*SUBMIT, *options, f"--key={devnet.path}/keys/client-{version}.key")

    transfer_stream(0, 1)
    search_entries(page, "stream", "@member-0/K1052")
    transfer_stream(1, 2)
    page.locator("#entries button").click()
    assert read_entry_fields(page)["Searched stream now"] == "Version 2, writers member-2"
    current_state = page.locator("dt:text('Searched stream now') + dd")
    transfer_stream(2, 3)
    expect(current_state).to_have_text("Version 3, writers member-3")
    page.route("**/api/stream?*", lambda route: None)
    expect(current_state).to_have_text("Unknown. The read timed out.")


def test_a_stream_search_names_its_writers(devnet: Devnet, page: Page) -> None:
    streams = [
        {"name": "LC-2", "may_create": True},
        {"name": "BL-2", "expected_version": 0, "writers": ["member-1"]},
    ]
    row = {"kind": "shipment_handoff", "trade_id": "LC-2", "payload": "x", "streams": streams}
    devnet.run_script(f"echo '{json.dumps(row)}' | kiravale submit --file - --import-id BL-2")
    stream_id = devnet.run_json_command("stream", "BL-2")["stream_id"]
    search_entries(page, "stream", "BL-2")
    expect(page.locator("#entries-note")).to_contain_text("Version 1, writers member-1.")
    page.locator("#entries button").click()
    fields = read_entry_fields(page)
    assert fields["Searched stream at this entry"] == f"{stream_id}: version 1, writers member-1"
    assert fields["Stream at this entry"].endswith("writers member-0")
    page.keyboard.press("Escape")
    expect(page.locator("dialog")).to_be_hidden()
    page.goto(f"{page.url.split('?')[0]}?field=stream&text={stream_id}")
    expect(page.locator("#entries-note")).to_contain_text("not by its id")


def test_policy_blocks_markup_injection(page: Page) -> None:
    script = "() => { try { document.body.innerHTML = 'x' } catch (error) { return error.name } }"
    assert page.evaluate(script) == "TypeError"


def test_throughput_and_latency_follow_the_load(devnet: Devnet, page: Page) -> None:
    def submit_and_read_figures() -> bool:
        devnet.submit_record("LC-load", "x")
        figures = page.locator("#throughput, #latency-p50, #latency-p99").all_inner_texts()
        return all(re.fullmatch(r"[1-9][\d,]*", figure) for figure in figures)

    wait_until(submit_and_read_figures)


def test_trade_ids_are_shown_whole_with_their_spaces(devnet: Devnet, page: Page) -> None:
    trade_id = "LC/9  Köln, with a name that is wider than its column"
    devnet.submit_record(trade_id, "x")
    search_entries(page, "trade", trade_id)
    cell = page.locator("#entries td:nth-child(4)")
    assert cell.inner_text() == trade_id
    assert cell.evaluate("cell => cell.scrollWidth <= cell.clientWidth")
    expect(page.locator("#entries-panel")).to_contain_text(re.compile(r"As of .* UTC"))
    page.locator("#entries button").click()
    expect(page.locator("dialog")).to_be_visible()
    assert trade_id in page.locator("#entry-fields").inner_text()


def test_paging_and_closing_an_entry_keep_the_view(devnet: Devnet, page: Page) -> None:
    submit_parts(devnet, "LC-two-pages", 256)
    search_entries(page, "trade", "LC-two-pages")
    box = page.get_by_text("Next page").bounding_box()
    assert box
    page.get_by_text("Next page").press("Enter")
    expect_parts(page, 129, 256, "Verified entries 129 to 256 of 256")
    assert page.locator("#entries-panel :focus").count() == 1
    page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2)
    assert "start=" in page.url
    page.locator("#entries button").first.click()
    page.get_by_role("button", name="Close").click()
    wait_until(lambda: page.evaluate("history.state"))
    page.go_back()
    assert "entry=" not in page.url and "start=" not in page.url


def test_failed_reads_are_repeated(devnet: Devnet, page: Page) -> None:
    position = devnet.submit_record("LC-repeated", "found later")["entry"]["position"]
    page.route("**/api/search/*", lambda route: route.fulfill(status=502, body="down"), times=2)
    page.goto(f"{page.url}?field=trade&text=LC-repeated&entry={position}")
    expect(page.locator("#entry-payload")).to_have_text("found later")
    expect(page.locator("#entries")).to_contain_text("found later")
    expect(page.locator("#entry-error")).to_be_hidden()


def test_throughput_ignores_the_samples_before_a_gap(page: Page) -> None:
    script = """async () => {
        const { updateCharts } = await import("./charts.js");
        const timeMs = performance.now() + 20_000;
        performance.now = () => timeMs;
        updateCharts({ status: { entry_count: 1e6 }, validators: [] });
        return document.getElementById("throughput").textContent;
    }"""
    assert page.evaluate(script) == "\N{EN DASH}"


def test_partly_started_cluster_is_shown_as_it_is(browser: Browser, tmp_path: Path) -> None:
    cluster = Devnet(tmp_path)
    with cluster.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        cluster.submit_record("LC-1", "x")
    path = cluster.get_data_directory(0) / "config.toml"
    cluster.run_script(f"sed -i /pin_bft_mode/d {path}; echo 'pin_bft_mode = true' >> {path}")
    with browser.new_page() as page, ExitStack() as stack:

        def open_console(*options: str) -> None:
            console = cluster.start_command(URL_PATTERN, "console", *options)
            page.goto(stack.enter_context(console).group())

        for validator in [0, 1]:
            stack.enter_context(cluster.run_validator(validator))
        open_console()
        expect(page.locator("#mode")).to_have_text("No quorum")
        expect(page.locator("#validators li").nth(3)).to_contain_text("height unknown")
        for validator in [2, 3]:
            stack.enter_context(cluster.run_validator(validator))
        expect(page.locator("#mode-reason")).to_contain_text("validator 0 is configured with pin")

        edit = '.members[2, 3].validator.api_address |= sub("127.0.0.1"; "127.0.0.2")'
        cluster.run_script(f"jq '{edit}' $KIRAVALE_GENESIS > unreachable.json")
        open_console("--genesis=unreachable.json")
        expect(page.locator("#quorum-detail")).to_contain_text("2 of 4 validators vote, and 2 more")
        expect(page.locator("#mode")).to_have_text("BFT")


def test_mode_switch_is_shown_with_its_cause(devnet: Devnet, page: Page) -> None:
    expect(page.locator("#mode")).to_have_text("Optimistic")
    sequencer = devnet.run_json_command("status", "--validator=0")[0]["status"]["leader"]
    with devnet.pause_validators(sequencer):
        expect(page.locator("#mode")).to_have_text("BFT")
        expect(page.locator("#mode-reason")).to_contain_text(
            re.compile(f"Entered because .* silent.*validator {sequencer} is silent")
        )
        expect(page.locator("#validators li").nth(sequencer)).to_contain_text(
            re.compile(r"height [\d,]+silent")
        )
    expect(page.locator("#mode-reason")).to_contain_text("all ledgers matched")


def test_the_last_abort_names_the_previous_sequencer(devnet: Devnet, page: Page) -> None:
    """K1054. A paused sequencer can also be blamed as a stalled validator, which has the name."""
    expect(page.locator("#mode")).to_have_text("Optimistic")
    sequencer = devnet.run_json_command("status", "--validator=0")[0]["status"]["leader"]
    cause = rf"[\w ]*\(?member-{sequencer}\b"
    with devnet.pause_validators(sequencer):
        expect(page.locator("#mode-reason")).to_contain_text(re.compile(f"Entered because {cause}"))
        text = devnet.run_command("kiravale", "status")
        assert re.search(rf"last abort: {cause}.*\(reported by \d of \d\)", text), text
    expect(page.locator("#mode-reason")).to_contain_text(re.compile(f"Last abort: {cause}"))


def test_blockers_are_counted_over_all_statuses(devnet: Devnet, page: Page) -> None:
    """K1053."""
    with devnet.pause_validators(2):
        expect(page.locator("#mode-reason")).to_contain_text(
            "validator 2 is silent, lags or does not vote (reported by 3 of 3)"
        )
    expect(page.locator("#mode")).to_have_text("Optimistic")


def test_a_lost_quorum_is_explained_by_its_missing_voters(devnet: Devnet, page: Page) -> None:
    expect(page.locator("#mode")).to_have_text("Optimistic")
    with devnet.pause_validators(2, 3):
        expect(page.locator("#mode")).to_have_text("No quorum")
        expect(page.locator("#mode-reason")).to_have_text(
            "Nothing commits until 3 validators vote. Not voting: member-2, member-3."
        )
    expect(page.locator("#mode-reason")).to_contain_text("all ledgers matched")


def test_a_rate_below_one_entry_per_second_is_not_shown_as_0(devnet: Devnet, page: Page) -> None:
    expect(page.locator("#throughput")).to_have_text("0")
    devnet.submit_record("LC-rate", "x")
    expect(page.locator("#throughput")).to_have_text(re.compile(r"^0\.[1-4]\d?$"))


def test_flag_is_shown_and_its_evidence_is_downloaded(devnet: Devnet, page: Page) -> None:
    evidence = devnet.sign_evidence(3)
    (devnet.working_directory / "evidence.json").write_text(json.dumps(evidence))
    # While the validator is paused, no seal clears its flag.
    with devnet.pause_validators(3):
        devnet.run_command("kiravale", "evidence", "submit", "evidence.json")
        tile = page.locator("#validators li").nth(3)
        expect(tile).to_contain_text("flagged")
        tile.get_by_role("button", name="Evidence at").click()
        expect(page.locator("#entry-payload")).to_contain_text("the validator of member-3 signed")
        expect(page.locator("#entry-fields")).not_to_contain_text("Member")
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


def test_suspension_is_shown_with_its_proposal(devnet: Devnet, page: Page) -> None:
    devnet.pass_proposal("propose suspend-validator member-2", [0, 1, 3])
    expect(page.locator("#validators li").nth(2)).to_contain_text("suspended")
    expect(page.locator("#entries")).to_contain_text("action: suspend_validator member: member-2")
    expect(page.locator("#entries")).to_contain_text("approval of proposal")


def test_the_dialog_of_a_rejection_has_no_badge_of_success(devnet: Devnet, page: Page) -> None:
    record = ["submit", "--kind=payment_release", "--trade-id=K885", "--payload=x", "--stream=K885"]
    record.append("--may-create")
    position = devnet.run_json_command(*record, "--expected-version=0")["entry"]["position"]
    devnet.run_command("kiravale", *record, "--expected-version=0", expected_code=5)
    search_entries(page, "position", str(position + 1))
    page.locator("#entries button").click()
    expect(page.locator("#entry-fields")).to_contain_text("rejection", ignore_case=True)
    expect(page.locator("dialog .badge.bad:visible")).to_contain_text("nothing was recorded")
    expect(page.locator("dialog .badge.good")).to_have_count(0)
    assert "Payload" not in read_entry_fields(page)
    page.goto(f"{page.url.split('?')[0]}?entry={position}")
    expect(page.locator("dialog .badge:visible")).to_have_text(["Proof verified"])


def test_a_request_search_lists_a_record_and_a_rejection(devnet: Devnet, page: Page) -> None:
    request_id = str(uuid4())
    record = ["submit", "--kind=payment_release", "--trade-id=K842", "--payload=x", "--stream=K842"]
    record.append("--may-create")
    record += ["--expected-version=0", f"--request-id={request_id}"]
    devnet.run_json_command(*record)
    rival_option = f"--key={devnet.path}/keys/client-1.key"
    devnet.run_command("kiravale", *record, rival_option, expected_code=5)
    search_entries(page, "request", request_id)
    expect(page.locator("#entries td:nth-child(3)")).to_have_text(["payment release", "rejection"])
    expect(page.locator("#entries td:nth-child(5)")).to_have_text(["member-0", "member-1"])
