"""The controllers' status page, in headless Chromium."""

import base64
import contextlib
import http.client
import http.server
import json
import os
import shutil
import ssl
import threading

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import wait_until

BROWSER_FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disable-dev-shm-usage",
    "--window-size=1360,1100",
]
MARKUP = '<img src=x onerror="document.title=1">'


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Chromium's sandbox does not start as root.
    for flag in [*BROWSER_FLAGS, f"--user-data-dir={tmp_path}", *(["--no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(flag)
    options.accept_insecure_certs = True
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def get_status_port(cluster, site):
    return cluster.get_process_config(f"controller-{site}")["status_port"]


def send_request(port, path, method="GET", headers=None, tls_context=None):
    """Returns the status code and the body."""
    if tls_context:
        connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=60, context=tls_context)
    else:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    try:
        connection.request(method, path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def read_texts(browser, selector):
    """Reads in one script, because the page replaces its elements every second."""
    return browser.execute_script("return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)", selector)


def wait_for_text(browser, selector, expected_text):
    wait_until(lambda: expected_text in "\n".join(read_texts(browser, selector)), f"the page shows {expected_text}")


def test_page_follows_load_and_failures(create_cluster, start_load, browser):
    cluster = create_cluster(settings={"controller.replacement_delay": "1h"})
    segment_count = len(cluster.wait_until_healthy()["segments"])
    load = start_load(cluster.dsn)
    for site in "cba":
        browser.get(f"http://127.0.0.1:{get_status_port(cluster, site)}/")
        wait_for_text(browser, "#source", f"As seen by controller-{site}")
        wait_for_text(browser, "#summary", "every segment has six copies")
    assert read_texts(browser, "#sites h2") == ["Site a", "Site b", "Site c"]
    assert len(read_texts(browser, ".node.good")) == 9
    assert len(read_texts(browser, "#segments .good")) >= segment_count
    wait_for_text(browser, "#servers", "server-a1\ta\twriter")
    wait_for_text(browser, "#proxies", "1/1 connected proxies follow the writer, 0 sessions")
    wait_until(lambda: read_texts(browser, ".figure")[0] != "0", "the page shows throughput")
    for chart in ("throughput", "latency"):
        assert browser.execute_script(f"return document.querySelector('#{chart} polyline').getBBox().height") > 0
    load.finish_without_failures()

    cluster.kill_processes("storage-b1")
    wait_for_text(browser, ".node.bad", "storage-b1")
    wait_for_text(browser, "#summary", "reduced redundancy")
    assert read_texts(browser, "#segments .degraded")

    shaded_count = len(read_texts(browser, "#throughput rect"))
    cluster.kill_processes(*cluster.list_names("storage", "b"), *cluster.list_names("storage", "c"))
    wait_for_text(browser, "#summary", "Writes are not possible")
    wait_for_text(browser, "#summary", "Their missing copies are on storage-b1")
    wait_until(lambda: len(read_texts(browser, "#throughput rect")) > shaded_count, "the chart shades the refusal")
    assert not [entry for entry in browser.get_log("browser") if entry["level"] == "SEVERE"]

    cluster.kill_processes("controller-a")
    wait_for_text(browser, "#summary", "This controller does not reply")


def test_page_says_unknown_while_the_controller_cannot_read_etcd(create_cluster, browser):
    cluster = create_cluster()
    cluster.kill_processes("etcd", "controller-a")
    cluster.start_processes("controller-a")
    cluster.kill_processes(*cluster.list_names("storage", "c"))
    wait_until(lambda: cluster.get_status()["unknown_reason"], "no controller knows the state")
    # The first has stale data, and the second has none.
    for site in "ba":
        browser.get(f"http://127.0.0.1:{get_status_port(cluster, site)}/")
        wait_for_text(browser, "#summary h2", "Unknown")
        wait_for_text(browser, "#source", "Active controller: none")
    assert "Unknown: controller-" in cluster.run_command("status").stdout


def test_page_is_not_green_while_lag_is_unknown(cluster, browser):
    port = get_status_port(cluster, "a")
    browser.get(f"http://127.0.0.1:{port}/")

    def render_summary(status):
        script = "renderHealth(arguments[0]); const e = getElement('summary'); return [e.className, e.innerText]"
        return browser.execute_script(script, status)

    def fetch_healthy_status():
        status = json.loads(send_request(port, "/status.json")[1]) | {"is_lag_unknown": False}
        return status if render_summary(status)[0] == "good" else None

    status = wait_until(fetch_healthy_status, "the banner is green")
    style, text = render_summary(status | {"is_lag_unknown": True})
    assert style == "degraded"
    assert "does not know yet whether every copy has caught up" in text


def test_page_shows_a_gap_and_a_broken_store(create_cluster, browser, tmp_path):
    store = tmp_path / "store"
    cluster = create_cluster(backup=f"file://{store}", replicas=0, nodes_per_site=2)
    port = get_status_port(cluster, "a")
    browser.get(f"http://127.0.0.1:{port}/")
    wait_until(lambda: read_texts(browser, "#summary.good"), "the banner is green")

    # No archiver sees the time of this commit.
    cluster.kill_processes("controller")
    cluster.open_connection().execute("CREATE TABLE notes (id int)")
    cluster.kill_processes("server")
    cluster.start_processes("controller", "server")
    wait_for_text(browser, "#summary.degraded", "The backup has 1 gap")
    wait_for_text(browser, "#summary h2", "the backup needs attention")

    cluster.kill_processes("controller-a")
    store.rename(tmp_path / "store.away")
    cluster.start_processes("controller-a")

    def is_cause_shown():
        status = json.loads(send_request(port, "/status.json")[1])
        # Also in the first seconds, whatever the state of the other processes.
        assert browser.execute_script("return listProcessProblems(arguments[0]).join()", status).count("backup")
        return "cannot open the directory" in status["backup"]["problem"]

    wait_until(is_cause_shown, "the controller names the cause")
    wait_for_text(browser, "#summary", "The backup is behind: cannot open the directory")


def test_page_is_read_only(cluster):
    port = get_status_port(cluster, "a")
    assert send_request(port, "/status.json", "POST")[0] == 405
    assert send_request(port, "/../cluster.toml")[0] == 404


def test_page_needs_password_unless_on_loopback(create_cluster, browser):
    cluster = create_cluster(settings={"controller.status_host": "0.0.0.0"})
    port = get_status_port(cluster, "a")
    password = (cluster.directory / "controller-a/status_password").read_text().strip()
    tls_context = ssl.create_default_context(cafile=cluster.directory / "controller-a/ca.crt")

    def get_status_code(path, credentials):
        headers = {"Authorization": "Basic " + base64.b64encode(credentials.encode()).decode()} if credentials else {}
        return send_request(port, path, headers=headers, tls_context=tls_context)[0]

    for path in ("/", "/status.json"):
        for credentials in (None, "admin:", password, "admin:" + password[:-1], "admin:" + "x" * len(password)):
            assert get_status_code(path, credentials) == 401
        assert get_status_code(path, "admin:" + password) == 200
    with pytest.raises((ConnectionError, http.client.HTTPException)):
        send_request(port, "/status.json")

    browser.get(f"https://admin:{password}@127.0.0.1:{port}/")
    wait_for_text(browser, "#summary", "Writes are possible")


def enlarge_status(status):
    """Turns a real status into that of 600 nodes and 4,000 segments under repair, with markup in its strings."""
    status["nodes"] = [
        status["nodes"][0] | {"name": f"storage-{site}{number}", "site": site, "state": "up"}
        for site in "abc"
        for number in range(1, 201)
    ]
    status["nodes"][0] |= {"name": MARKUP, "state": "silent", "down_seconds": 12}
    status["live_copies_by_segment"] = [5 if segment % 100 == 7 else 6 for segment in range(4000)]
    status["repairs"] = [
        {"segment": segment, "node": MARKUP, "copied_bytes": "1024", "total_bytes": "4096", "remaining_seconds": 9}
        for segment in range(7, 4000, 100)
    ]
    status["servers"][-1]["name"] = MARKUP
    return status | {"write_refusal": MARKUP, "active_controller": MARKUP}


@contextlib.contextmanager
def serve_edited_status(cluster, edit_status):
    """Serves a real controller's page with an edited status, and without the Content-Security-Policy header."""
    port = get_status_port(cluster, "a")
    status = edit_status(json.loads(send_request(port, "/status.json")[1]))
    bodies = {"/": send_request(port, "/")[1], "/status.json": json.dumps(status).encode()}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(bodies[self.path])

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/"
        finally:
            server.shutdown()


@pytest.fixture
def large_cluster_url(cluster):
    with serve_edited_status(cluster, enlarge_status) as url:
        yield url


def test_page_attributes_refusal_to_former_host(cluster, browser):
    def add_refusals(status):
        status["nodes"][0] |= {"name": "storage-a1", "refusal": "node storage-a1 has moved from host old to new"}
        status["nodes"][1] |= {"name": "storage-a2", "refusal": "its disk is invalid"}
        return status | {"unknown_reason": "", "write_refusal": "no server is the writer"}

    with serve_edited_status(cluster, add_refusals) as url:
        browser.get(url)
        wait_for_text(browser, "#summary", "has moved")
        summary = read_texts(browser, "#summary")[0]
    assert "A former host of storage-a1 reports that node storage-a1 has moved" in summary
    assert "storage-a2 reports that its disk is invalid" in summary


def test_charts_shade_a_refusal_and_keep_short_latencies_readable(cluster, browser):
    def add_outage(status):
        latencies_ms = [2] * 10 + [0] * 20 + [20_000] + [4] * 9
        return status | {"history": [
            {"age_seconds": 40 - index, "transactions_per_s": 100 * bool(latency_ms), "commit_p99_ms": latency_ms,
             "are_writes_refused": not latency_ms} for index, latency_ms in enumerate(latencies_ms)]}

    with serve_edited_status(cluster, add_outage) as url:
        browser.get(url)
        wait_until(lambda: len(read_texts(browser, "#latency rect")) == 20, "the chart shades the refusal")
        heights = browser.execute_script(
            "return [...document.querySelectorAll('#latency polyline')].map((bar) => bar.getBBox().height)")
    assert 20 < heights[0] < heights[-1] - 4 < heights[10] <= 120


def test_page_does_not_name_dead_controller_as_active(cluster, browser):
    changes = {"active_controller": "controller-b", "unhealthy_peers": ["controller-b"]}
    with serve_edited_status(cluster, lambda status: status | changes) as url:
        browser.get(url)
        wait_for_text(browser, "#source", "Active controller")
        assert "Active controller: none that answers; the last was controller-b" in read_texts(browser, "#source")[0]


def test_page_fits_600_nodes_and_escapes_names(large_cluster_url, browser):
    browser.get(large_cluster_url)
    for selector in ("#summary", "#source", ".node.bad", "#repairs", "#servers"):
        wait_for_text(browser, selector, MARKUP)
    assert not read_texts(browser, "img")
    assert browser.title == "Hexad"

    assert len(read_texts(browser, ".cells .node")) == 600
    assert len(read_texts(browser, "#segments .degraded")) == 40
    wait_for_text(browser, "#repairs", "9 s")
    wait_for_text(browser, "#repairs", "slowest of 40")
    assert browser.execute_script("return document.documentElement.scrollWidth <= window.innerWidth")
    assert browser.execute_script("return document.documentElement.scrollHeight") < 1600


def test_page_names_each_kind_of_missing_process(create_cluster, browser):
    cluster = create_cluster(nodes_per_site=2)
    browser.get(f"http://127.0.0.1:{get_status_port(cluster, 'a')}/")
    for name in ("etcd-c1", "controller-c", "server-c1"):
        wait_until(lambda: read_texts(browser, "#summary.good"), "the banner is green")
        cluster.kill_processes(name)
        wait_for_text(browser, "#summary.degraded", name)
        cluster.start_processes(name)
    cluster.kill_processes("controller-a")
    wait_for_text(browser, "#summary", " s old.")


def test_page_shows_no_commits_while_none_completes(create_cluster, browser):
    def get_writer_status():
        return next(server for server in cluster.get_status()["servers"] if server["role"] == "writer")

    cluster = create_cluster(nodes_per_site=2, replicas=0)
    browser.get(f"http://127.0.0.1:{get_status_port(cluster, 'a')}/")
    wait_until(lambda: read_texts(browser, ".figure")[:2] == ["0", "none"], "the page shows no rate and no latency")
    cluster.kill_processes("etcd")
    wait_for_text(browser, "#summary", "server-a1 accepts writes")
    # Without its lease, the writer appends empty commits.
    first_status = get_writer_status()
    wait_until(lambda: get_writer_status()["record_count"] > first_status["record_count"] + 10, "empty commits")
    assert get_writer_status()["transaction_count"] == first_status["transaction_count"]
    cluster.kill_processes(*cluster.list_names("storage", "b"), *cluster.list_names("storage", "c"))
    wait_for_text(browser, "#summary.bad", "Writes are not possible")
