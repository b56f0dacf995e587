# Tokens by role, and credentials by host

## The problem

One token read the metrics and could force the deletion of data. The manual put it on every host, with the etcd keys, also on filters
that are lent to other jobs. A trial of the manual from a trigger coordinator's point of view ranked this among the reasons not to adopt Talvik.

## Options

| Option | For | Against |
|---|---|---|
| One file and one key for each role | Each can be replaced alone | Three more keys; every storage node needs all four tokens, or their hashes, to serve a GET |
| Signed tokens with a key pair | Any node verifies any role, and tokens could name a user | New key material, so existing credentials would not do; revocation needs a list |
| Tokens in the ledger | Revocation by command | Nothing could be read while etcd is down, which is when the status matters |
| **Derive them from the existing token by HMAC** | No new key or file, and existing clusters have roles at once | A token is revoked only together with all others |

The shift and transfer tokens are not ordered, so a hash chain does not work. Instead each contains the read key beside its own. A storage node
compares only the read key, so it needs no token that gives a command in order to check one.

## What the first design missed

- The managers forward queries to the storage nodes with their own token, so every storage host would have seen the admin token. Clients now send the read token with each GET.
- Loading the cluster file read the secret, so a shifter's bundle would have needed it. It may now be absent, and a node that finds it absent refuses to start.
- A storage node commits the losses of an offline transfer, so its bundle has the transfer token and not the read token.

## Cost, and what remains

A request costs at most two HMACs and two SHA-256 of under 200 bytes; this was not timed, as it is far below a TLS handshake.
The cluster secret is still one for all nodes. A secret for each role would keep a filter from posing as a storage node; it needs a change of the handshake.
