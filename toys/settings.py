"""Formats service settings as TOML."""

import json
from collections.abc import Mapping


def format_toml_value(value: object) -> str:
    if isinstance(value, Mapping):
        pairs = (f"{key} = {format_toml_value(item)}" for key, item in value.items())
        return "{" + ", ".join(pairs) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value, default=str)


def format_settings(settings: Mapping[str, object]) -> str:
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in settings.items())
