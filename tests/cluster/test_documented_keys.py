"""docs/reference/configuration.md lists exactly the keys that the program accepts."""

import re
from collections import defaultdict

from harness import REPOSITORY


def read_documented_keys():
    """Returns the keys in the first column of each table of the page, by TOML header."""
    keys = defaultdict(set)
    for paragraph in (REPOSITORY / "docs/reference/configuration.md").read_text().split("\n\n"):
        if header := re.match(r"\| `(\[+\w+\]+)` \| Default", paragraph):
            for row in paragraph.splitlines()[2:]:
                keys[header[1]].update(re.findall(r"(\w+)\]*`", row.split("|")[1]))
    return keys


def test_document_each_key_of_each_table(cluster):
    required_keys = {"[[node]]": 'target = "filter:0"',
                     "[[host]]": 'nodes = "filter"',
                     "[[fault]]": 'action = "kill"\ntarget = "filter:0"'}
    documented_keys = read_documented_keys()
    documented_keys[""] = {"seed", *(header.strip("[]") for header in documented_keys)}
    for header, keys in documented_keys.items():
        cluster.scenario_path.write_text(f"{header}\n{required_keys.get(header, '')}\nabsent = 1")
        error = cluster.call("check", cluster.scenario_path, check=False).stderr
        assert set(error.split("unknown key; expected ")[1].strip().split(", ")) == keys, header
