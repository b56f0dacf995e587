# Tokens, HTTPS, and a server that keeps answering

## Problems

At cbf6d5c, each of these was reproduced by a test in `tests/cluster/test_api_access.py`.

| Input | Result |
|---|---|
| A `prune` without a token, to a cluster on loopback | 200, so any local user could delete a run |
| A cluster with credentials | The token travelled in plain HTTP |
| 600 connections that send nothing, or half a request | `ctl stop` timed out: each held one of 16 threads for 3 s |
| An `accept` error other than EMFILE | cpp-httplib's loop closes the listening socket and returns (by reading; the test uses a descriptor limit) |

## The default token

| Option | Why, or why not |
|---|---|
| Check the peer's user id | TCP has no `SO_PEERCRED`, and a browser cannot use a Unix socket |
| The launcher writes a token into the cluster file | Nodes started by `talvik node` would stay open |
| Managers create a mode 0600 file in the data directory (chosen) | It covers every way to start. `link` makes concurrent managers agree on one token |

Only commands need this token. The released manual shows `curl` and Prometheus reading without one, and the
data files are readable under the usual umask anyway. A configured token still covers reading. The server
reads the file at each command, so that managers cannot diverge when it is removed or replaced.

Known limit: managers on several loopback hosts that each get another `--data` have separate tokens. Such a
cluster needs `security.api_token_file`.

## The certificate

The authority's key is discarded, and storage hosts can join a running cluster. A certificate that lists
addresses would then need new credentials everywhere. So Talvik's clients verify the fixed name
`talvik-api`, and only browsers verify the address. cpp-httplib 0.11.4 always compares the certificate with
the host that it dials. With its verification switched off it leaves the context's verify mode alone, so
OpenSSL does the check in the handshake, before the token is sent. Reusing etcd's certificate would have
saved the upgrade step, but would have put a key that can join Raft on every storage host.

HTTPS follows `security.tls_directory` rather than the address, so that tests on loopback run it.

## Idle connections

More threads or a shorter timeout only raise the number of connections that it takes. Now one thread polls
all connections, TLS handshakes included, and a worker gets only a complete request. The library still parses
it, from the buffer. The lingering close moved to that thread too. Queries that wait for a storage node may
take half of the workers. `BoundedStream`, which read on the worker, is last in 5fc52c7.

## Repeated commands

A client repeats a command until it gets an answer, and each repetition used to be queued. In a log outage the
queue filled, and refused a repetition whose first copy was later committed: the simulator saw it in 12 of 300
timings. A repetition now takes over its queued copy, and a full queue is a retryable answer.
