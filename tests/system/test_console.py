"""`tocsin console`, as Chromium displays it."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import random
import shutil
import socket
import subprocess
import time

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness.cluster import TIMEOUT_SECONDS, TOCSIN, wait_until
from tests.system import freight
from tests.system.fake_fleet import FakeAgent, create_answer, encode_report
from tests.system.test_report import CHROMIUM_OPTIONS, MARKUP

CELLS_SCRIPT = """return [...document.querySelectorAll(`#${arguments[0]} tr`)].slice(1)
    .map(row => [...row.cells].map(cell => cell.textContent))"""
TEXT_SCRIPT = "return document.querySelector(arguments[0])?.textContent ?? ''"
CLICK_SCRIPT = """[...document.querySelectorAll(arguments[0])]
    .find(element => element.textContent.includes(arguments[1])).click()"""
SERIES_SCRIPT = "return chart.data.datasets.map(series => series.data.at(-1))"


class Page:
    """Each method is one script, because the page replaces its elements after every query."""

    def __init__(self, driver):
        self.driver = driver

    def get_text(self, selector):
        return self.driver.execute_script(TEXT_SCRIPT, selector)

    def get_count(self, category):
        return self.get_text(f"#categories .{category} strong")

    def list_rows(self, table):
        return self.driver.execute_script(CELLS_SCRIPT, table)

    def list_host_names(self):
        return [row[0] for row in self.list_rows("hosts")]

    def click_button(self, selector, text=""):
        self.driver.execute_script(CLICK_SCRIPT, selector, text)


@contextlib.contextmanager
def open_page(cluster, port):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    arguments = [*CHROMIUM_OPTIONS, "--window-size=1440,1500"]
    for argument in arguments + ["--no-sandbox"] * (os.geteuid() == 0):
        if argument != "--dump-dom":
            options.add_argument(argument)
    service = Service(shutil.which("chromedriver"), cluster.ports.reserve_ports())
    with webdriver.Chrome(service=service, options=options) as driver:
        driver.get(f"http://127.0.0.1:{port}/")
        yield Page(driver)
        driver.save_screenshot(str(cluster.directory / "console.png"))
        # A violation of the content security policy, such as an outside asset, would be logged.
        assert [entry for entry in driver.get_log("browser") if entry["level"] == "SEVERE"] == []


@contextlib.contextmanager
def run_console(cluster, interval="200ms"):
    port = cluster.ports.reserve_ports()
    options = ["--listen", f"127.0.0.1:{port}", "--interval", interval]
    command = [TOCSIN, "console", "-c", cluster.hosts[0].config_path, *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == f"The console is at http://127.0.0.1:{port}/\n"
            yield port
        finally:
            process.terminate()
    assert process.returncode == 0


def create_fake_agent(cluster, answers):
    host = cluster.hosts[0]
    host.data_directory.mkdir(exist_ok=True)
    return FakeAgent(host.data_directory / "control.sock", answers)


def send_request(port, path, method="GET", **headers):
    connection = http.client.HTTPConnection("127.0.0.1", port, TIMEOUT_SECONDS)
    with contextlib.closing(connection):
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def wait_for_summary(port):
    return wait_until(lambda: json.loads(send_request(port, "/api/summary")[1]).get("summary"))


def test_page_follows_a_live_outbreak(create_cluster):
    cluster = create_cluster(4, freight.FREIGHT)
    listener = socket.create_server(("127.0.0.1", 0))  # It is unprotected.
    with listener, run_console(cluster) as port, open_page(cluster, port) as page:
        wait_until(lambda: page.get_count("unaffected") == "4")
        assert page.list_rows("packages") == [] and page.list_rows("listeners") != []
        freight.send_trigger(cluster.hosts[2])
        wait_until(lambda: (page.get_count("reached"), page.get_count("protected")) == ("1", "3"))
        assert page.get_text("#outbreak-summary strong") == "127.0.0.1"
        assert page.list_rows("attackers")[0][2] == "host-2"
        wait_until(lambda: page.list_rows("packages")[0][2:] == ["Patch", "4", "4"])
        page.click_button("#categories .reached")
        wait_until(lambda: page.list_host_names() == ["host-2"])

        cluster.hosts[3].stop()
        wait_until(lambda: page.get_count("silent") == "1")
        # The console's queries do not make those of an operator fail.
        with concurrent.futures.ThreadPoolExecutor() as pool:
            replies = pool.map(lambda _: cluster.hosts[0].query("fleet", "status"), range(2))
            assert [reply["totals"]["reached_count"] for reply in replies] == [1, 1]
        cluster.hosts[2].stop()
        wait_until(lambda: page.list_rows("hosts")[0][3] == "unreachable, reached")
        cluster.hosts[0].stop()
        wait_until(lambda: "The latest query failed" in page.get_text("#error"))
        assert page.get_count("reached") == "1"


def create_large_fleet(start_us):
    """Of each 1,000 hosts, one is exposed and one silent. Forty of the first sites are reached."""
    generator = random.Random(1)
    for index in range(50_000):
        package = f"manifestd 2.{index % 3}-1"
        save_us = start_us + int(generator.lognormvariate(11.3, 0.4))
        report = encode_report("manifest", package, save_us, ports=[22, 111][: index % 3])
        if index < 4000 and index % 100 == 7:
            reach_us = start_us + index * 20 - 140
            report = encode_report("manifest", package, save_us, reach_us, f"10.0.1.{index // 100}")
        elif index % 1000 == 998:
            report = encode_report("manifest", package)
        elif index % 1000 == 999:
            report = None
        yield create_answer(index, f"depot-{index * 600 // 50_000:03}", report)


def test_page_summarizes_50000_hosts(create_cluster):
    cluster = create_cluster(1)
    answers = list(create_large_fleet(int(time.time() - 60) * 10**6))
    with create_fake_agent(cluster, answers), run_console(cluster, "1h") as port:
        assert len(json.dumps(wait_for_summary(port))) < 200_000
        with open_page(cluster, port) as page:
            wait_until(page.list_host_names)
            categories = ["reached", "exposed", "silent", "protected"]
            assert list(map(page.get_count, categories)) == ["40", "50", "50", "49,860"]
            sites = page.list_rows("sites")
            assert len(sites) == 600 and sites[0][2] != "0" and sites[-1][2:5] == ["0"] * 3
            assert page.get_text("#outbreak-summary strong") == "10.0.1.0 (host-256, depot-003)"
            assert [end["y"] for end in page.driver.execute_script(SERIES_SCRIPT)] == [49_900, 40]
            assert {row[1] for row in page.list_rows("packages")} == {
                f"manifestd 2.{minor}-1" for minor in range(3)
            }
            page.click_button("#listeners button", "111/tcp")
            wait_until(lambda: page.get_text("#page") == "1 to 50 of 16,620")
            page.click_button("#next")
            wait_until(lambda: page.get_text("#page") == "51 to 100 of 16,620")
            page.click_button("#selection button")
            wait_until(lambda: page.get_text("#page") == "1 to 50 of 50,000")
            page.driver.find_element("id", "search").send_keys("host-31415")
            wait_until(lambda: page.list_host_names() == ["host-31415"])
            page.driver.execute_script("scrollTo(0, 0)")


def test_lies_stay_text_and_do_not_displace_the_outbreak(create_cluster):
    cluster = create_cluster(1)
    time_us = int(time.time() - 60) * 10**6
    reports = [encode_report("manifest", "manifestd 2", time_us + index) for index in range(7)]
    reports += [
        encode_report(MARKUP, MARKUP, time_us + 10**7, 2**64 - 1, MARKUP, [2**32 - 1], MARKUP),
        encode_report("manifest", b"\xff\0" * 2000, 10**15, 10**15, "192.0.2.1"),
        encode_report("manifest", "manifestd 2", 2**64 - 1),
        b"\xff" * 50,
    ]
    answers = [create_answer(index, MARKUP, report) for index, report in enumerate(reports)]
    with create_fake_agent(cluster, answers), run_console(cluster, "1h") as port:
        with open_page(cluster, port) as page:
            assert len(wait_until(page.list_host_names)) == len(reports)
            assert page.get_count("silent") == "1"
            assert page.get_text("#outbreak-service :checked") == "manifest"
            assert page.get_text("#outbreak-summary strong") == "unknown"
            assert page.driver.execute_script(SERIES_SCRIPT)[0] == {"x": 1, "y": 7}
            page.driver.find_elements("css selector", "#outbreak-service option")[1].click()
            assert "<img src=x>" in page.get_text("#outbreak-summary")
            assert page.list_rows("sites")[0][0] == MARKUP
            assert any("<script>" in row[1] for row in page.list_rows("packages"))
            assert page.driver.find_elements("css selector", "body img, body script") == []


def test_random_reports_change_only_their_own_hosts(create_cluster):
    cluster = create_cluster(1)
    generator = random.Random(2)
    valid = encode_report("manifest", "manifestd 2", int(time.time()) * 10**6, 1, "10.0.0.1", [22])
    answers = [create_answer(index, "honest", encode_report("web", "1")) for index in range(5)]
    for index in range(5, 3000):
        report = bytearray(valid)
        for _ in range(generator.randint(1, 3)):
            report[generator.randrange(len(report))] = generator.randrange(256)
        answers.append(create_answer(index, "hostile", bytes(report)))
    with create_fake_agent(cluster, answers), run_console(cluster, "1h") as port:
        summary = wait_for_summary(port)
    assert sum(summary["counts"].values()) == 3000
    assert {site["site"]: site["counts"] for site in summary["sites"]}["honest"]["unaffected"] == 5
    assert len(summary["packages"]["rows"]) == 100 and summary["packages"]["omitted_count"] > 0


def test_server_is_read_only_and_queries_only_for_a_browser(create_cluster):
    cluster = create_cluster(1)
    with create_fake_agent(cluster, [create_answer(0, "Hull", None)]) as agent:
        with run_console(cluster, "1h") as port:
            assert send_request(port, "/")[0] == send_request(port, "/", Host="localhost")[0] == 200
            assert send_request(port, "/api/summary", Host="localhost.example")[0] == 403
            assert send_request(port, "/api/summary", "POST")[0] == 405
            assert send_request(port, "/../../etc/hostname")[0] == 404
            assert agent.query_count == 0
            wait_for_summary(port)
            assert send_request(port, "/api/hosts?offset=-1") == (400, 'offset="-1" is no number\n')
            assert agent.query_count == 1
            second = cluster.hosts[0].run("console", "--listen", f"127.0.0.1:{port}", check=False)
            assert "the port is in use" in second.stderr


@pytest.mark.parametrize("option", ["--listen", "--interval", "--timeout"])
def test_invalid_option_is_named(create_cluster, option):
    result = create_cluster(1).hosts[0].run("console", option, "soon", check=False)
    assert result.returncode == 1 and option in result.stderr and "soon" in result.stderr
