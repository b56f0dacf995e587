# 12.13 Any local user can reach the node ports and etcd of a loopback cluster

- **Shows as** an `etcdctl` without credentials that reads the log, which bypasses the command token.
- **Cause.** Without a `[security]` table, the nodes have no secret and etcd has no TLS.

**Open.** `test_refuse_etcd_client_without_credentials` is expected to fail. No fix was built.

**Considered.** The launcher could generate credentials in the data directory. But `security.tls_directory` also turns the HTTP API into HTTPS, which
breaks the documented URLs. A fix needs a separate setting for etcd's certificates, and keys that follow a copied or restored directory.
