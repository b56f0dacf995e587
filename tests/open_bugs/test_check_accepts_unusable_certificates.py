"""`talvik check` exits with 0 for damaged or mixed credentials: a truncated `ca.crt`, `client.crt`,
`client.key` or `etcd.key`, a key of another certificate, and certificates of another authority.

Trigger: an interrupted or partial copy of the credentials directory, as when a new set replaces the
old.
Expected: exit status 2 and the file's name, as for a truncated `api.crt`, which is the control.
Got: 0 for all 9 defects. With a truncated `client.key`, `up` then fails after 100 s, and blames
etcd.
Cause: src/deploy/resources.cpp loads only `api.crt` with `api.key`, and the dates and host of
`etcd.crt`. Nothing parses the other files, or verifies a signature.
"""

import shutil

from request_support import create_credentials

TRUNCATED_FILES = ["ca.crt", "client.crt", "client.key", "etcd.key"]
FOREIGN_FILES = [["ca.crt"], ["api.crt", "api.key"], ["etcd.crt", "etcd.key"],
                 ["client.crt", "client.key"], ["etcd.key"]]


def test_refuse_unusable_certificates(cluster, has_fault):
    scenario_path = cluster.write_scenario(create_credentials(cluster))
    directory, original, foreign = (cluster.directory / name
                                    for name in ("credentials", "original", "foreign"))
    shutil.copytree(directory, original)
    cluster.call("credentials", foreign)
    cluster.call("check", scenario_path)
    defects = {f"truncated {name}": {name: (original / name).read_text()[:100]}
               for name in (TRUNCATED_FILES if has_fault else ["api.crt"])}
    defects |= {f"foreign {names}": {name: (foreign / name).read_text() for name in names}
                for names in (FOREIGN_FILES if has_fault else [])}
    accepted_defects = []
    for defect, texts in defects.items():
        shutil.copytree(original, directory, dirs_exist_ok=True)
        for name, text in texts.items():
            (directory / name).write_text(text)
        if cluster.call("check", scenario_path, check=False).returncode != 2:
            accepted_defects.append(defect)
    assert not accepted_defects
