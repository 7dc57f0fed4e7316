import json
import os
import subprocess
import sys

import pytest

from stoker.observe.logs import redact

SCRIPT = """
import logging
from stoker.observe.logs import configure
configure("host-3")
log = logging.getLogger("stoker.part")
log.debug("not shown")
log.info("moved %d\\nshards", 2, extra={"to": {"host-1"}, "odd": object, "name_": "\\ud800"})
try:
    raise ValueError("bad header 'Bearer stk_abcdefgh123' for http://me:hunter2@engine")
except ValueError:
    log.exception("failed")
"""


def logged(**env):
    command = [sys.executable, "-c", SCRIPT]
    return subprocess.run(command, env=os.environ | env, capture_output=True, text=True).stderr


def test_each_record_is_one_line_of_json():
    moved, failed = map(json.loads, logged().splitlines())
    assert (moved["node"], moved["level"], moved["message"]) == (
        "host-3",
        "info",
        "moved 2\nshards",
    )
    assert "host-1" in moved["to"]
    assert "ValueError" in failed["traceback"]


def test_credentials_are_blanked_in_both_formats():
    for text in (logged(), logged(STOKER_LOG_FORMAT="text")):
        assert "Bearer [redacted]" in text
        assert "abcdefgh123" not in text
        assert "hunter2" not in text


@pytest.mark.parametrize(
    "text",
    [
        '{"url":"http://shop:8080/orders/17","error":"declined","user":"ann@example.com"}',
        '{"url":"http://shop:8080","status":500,"user":"ann@example.com"}',
        "['http://shop',500,'ann@example.com']",
        "http://shop:8080/users/ann@example.com",
        "http://shop:8080?user=ann@example.com",
        "http://shop?user=ann@example.com",
        "http://[::1]:4873/@scope/package",
        "http://a:80,http://b/@ann",
        "http://registry:5000/app@sha256:12ab34",
        "http://cdn:8080/react@18.2.0/index.js",
        '{"url":"http://shop:8080/orders","login":"ann@db:22"}',
        '{"url":"redis://cache:6379/0","user":"ann@example.com"}',
        "postgres://db:5432/shop?user=ann@example.com",
    ],
)
def test_a_url_and_a_later_at_sign_are_no_credentials(text):
    for line in (text, json.dumps({"message": text})):
        assert redact(line) == line


@pytest.mark.parametrize(
    "secret",
    [
        *("token", ":pw", "me:1234", "me:a/b", "me:12a/b", "me:a@b/c", "me@corp:pw"),
        *("me:1#a',\"?b=c", "me:1234/abcd", "me:a://b", 'me:a","b'),
    ],
)
def test_only_the_credentials_of_a_url_are_blanked(secret):
    for line in ('{"url":"db://%s@db:1/0","user":"ann@example.com"}', "db://%s@db/0?user=ann@x"):
        assert redact(line % secret) == line % "[redacted]"


@pytest.mark.parametrize("server", ["proxy:3128", "api.example.com:443/v1", "10.0.0.7/v1", "[::1]"])
def test_what_reads_as_a_port_and_a_path_is_a_password_if_a_server_follows(server):
    assert redact(f"at http://me:1234/ab/cd@{server} now") == f"at http://[redacted]@{server} now"


def test_so_it_is_if_the_environment_has_that_url(monkeypatch):
    monkeypatch.setenv("SHOP_URL", url := "https://me:1234/abcd@example.com")
    assert redact(f'{{"url":"{url}/v1"}}') == '{"url":"https://[redacted]@example.com/v1"}'


def test_a_wrong_level_is_named():
    assert "STOKER_LOG_LEVEL is 'LOUD'" in logged(STOKER_LOG_LEVEL="loud")
