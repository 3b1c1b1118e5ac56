"""What the live checks of docs/runtimes.md admit, in HTTP services on ordinary frameworks."""

import json
import os
import shutil
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from harness.cluster import TIMEOUT_SECONDS, wait_until
from tests.system.effect_toys import start_hosts
from tests.system.execution_filters import wait_for_coverage

SOURCE_DIRECTORY = Path(__file__).parent / "data/runtimes"
JAVA_PATH = Path(os.environ.get("TOCSIN_TEST_JAVA", "/usr/bin/java")).resolve()

PYTHON_RESULTS = {
    "": None,  # The service's own template.
    "total = rate * 2": "3.0",
    "total = sum(number * number for number in range(4))": 14,
    "open = 3\ntotal = open": 3,
    "total = compute_factorial(4) + len(list_squares(3))": 27,
    "total = LINE.get_amount() + LINE.price + COUNTS['mark']": 12,
    "total = json.loads('[1]') + sorted([3, 2], key=lambda value: -value)": [1, 3, 2],
    "total = decimal.Decimal('2.5').quantize(1)": "2",
    "import math\ntotal = math.floor(2.5)": 2,
    "import datetime as time\ntotal = time.date(2026, 1, 2).isoformat()": "2026-01-02",
    "from statistics import mean\ntotal = mean([1, 3])": 2,
    "def double(value):\n  return 2 * value\ntotal = double(4)": 8,
    "class Cart:\n  size = 2\ntotal = Cart().size": 2,
    "total = f'{rate:.2f} {type(rate).__name__}'.upper()": "1.50 DECIMAL",
    "total = supplied()": None,
    "total = add_fee(3)": 8,
    "total = encode_name('<')": ["%3C", "&lt;", 0],
}
REFUSED_PYTHON = [
    "mark()",
    "call_marker()",
    "count_in_variable()",
    "count_in_table()",
    "entries.append(1)",
    "LINE.reset()",
    "raise_price()",
    "logging.shutdown()",
    "total = urllib.parse.sys.exit",
    "os.getpid()",
    "app.run",
    "import os",
    "from os import getpid",
    "import statistics as module\nmodule.sys.exit",
    "from statistics import sys",
    "total = json.codecs.sys.exit",
    "total = [json][0].codecs",
    "mark = 1\ndel mark\nmark()",
    "mark = 1\n(lambda: mark())()",
    "if 0:\n  mark = 1\nmark()",
    "class Cart:\n  mark()",
    "total = getattr(rate, 'real')",
    "total = ().__class__",
    "total = (value for value in []).gi_frame",
    "import operator\ntotal = operator.attrgetter('real')",
    "total = __builtins__",
]
NODE_RESULTS = {
    "items.reduce((sum, item) => sum + item.price, 0) / (1 + 1) / 2": 2,
    "let total = 0; for (const { price } of items) total += price; total": 8,
    "listSquares(3)": [0, 1, 4],
    "line.getAmount(2) + line.price + RATES.get('standard') + counts.mark": 32,
    "helpers.double(Math.max(1, 2))": 4,
    "Object.keys({ mark: 1, process: 2 })": ["mark", "process"],
    "`mark() ${items[0].price}` + /mark\\(['\"]/.test('a') // mark()": "mark() 3false",
    "'use strict'; new Date(0).toISOString()": "1970-01-01T00:00:00.000Z",
    "function double(value) { return 2 * value; } double(4)": 8,
    "var unused = 1": None,
    "[1, 2].map(mark => mark * 2).reduce((fs, http) => fs + http)": 6,
    "Buffer.from('a').toString('base64') + new URL('http://a/b').pathname": "YQ==/b",
}
REFUSED_NODE = [
    "mark()",
    "mark``",
    "callMarker?.()",
    "countInVariable()",
    "countInTable()",
    "recordEntry(1)",
    "entries.push(1)",
    "line.reset()",
    "helpers.mark()",
    "helpers['mark']()",
    "fs.existsSync('.')",
    "process.pid",
    "import('node:os')",
    "`${mark()}`",
    "1..toFixed(mark())",
    "{} /'/; mark() //'",
    "1\u2028mark()",
    "// \u2028mark()",
    "\u00a0m\\u{61}rk()",
    "[].map['constr' + 'uctor']('return process.pid')()",
    "Math.max = 1",
    "(mark => 1, mark())",
    "(mark => 1)(mark())",
    "mark => 1\nmark()",
    "Buffer.allocUnsafe(1)",
    "({}).__proto__",
    "(function anonymous(\n) {\n}, mark(), function () {\n})",
]


