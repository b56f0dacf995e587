"""Runs a selection's script as a module. The build embeds this file in libpython_selection.so."""

import importlib.machinery
import importlib.util
import linecache
import sys
import types
from collections.abc import Sequence
from pathlib import Path


class SiblingFinder:
    """Finds the modules beside the script, and refuses one whose checksum the menu would lack."""

    def __init__(self, directory: Path, listed_files: list[str] | None) -> None:
        self.directory = directory
        self.listed_paths = None if listed_files is None else {
            Path(name).resolve() for name in listed_files}
        self.package_names: set[str] = set()

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: types.ModuleType | None = None) -> importlib.machinery.ModuleSpec | None:
        finder = importlib.machinery.PathFinder
        if path is None:
            if finder.find_spec(name):  # An installed module comes first.
                return None
            path = [str(self.directory)]
            self.package_names.add(name)
        elif name.partition(".")[0] not in self.package_names:
            return None
        spec = finder.find_spec(name, path)
        if not spec or not spec.origin:
            return spec
        if self.listed_paths is not None and Path(spec.origin).resolve() not in self.listed_paths:
            raise ImportError(f"add {spec.origin} to selection.files, so that the menu records it")
        if spec.origin.endswith(".py"):
            spec.loader = UncachedLoader(name, spec.origin)
        return spec


class UncachedLoader(importlib.machinery.SourceFileLoader):
    """Ignores __pycache__, which can outlive an edit that keeps the size and the second."""

    def get_code(self, fullname: str) -> types.CodeType:
        return self.source_to_code(self.get_data(self.path), self.path)


def load_selection_class(source: bytes, path: str, listed_files: list[str] | None) -> type:
    """`source` is the sealed copy of `path`. With `listed_files` of None, any import is allowed."""
    code = compile(source, path, "exec", dont_inherit=True)
    # Tracebacks must quote this copy, and not the file as it is by then.
    lines = importlib.util.decode_source(source).splitlines(keepends=True)
    linecache.cache[path] = (len(source), None, lines, path)
    position = sys.meta_path.index(importlib.machinery.PathFinder)
    sys.meta_path.insert(position, SiblingFinder(Path(path).parent, listed_files))
    module = sys.modules["talvik_script"] = types.ModuleType("talvik_script")
    module.__file__ = path
    exec(code, vars(module))
    selection_class = getattr(module, "Selection", None)
    if not isinstance(selection_class, type) or not hasattr(selection_class, "select_event"):
        raise TypeError("the script must define a class Selection with a method select_event")
    return selection_class
