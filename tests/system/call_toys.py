"""Builds the toys in data/calls: one service with a planted injection, in each language."""

import shutil
import subprocess
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).parent / "data/calls"
BUILD_COMMANDS = {
    "c": ["gcc", "-D_GNU_SOURCE", "-O2", "labeld.c"],
    "c-musl": ["musl-gcc", "-D_GNU_SOURCE", "-O2", "labeld.c"],
    "c-musl-static": ["musl-gcc", "-D_GNU_SOURCE", "-O2", "-static", "labeld.c"],
    "c++": ["g++", "-O2", "labeld.cpp"],
    "rust": ["/usr/bin/rustc", "--edition=2021", "-Cstrip=symbols", "labeld.rs"],
}
LANGUAGES = [*BUILD_COMMANDS, "go", "java", "python", "node"]


def build_service(language: str, output_directory: Path) -> dict[str, Any]:
    """Return the settings of the language's toy."""
    program_path = str(output_directory / "labeld")
    if language == "python":
        return {"command": ["/usr/bin/python3", str(SOURCE_DIRECTORY / "labeld.py"), "{port}"]}
    if language == "node":
        return {"command": [shutil.which("node"), str(SOURCE_DIRECTORY / "labeld.js"), "{port}"]}
    if language == "java":
        source_path = SOURCE_DIRECTORY / "Labeld.java"
        subprocess.run(["javac", "-d", output_directory, source_path], check=True)
        java_path = Path("/usr/bin/java").resolve()
        options = ["-Xmx64m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
        files = [output_directory / "Labeld.class", java_path.parents[1]]
        files += Path("/etc").glob("java-*-openjdk")
        limits = {"replay_cpu_limit": "10s", "replay_timeout": "30s"}
        return {
            "command": [str(java_path), *options, "-cp", str(output_directory), "Labeld", "{port}"],
            "replica": {**limits, "files": [*map(str, files)]},
        }
    if language == "go":
        command = ["env", "CGO_ENABLED=0", f"GOCACHE={output_directory}/cache", "go", "build"]
        command += ["-o", program_path, "labeld.go"]
    else:
        command = [*BUILD_COMMANDS[language], "-o", program_path]
    subprocess.run(command, cwd=SOURCE_DIRECTORY, check=True)
    return {"command": [program_path, "{port}"]}
