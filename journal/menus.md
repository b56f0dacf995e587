# Menus

**Problem.** At cbf6d5c each filter read its own library, parameters and prescales, and the run recorded
the manager's. Replacing the library file and killing a worker made that filter reject 60 of 73 good
events, with a clean audit. Changing a prescale needed a restart, a selection had 64 bits of output, and
managers ran `create` only to learn the path names.

## Who is right when hosts differ

| Option | Result |
|---|---|
| Compare `[selection]` in the handshake | A changed menu would need a restart of every node, and the file can change after the handshake |
| The majority of the filters | A half-finished deployment would decide the physics, and could decide otherwise at the next run |
| The active manager's file, at each start | A failover to a host with a stale file would silently change the next run |
| **The ledger. A command changes it, or a file that the manager and most filters share** | One stale host changes nothing, and "edit the file and restart" still works |

Only the last was built. Parameters and prescales are sent to the filters, so they cannot differ and need
no exclusion. The library is not sent: it may have hundreds of MB, and its dependencies are on the hosts
anyway. Managers only hash it. The path names come from one filter, and the others confirm them by a hash,
because 4,096 names from 1,500 filters would be about 300 MB.

Two traps in that rule, both found by reading:

- With the library's hash as part of "the file has changed", replacing the library in place, `configure`
  and a restart would have dropped the configured parameters. So after `configure` only settings count.
- `configure` first recorded the settings of the active manager's file. If that was the odd one, the next
  manager took the common file for a later edit. It now records the filters' most frequent settings.

## The same bytes

A filter copies the library to a sealed memfd, hashes what it copies, and passes that descriptor to its
workers. Keeping the file open would not survive `cp` onto it. Loading from `/proc/self/fd` breaks
`$ORIGIN`, because the loader takes it from the name that it opens.

| Option | Result |
|---|---|
| Put the `$ORIGIN` entries in the worker's `LD_LIBRARY_PATH` (92b5397) | They overtake the other entries of the run path, and the run paths of indirect dependencies. Workers ran another build than `replay` |
| Put the whole run path there | Right order, but it still applies to indirect dependencies and to the worker program. Not built |
| **Write the directory into the copy**, in an added segment | The loader's own rules apply. A literal `dlopen("$ORIGIN/...")` still fails |

`replay` had a second difference. It loaded the selection into `talvik`, which links 70 libraries, and a
dependency named `libz.so.1` resolved to that of `talvik`. It now starts a worker too.

A filter that restarts after the file was replaced has lost the memfd. Excluding it is correct, but a
power failure would then exclude all filters. So each keeps a copy on disk, by hash. If even those are
gone, a stopped run stores its last events whole and flagged; otherwise it could never end.

At first the libraries that the plug-in links were not compared, since some differ between hosts for good
reasons. But the physics is usually in them, so that default was wrong, and the exceptions are now a list.
The worker reads each build id from memory. Hashing the files would read gigabytes for each worker, and could
see a file that was replaced during a `create` of a minute. The list is stored in the menu's `version`,
on which filters already had to agree, so no record changed its layout. The next run takes the list of
most filters; otherwise one security update would have excluded the whole farm for good.

## `configure`

Committing the request first, and withdrawing it on failure, would need three menus in each checkpoint,
and lets an operator start a run with a menu that was silently withdrawn. Instead the command waits in
the manager, while others pass it, until the filters are ready. Only a validated menu is committed. A
failover loses the wait, and the client's repetition restores it.

## Prescale changes

A change is committed for a luminosity block that has not begun. Its first event is unknown then.
Waiting for a second commit at the boundary would stall assignment, so the manager derives the event from
the trigger records, and commits a PrescaleStart no later than the first outcome that it affects. A
filter computes the id of the menu that it really used, and the manager checks that at the commit.

That check is needed: when the log is slow, trigger hardware enters the block before the change commits,
and those events were assigned with the old prescales. `MenuRace` in the simulator does this, and fails
with "wrong verdict" when the check is removed.

9 of 48,000 simulator seeds had counts or a boundary in the wrong block. In each, a trigger process died
with records that it had sent but not synced. Its successor put those events in an earlier block, while
the manager kept the first version. Since 146cf8f it drops a replaced process's records.

An integer prescale keeps the released rule, `hash % prescale == 0`, so old runs replay. A fractional one
compares the hash with a threshold.

## Cost

Reports list the fired paths of each event, because only winning attempts may count, and an attempt wins
event by event. A bitmap would be 512 B for each event. An event that fires nothing adds 4 B to its report
and nothing to the ledger. Paths below 64 stay in the stored mask, so existing layouts did not change.

CPU us for one event at 30 kHz, with 8 readouts, 4 filters and a selection that takes no time, on a
loaded 32-vCPU virtual machine:

| | Filters | Managers |
|---|---|---|
| Before menus and forked workers (median of 5, alternating with the next row) | 4.5 | 8.9 |
| With them (2748fad) | 4.1 | 9.0 |
| `bench/rates/measure_workers.py menus`: 3 paths, products on 1% of the events | 3.6 | 9.8 |
| The same with 4,096 paths | 3.6 | 9.2 |
| 4,096 paths, of which every event fires 50 prescaled ones and adds products | 7.4 | 8.4 |

The managers' figure is mostly fixed cost, and scatters by 1 us.

## On physics input

`tests/cluster/test_dijet_example.py` with 1,000 Pythia 8.312 QCD events, on five loopback addresses with
four filters at 500 Hz. One filter had a library with a wider jet cone and the same version text. During
the run that library replaced the good file, and a filter was killed and restarted. Of 17,094 events 4,335
were accepted, exactly those of the offline program, with no dead time. The stale filter decided none.
Python with NumPy 2.4.6 read the same events, and their jets, with either storage host erased.
