"""The protocol pages list the type number and the encoded fields of each message."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
HEADERS = "\n".join(path.read_text() for path in [
    *ROOT.glob("src/wire/*.h"), ROOT / "src/roles/storage/peer_messages.h"])
PAGES = "\n".join(path.read_text() for path in ROOT.glob("docs/internals/*-protocol.md"))


def parse_type_numbers():
    numbers, number = {}, 0
    enumerators = re.search(r"enum class MessageType .*?\};", HEADERS, re.S)[0]
    for name, value in re.findall(r"^  k(\w+)(?: = (\d+))?,", enumerators, re.M):
        numbers[name] = number = int(value or number + 1)
    first_storage_number = numbers.pop("FirstStoragePeerMessage")
    for name, offset in re.findall(r"struct (\w+) \{\n.*storage_message_type\((\d+)\)", HEADERS):
        numbers[name] = first_storage_number + int(offset)
    del numbers["Hello"]  # The section on the handshake describes it without a table.
    return numbers


def parse_field_names(message_name):
    fields = re.search(rf"struct {message_name} \{{.*?TALVIK_FIELDS\((.*?)\)", HEADERS, re.S)[1]
    return re.findall(r"\w+", fields)


def test_message_tables_match_the_headers():
    rows = re.findall(r"^\| (\d+) \| `(\w+)` \|[^|]+\|(.*)\|$", PAGES, re.M)
    documented = {name: (int(number), re.findall(r"`[\w?\[\]]+ (\w+)`", fields))
                  for number, name, fields in rows}
    assert documented == {name: (number, parse_field_names(name))
                          for name, number in parse_type_numbers().items()}