def send_request(host, query="", body=None):
    url = f"http://127.0.0.1:{host.port}/?{query}"
    with urllib.request.urlopen(url, body, TIMEOUT_SECONDS) as response:
        return response.read().decode()


def assert_policy(hosts, run_script, results, refused_scripts, error_name):
    origin, receiver = hosts
    run_script(origin, "mark()")
    wait_for_coverage(receiver)
    replies = {script: run_script(receiver, script) for script in [*results, *refused_scripts]}
    expected = {script: json.dumps(value).replace(", ", ",") for script, value in results.items()}
    expected |= dict.fromkeys(refused_scripts, error_name)
    assert {script: reply.replace(", ", ",") for script, reply in replies.items()} == expected
    wait_until(lambda: receiver.get_service_status()["execution_hit_count"] == len(refused_scripts))


def test_python_in_forked_workers(tmp_path):
    command = ["/usr/bin/gunicorn", "--workers=2", "--bind=127.0.0.1:{port}"]
    command += [f"--pythonpath={SOURCE_DIRECTORY}", "pricing:app"]

    def run_script(host, script):
        return send_request(host, urllib.parse.urlencode({"script": script}))

    replica = {"files": [str(SOURCE_DIRECTORY / "pricing.py")]}
    with start_hosts(tmp_path, "proxy", command, replica=replica) as hosts:
        assert_policy(hosts, run_script, PYTHON_RESULTS, REFUSED_PYTHON, "NameError")


def test_node_module(tmp_path):
    command = [shutil.which("node"), SOURCE_DIRECTORY / "pricing.mjs", "{port}"]

    def run_script(host, script):
        return send_request(host, body=json.dumps({"script": script}).encode())

    with start_hosts(tmp_path, "proxy", command) as hosts:
        assert_policy(hosts, run_script, NODE_RESULTS, REFUSED_NODE, "EvalError")


@pytest.mark.xfail(reason="the hooks can neither see another module's scope nor judge native code")
def test_node_admits_helpers_of_other_scopes(tmp_path):
    command = [shutil.which("node"), SOURCE_DIRECTORY / "pricing.mjs", "{port}"]

    def run_script(host, script):
        return send_request(host, body=json.dumps({"script": script}).encode())

    results = {"addTax(10)": 12, "NUMBER_FORMAT.format(1000)": "1,000"}
    with start_hosts(tmp_path, "proxy", command) as hosts:
        assert_policy(hosts, run_script, results, [], "EvalError")


def test_stream_with_its_own_class_resolution(tmp_path):
    classes, samples = tmp_path / "classes", tmp_path / "samples"
    samples.mkdir()
    subprocess.run(["javac", "-d", classes, SOURCE_DIRECTORY / "Sessions.java"], check=True)
    command = [JAVA_PATH, "-Xmx64m", "-XX:-UsePerfData", "-cp", classes, "Sessions"]
    subprocess.run([*command, "write"], cwd=samples, check=True)
    with start_hosts(tmp_path, "proxy", [*command, "{port}"]) as (origin, receiver):
        assert send_request(origin, body=(samples / "marker").read_bytes()) == "OK"
        wait_for_coverage(receiver)
        replies = {
            path.name: send_request(receiver, body=path.read_bytes()) for path in samples.iterdir()
        }
    assert replies == {
        name: "OK" if name.startswith("benign") else "ClassNotFoundException" for name in replies
    }
