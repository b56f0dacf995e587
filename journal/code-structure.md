# Keeping the layers apart

**Problem.** The launcher and the fault injector included each other, nodes linked the whole audit to
serve a file, and one `Config` of about 175 keys reached 143 files. Every library had all of `src/` on
its include path, so nothing showed a wrong include.

## Enforcement

| option | verdict |
|---|---|
| An include root per library, made of symbolic links | Not built. A wrong include would fail at once, but compiler messages and editors would show paths in the build directory, and a link also exposes a library's subdirectories |
| Shared libraries linked with `--no-undefined` | Not built. It misses a dependency on a header alone, such as a role's on a plug-in interface |
| **A test that reads CMake's targets** | `tests/structure` takes about a second. It also finds cycles and sources that are compiled twice |

## The stand-in's keys

The thorough design is a launcher that translates a scenario into a cluster file with only plug-in paths
and parameters. It was not built. The ledger records each run's configuration, and the audit recomputes
synthetic fragments and excuses injected losses from that text, also for runs of release 0.1.0. So the
parser must keep reading scenario keys in any case. A many-host test also starts `talvik node` on a file
with a synthetic workload.

At first one parser therefore read both kinds of file. Its readers of `[trigger]`, `[fragments]`,
`[selection]` and `[[node]]` mixed both kinds of key, and the sizing of real buffers read the generator's
steps and the built-in selection's accept fraction. Now there are two parsers over one document:

- The cluster parser (`config/sections.h`) knows no scenario key, and sizes memory from `Config::load`.
- The scenario parser (`config/scenario/`) reserves its keys by path, reads them in passes of its own,
  and adds the workload's effect to `Config::load`. `talvik check` lists the ones that a file sets.

Checking for unknown keys once, after both parsers, would need no list of paths. It was rejected because a
misspelled `cluster.readouts` would then be reported as a source index out of range.

Refusing the workload's keys in a file with `[[host]]` tables was rejected too: that is how a new farm is
commissioned before it has a detector, and the earlier manual shows it. `talvik up` refuses only faults and
emulated links there, so that a forgotten table cannot drop a real detector's fragments. The structure
test limits who may read `Config::scenario`, and keeps `Config` out of the roles.

Moving the testbed out of the launcher first broke `speed` under `talvik up`, which had been thought to
apply only to `talvik run`. The command now hands the testbed's environment to the supervisor.

## Stored configurations

Removing a key would have made every run that set it unreadable, and so would a new check such as that
of failure domains. Stored text is parsed in a mode that drops unknown keys and skips those checks.
