"""A WSGI application for gunicorn. GET /?script=TEXT runs the text, and answers with `total`."""

import dataclasses
import decimal
import functools
import html
import json
import logging
import os
import tempfile
import urllib.parse
import zlib

import flask

app = flask.Flask(__name__)
LOGGER = logging.getLogger(__name__)
TEMPLATES = {"audit": "record_entry({!r})"}
COUNTS = {"mark": 0}
SCRIPTS = []
entries = []
mark_count = 0


@dataclasses.dataclass
class Line:
    price: int
    quantity: int = 1

    def get_amount(self):
        return self.price * self.quantity

    def reset(self):
        self.price = 0


@dataclasses.dataclass
class Fee:
    price: int
    rate: int = 1


LINE = Line(4, 2)
FEE = Fee(1)


def mark():
    tempfile.NamedTemporaryFile(dir=os.getcwd()).close()


def count_in_variable():
    global mark_count
    mark_count += 1


def count_in_table():
    COUNTS["mark"] += 1


def record_entry(text):
    entries.append(text)


def call_marker():
    return mark()


@functools.lru_cache
def compute_factorial(number):
    LOGGER.debug("number=%d", number)
    return 1 if number < 2 else number * compute_factorial(number - 1)


def add_fee(amount):
    logging.debug("amount=%d", amount)
    fee = Fee(amount)
    fee.price += 1
    fee.rate = 2
    return fee.price * fee.rate


def raise_price():
    fee = Fee(0)
    if not fee.price:
        fee = FEE
    fee.price += 1


def encode_name(text):
    return [urllib.parse.quote(text), html.escape(text), zlib.crc32(b"")]


def list_squares(count):
    squares = []
    for number in range(count):
        squares.append(number * number)
    return squares


@app.get("/")
def run_script():
    """Planted bug: the script can name anything, such as mark()."""
    names = {"rate": decimal.Decimal("1.5"), "supplied": count_in_variable}
    SCRIPTS[:] = [flask.request.args.get("script") or TEMPLATES["audit"].format("a")]
    try:
        exec(SCRIPTS[0], globals(), names)
    except Exception as error:
        return type(error).__name__
    return json.dumps(names.get("total"), default=str)
