"""Chromium's EventSource follows the gateway's events through restarts and a lost quorum."""

import json

from playwright.sync_api import Browser, Page

from system_tests.examples import read_examples
from system_tests.gateway import TOKEN, Endpoint, Gateway
from system_tests.support import Devnet, wait_until
from system_tests.test_console import browser
from system_tests.test_proxies import NGINX_CONFIG, run_proxy

__all__ = ["browser"]

OPEN_SOURCE = """() => {
    window.payloads = [];
    window.errors = [];
    window.openCount = 0;
    window.source = new EventSource("/v1/events");
    source.onopen = () => openCount++;
    source.onmessage = (event) => payloads.push(JSON.parse(event.data).payload);
    source.onerror = (event) => event.data && errors.push(event.data);
}"""


def open_event_source(browser: Browser, endpoint: Endpoint) -> Page:
    page = browser.new_page(extra_http_headers={"authorization": f"Bearer {TOKEN}"})
    page.goto(f"{endpoint.get_url()}/healthz")
    page.evaluate(OPEN_SOURCE)
    return page


def wait_for_condition(page: Page, condition: str) -> None:
    def is_true() -> bool:
        assert not page.evaluate("source.readyState == EventSource.CLOSED"), page.url
        return bool(page.evaluate(condition))

    wait_until(is_true)


def wait_for_reconnection(page: Page) -> None:
    wait_for_condition(page, f"openCount > {page.evaluate('openCount')}")


def test_an_event_source_gets_each_record_once(new_devnet: Devnet, browser: Browser) -> None:
    expected: list[str] = []

    def check_next_record() -> None:
        expected.append(f"record {len(expected)}")
        gateway.submit_record(expected[-1])
        for page in [direct_page, proxied_page]:
            wait_for_condition(page, f"payloads.includes({json.dumps(expected[-1])})")
            assert page.evaluate("payloads") == expected

    [rules] = read_examples("gateway.md", "Events", "nginx")
    gateway = Gateway(new_devnet)
    rules = rules.replace("GATEWAY_URL", gateway.get_url()) + "location / { return 200 ok; }"
    rules = f"default_type text/plain; {rules}"
    with (
        gateway,
        run_proxy(new_devnet, NGINX_CONFIG, upstream=rules, server_group="") as proxy,
        open_event_source(browser, gateway) as direct_page,
        open_event_source(browser, proxy) as proxied_page,
    ):
        check_next_record()
        # No record lies between these restarts.
        for stop_process in [gateway.__exit__, gateway.__exit__, gateway.kill_process]:
            stop_process()
            wait_for_reconnection(proxied_page)
            gateway.start_process()
            wait_until(lambda: direct_page.title() or gateway.get_usage("event_streams") == 2)
        check_next_record()
        with new_devnet.pause_validators(2, 3):
            for page in [direct_page, proxied_page]:
                wait_for_condition(page, "errors.filter(it => it.includes('no quorum')).length > 1")
        check_next_record()
