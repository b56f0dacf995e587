# Adding and retiring nodes

**Problem.** Every node sized its tables from the cluster file at start. One more filter meant a
restart of the managers and of all readouts, and a readout's restart makes events incomplete. A
storage node could not be removed at all.

| option | verdict |
|---|---|
| Spare entries in the file, started later | Worked already, but a spare needs its address in advance and raises an alarm while it is absent |
| Members in the ledger, changed by a command | Not built. One command would reach every node, but the file would no longer describe the cluster. A cold start and `audit --config` need the storage addresses before they can read the ledger |
| New nodes announce themselves | Not built, for the same reason, and a mistyped index would become a member |
| **The file stays the only list; `talvik reload` makes running nodes read it again** | No new stored format. The operator must distribute the file anyway, for the next restart |

Hosts reload at different times, so every mixture must be safe:

- A manager refuses a node that its file lacks, and names it. Readouts and storage nodes admit any
  filter index, since only a manager can give a filter work.
- A filter ignores a writable storage node that it does not know yet.
- If a standby that has not reloaded takes over, it does not hear the new storage node. Its copies
  stay where they are.

## Retiring a storage node

A new "draining" state, in which the node sends its own copies away, would have needed a record and
a second copying path. Instead the manager commits the retired node as down while it still runs.
The existing repair then copies each batch from its other holder, and the retired node deletes a
batch only when it reads the committed relocation. Each event is on two disks throughout.

The supervisor stops the node when the node itself reports that it stores nothing. The other nodes'
count of single copies is not enough: it is also 0 before they have read the record.

At first no node dialed a retired one. A test that killed the retiring node then never ended: the node
had fallen behind the manager's ledger tail, and could fetch the gap only from peers that no longer
dialed it. Now only filters stop dialing.

Two nodes that are both down cannot repair a batch that only they hold, so a reload retires one at a
time, and only while the others are complete.

On one host the ports were assigned in the order of the roles, with etcd after storage, so one more
storage node moved etcd's ports. Storage is now last.
