"""Commit cbf6d5c is started once on data that the present build has continued.
TALVIK_RELEASE_DIRECTORY must hold a built checkout named cbf6d5c."""
from hosts import run_script
from rollback_truncates_ledger_archives import check

run_script(lambda directory: check(directory, commit="cbf6d5c"))
