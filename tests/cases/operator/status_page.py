"""Shared code of the status page cases: renders a controller's page in headless Chromium."""
import contextlib
import os
import re
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

BROWSER_FLAGS = [
    "--headless", "--no-sandbox", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server",
    "--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-dev-shm-usage",
]
READ_SCRIPT = """
const summary = document.getElementById("summary");
const figures = [...document.getElementById("figures").children];
return {style: summary.className, summary: summary.innerText,
        ...Object.fromEntries(figures.map((figure) => [figure.firstChild.textContent, figure.lastChild.textContent]))};
"""


@contextlib.contextmanager
def open_status_page(cluster, controller_name):
    """Yields a function that returns the banner's `style` and `summary`, and each figure by its label."""
    host = re.search(r'status_host = "(.*)"', cluster.tables[controller_name])[1]
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in [*BROWSER_FLAGS, f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {host}",
                 f"--user-data-dir={os.path.join(cluster.root_directory, 'browser')}"]:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
        browser.get(f"http://{host}:7422/")
        yield lambda: browser.execute_script(READ_SCRIPT)
