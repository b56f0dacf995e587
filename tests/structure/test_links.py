"""Each link between documents, and each path of a document in the sources, has a target."""

import re
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
DIRECTORIES = ("bench", "docs", "examples", "include", "journal", "monitoring", "packaging",
               "plugins", "python", "scenarios", "scripts", "src", "tests", "web")
SOURCE_SUFFIXES = (".c", ".cpp", ".h", ".hpp", ".js", ".py", ".pyi", ".sh", ".toml", ".txt", ".yml")


def list_files(suffixes):
    paths = [*REPOSITORY.glob("*"),
             *(path for name in DIRECTORIES for path in (REPOSITORY / name).rglob("*"))]
    return [path for path in paths if path.suffix in suffixes and path.is_file()]


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)$", read_prose(path), flags=re.MULTILINE)]


def has_target(directory, link, default_path=None):
    name, _, anchor = link.partition("#")
    path = directory / name if name else default_path
    return path.exists() and (not anchor or anchor in list_anchors(path))


def test_resolve_links_of_documents():
    links = [(path, link) for path in list_files([".md"])
             for link in re.findall(r"\]\(([^):\s]+)\)", re.sub("`.*?`", "", read_prose(path)))]
    assert links
    assert [f"{path.relative_to(REPOSITORY)}: {link}" for path, link in links
            if not has_target(path.parent, link, path)] == []


def test_resolve_document_paths_in_sources():
    links = [(path, link) for path in list_files(SOURCE_SUFFIXES)
             for link in re.findall(r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?",
                                    path.read_text(errors="replace"))]
    assert links
    assert [f"{path.relative_to(REPOSITORY)}: {link}" for path, link in links
            if not has_target(REPOSITORY, link)] == []
