"""HTML reports of drills and incidents, as Chromium displays them."""

import json
import os
import subprocess
from html.parser import HTMLParser
from xml.etree import ElementTree

import pytest

from tests.system import freight
from tests.system.alerts import encode_alert
from harness.cluster import run_tocsin, wait_until

MARKUP = "'\"><img src=x><script>document.write(1)</script>&amp;"
CHROMIUM_OPTIONS = """--headless --disable-gpu --disable-quic --no-first-run --disable-sync
    --disable-background-networking --disable-component-update --dump-dom""".split()


class Page(HTMLParser):
    """The elements and text of the document that Chromium builds from a file."""

    def __init__(self, path):
        super().__init__()
        self.tags, self.attributes, self.texts = set(), set(), []
        options = [*CHROMIUM_OPTIONS, f"--user-data-dir={path}.profile", f"--screenshot={path}.png"]
        if os.geteuid() == 0:
            options.append("--no-sandbox")
        command = ["chromium", *options, "--window-size=1100,1800", path.as_uri()]
        self.feed(subprocess.check_output(command, text=True, timeout=120))

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.attributes.update(name for name, _ in attributes)

    def handle_data(self, data):
        self.texts += [data.strip()] if data.strip() else []

    def has_texts(self, *consecutive_texts):
        return f"|{'|'.join(map(str, consecutive_texts))}|" in "|".join([*self.texts, ""])


@pytest.fixture(scope="module")
def drill_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("drill")
    result = run_tocsin("drill", "--hosts", 6, "--json", "--report", directory / "drill.html")
    (directory / "drill.json").write_text(result.stdout)
    return directory


def test_drill_report_is_self_contained_and_follows_from_its_json(drill_directory, tmp_path):
    json_path, page_path = drill_directory / "drill.json", drill_directory / "drill.html"
    drill = json.loads(json_path.read_text())
    legend = f"Protected: {drill['protected_count']}"
    page = Page(page_path)
    assert page.has_texts("Tocsin drill passed") and page.has_texts(legend)
    assert page.has_texts("Alert ID", drill["alert"]["id"])
    assert {"svg", "table", "mark"} <= page.tags and not {"src", "href"} & page.attributes

    run_tocsin("report", json_path, "-o", tmp_path / "copy.html")
    assert (tmp_path / "copy.html").read_text() == page_path.read_text()
    run_tocsin("report", json_path, "-o", tmp_path / "plot.svg")
    assert legend in ElementTree.parse(tmp_path / "plot.svg").getroot().itertext()


def test_plot_compares_a_simulation_with_its_control(tmp_path):
    run_path, control_path, plot_path = (tmp_path / name for name in ("run", "control", "a.svg"))
    for path, options in [(run_path, []), (control_path, ["--no-flood"])]:
        path.write_text(run_tocsin("simulate", "--json", *options, check=False).stdout)
    run_tocsin("report", run_path, "--control", control_path, "-o", plot_path)
    infected_count = json.loads(control_path.read_text())["infected_count"]
    assert f"Infected without flooding: {infected_count}<" in plot_path.read_text()


def test_markup_in_any_value_stays_text(drill_directory, tmp_path):
    def replace_strings(fields):
        names = (key for key, value in fields.items() if isinstance(value, str) and key != "state")
        return {**fields, **dict.fromkeys(names, MARKUP)}

    drill = json.loads((drill_directory / "drill.json").read_text(), object_hook=replace_strings)
    drill["failures"] = [MARKUP]
    drill["alert"]["encoded_alert"] = encode_alert("a", [b"<img src=x>"], (0, 10, 1)).hex()
    (tmp_path / "drill.json").write_text(json.dumps(drill))
    run_tocsin("report", tmp_path / "drill.json", "-o", tmp_path / "drill.html")
    page = Page(tmp_path / "drill.html")
    assert not {"img", "script"} & page.tags
    assert page.has_texts("Failures", MARKUP) and page.has_texts("Location", MARKUP)


def test_incident_report_follows_from_the_hosts_logs(create_cluster, tmp_path):
    cluster = create_cluster(4, freight.FREIGHT, site_count=2)
    freight.protect_cluster(cluster)
    host = cluster.hosts[1]
    freight.send_trigger(host)
    wait_until(lambda: host.read_events("input_blocked"))
    alert_path, page_path = tmp_path / "alert", tmp_path / "incident.html"
    host.run("alert", "export", host.query("alert", "list")[0]["id"], "-o", alert_path)
    cluster.close()
    (cluster.hosts[3].data_directory / "events.jsonl").unlink()

    options = ["--roster", cluster.directory / "roster.signed", "--alert", alert_path]
    result = run_tocsin("report", cluster.directory, *options, "-o", page_path, "--json")
    states = [entry["state"] for entry in json.loads(result.stdout)["hosts"]]
    assert states == ["infected", "protected", "protected", "unknown"]
    page = Page(page_path)
    assert page.has_texts("Protected: 2", "Reached by an exploit: 1")
    assert page.has_texts(1, "Exploits blocked")
    assert page.has_texts("127.0.0.1", "not identified", "\N{EN DASH}", 2)
    assert page.has_texts("host-0", "site-0", "127.0.0.1", "Reached by an exploit")


@pytest.mark.parametrize(
    "content, output_name, expected_error",
    [
        ("", "report.html", "mention no alert"),
        ("[" * 10_000 + "]" * 10_000, "report.html", "invalid_line_count=1"),
        ('{"timeline": []}', "report.html", "the JSON report is invalid"),
        ("{}", "input", "is also an input"),
    ],
    ids=["empty", "nested", "incomplete", "same-file"],
)
def test_invalid_input_writes_nothing(tmp_path, content, output_name, expected_error):
    (tmp_path / "input").write_text(content)
    result = run_tocsin("report", tmp_path / "input", "-o", tmp_path / output_name, check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == [content]
