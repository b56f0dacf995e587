"""The includes under src/ follow the links between CMake's targets, and those follow the layers."""

import graphlib
import os
import re
from collections import defaultdict
from pathlib import Path

import pytest

SOURCE = Path(__file__).resolve().parents[2] / "src"
SOURCE_FILES = [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cpp")]
TARGETS_PATH = os.environ.get("TALVIK_TARGETS", SOURCE / "../build/tests/structure/targets.tsv")

ROWS = [line.split("\t") for line in Path(TARGETS_PATH).read_text().splitlines()]
DIRECTORIES = {target: directory for target, directory, _, _ in ROWS}
LINKS = {target: set(links.split(";")) & set(DIRECTORIES) for target, _, _, links in ROWS}
COMPILING_TARGETS = defaultdict(list)
for row_target, row_directory, row_sources, _ in ROWS:
    for name in row_sources.split(";"):
        COMPILING_TARGETS[(SOURCE / row_directory / name).resolve()].append(row_target)


def find_dependencies(target):
    """Returns `target` and everything that it links, directly or not."""
    found, unvisited = set(), {target}
    while unvisited:
        found |= unvisited
        unvisited = set().union(*(LINKS[name] for name in unvisited)) - found
    return found


def find_owners(path):
    """Returns the targets that compile the .cpp file of `path`, or else those of its directory."""
    owners = COMPILING_TARGETS.get(path.with_suffix(".cpp"))
    while not owners:
        path = path.parent
        assert path != SOURCE, "the file belongs to no target"
        owners = [target for target in DIRECTORIES if SOURCE / DIRECTORIES[target] == path]
    return owners


def test_links_have_no_cycle():
    assert len(list(graphlib.TopologicalSorter(LINKS).static_order())) == len(LINKS) > 20


def test_each_source_is_compiled_once():
    assert {path: COMPILING_TARGETS[path] for path in SOURCE.rglob("*.cpp")
            if len(COMPILING_TARGETS[path]) != 1} == {}


def test_each_include_is_of_a_linked_target():
    violations = []
    for path in SOURCE_FILES:
        owners = find_owners(path)
        dependencies = set().union(*map(find_dependencies, owners))
        for header in re.findall(r'^#include ["<](.*)[">]', path.read_text(), re.MULTILINE):
            if ".." in header or ((SOURCE / header).is_file()
                                  and dependencies.isdisjoint(find_owners(SOURCE / header))):
                violations.append(f"{path.relative_to(SOURCE)} {owners} includes {header}")
    assert not violations, "\n".join(violations)


@pytest.mark.parametrize("dependents, forbidden", [
    ("(?!cli$|testbed/).*", "testbed/.*"),
    ("base|format|ledger|wire|config|runtime", "(?!(base|format|ledger|wire|config)$).*"),
    ("roles/.*", "(?!(base|format|ledger|wire|config|roles/common|plugin/interface)$).*"),
    ("(?!cli$|node$|roles/).*", "roles/.*"),
    ("node|service/.*|deploy", "offline/(audit|export|restoration|transfer).*"),
    ("offline/.*|http", "service/.*"),
])
def test_layer_does_not_depend_on(dependents, forbidden):
    violations = [
        f"{target} links {dependency}"
        for target, directory in DIRECTORIES.items() if re.fullmatch(dependents, directory)
        for dependency in find_dependencies(target)
        if DIRECTORIES[dependency] != directory
        and re.fullmatch(forbidden, DIRECTORIES[dependency])]
    assert not violations, "\n".join(violations)


@pytest.mark.parametrize("pattern, allowed_paths", [
    # Only the stand-in, and what audits its runs, reads a scenario's part of the configuration.
    (r"(\.|->)scenario\b",
     "(config/scenario|cli|testbed|plugin|offline)/.*|config/(load|describe).cpp"),
    # The parser of cluster files does not call that of scenarios.
    ("config/scenario/reader.h", "config/(scenario/.*|load.cpp|menu_file.cpp)"),
    # A role takes its own settings, which one file derives from the configuration.
    (r'\bConfig\b|"config/config.h"', r"(?!roles/).*|.*_settings\.(h|cpp)"),
])
def test_only_allowed_files_mention(pattern, allowed_paths):
    paths = [str(path.relative_to(SOURCE)) for path in SOURCE_FILES
             if re.search(pattern, path.read_text())]
    assert paths
    assert [path for path in paths if not re.fullmatch(allowed_paths, path)] == []
