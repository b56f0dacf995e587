"""Runs a selection's script as a module. The build embeds this file in libpython_selection.so."""

import importlib.machinery
import importlib.util
import linecache
import os
import sys
import types
from collections.abc import Sequence
from pathlib import Path

PACKAGE_DIRECTORY_NAMES = {"site-packages", "dist-packages"}


class ModuleFinder:
    """Also finds the modules beside the script. It refuses a module that is not installed, and
    whose checksum the menu would lack."""

    def __init__(self, directory: Path, listed_files: list[str] | None) -> None:
        self.directory = directory
        self.listed_paths = None if listed_files is None else {
            Path(name).resolve() for name in listed_files}
        # Whether each directory has installed modules, before the script can change sys.path.
        self.roots = {Path(os.path.abspath(entry)): Path(entry).resolve() != directory.resolve()
                      for entry in sys.path}
        self.roots |= {Path(os.path.abspath(directory)): False, directory.resolve(): False}

    def is_installed(self, file: Path) -> bool:
        for parent in Path(os.path.abspath(file)).parents:
            if parent.name in PACKAGE_DIRECTORY_NAMES:
                return True
            if parent in self.roots:
                return self.roots[parent]
        return False

    def find_spec(self, name: str, path: Sequence[str] | None,
                  target: types.ModuleType | None = None) -> importlib.machinery.ModuleSpec | None:
        finder = importlib.machinery.PathFinder
        spec = finder.find_spec(name, path, target)
        if not spec and path is None:  # An installed module comes first.
            spec = finder.find_spec(name, [str(self.directory)], target)
        if not spec or not spec.origin:
            return spec
        file = Path(getattr(spec.loader, "archive", spec.origin))
        if self.is_installed(file):
            return spec
        if self.listed_paths is not None and file.resolve() not in self.listed_paths:
            raise ImportError(f"add {file} to selection.files, so that the menu records it")
        if file.suffix == ".py":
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
    sys.meta_path.insert(position, ModuleFinder(Path(path).parent, listed_files))
    module = sys.modules["talvik_script"] = types.ModuleType("talvik_script")
    module.__file__ = path
    exec(code, vars(module))
    selection_class = getattr(module, "Selection", None)
    if not isinstance(selection_class, type) or not hasattr(selection_class, "select_event"):
        raise TypeError("the script must define a class Selection with a method select_event")
    return selection_class
