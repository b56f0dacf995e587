# The control API and the console

## Problem

The console, the command line, the launcher and Prometheus need the manager's state, through a
failover, without delaying the one thread that commits outcomes.

## The manager's thread only copies

An HTTP thread posts a task to the manager's loop, which returns a `ClusterStatus` by value. The
diagnosis, JSON and metrics are computed on the HTTP thread. There is no cache, so a status read
after a command reflects it.

CPU time per request with a scripted manager of 400 readouts, 1,500 filters and 20 storage nodes.
It covers server and client in one process on a 32-core AMD EPYC virtual machine, as the mean of 200.

| Request | Body | CPU |
|---|---|---|
| Summary | 1.2 kB | 0.7 ms |
| `nodes=map` (columns) | 21 kB | 1.3 ms |
| `nodes=all` (an object per node) | 456 kB | 10.9 ms |
| `/metrics` | 203 kB | 4.8 ms |

The console polls twice a second, so it reads columns: 0.3% of a core per open page, against 2.2%
with objects. With a real cluster of 1,960 readouts and 32 filters, on a loaded machine, the page had
2,529 DOM nodes and kept Chromium's main thread busy for 13% of the time. That was enough not to
replace the cells by a canvas, which would have needed its own tooltips and hit testing.

## Following a failover

| Option | Why not, or why |
|---|---|
| Standbys forward to the active manager | A command left in a paused standby's socket would be forwarded when it wakes, perhaps into a later run. It also does not help a page whose own manager died |
| Redirects alone | A standby cannot redirect a client that is waiting on a paused manager |
| The client asks each manager in turn (chosen) | Attempts start at 300 ms and grow by half after each timeout, so a paused manager costs 300 ms and a slow one is still reached. Standbys also redirect, for curl |

A manager that is cut off from etcd keeps answering as the active one. From outside, that looks the
same as a lost quorum, in which case its status is the best there is and carries the right alarm. So
it marks the answer as unconfirmed, and the client asks the others and takes the highest epoch.

A stopped cluster's ports are free for the next `talvik up`, so `talvik ctl stop --data OLD` could
have stopped another cluster's run. Clients now send a hash of the cluster name.

## What reading cpp-httplib 0.11.4 changed

| Behaviour of the library | Consequence | Handling |
|---|---|---|
| Listens with `SO_REUSEPORT` and a backlog of 5 | Two clusters would share a port silently | `SO_REUSEADDR`, and a second `listen` |
| No limit on the headers or on a chunked body; timeouts per read only | Unbounded memory and time | `HttpConnection`; see [api-security.md](api-security.md) |
| A request refused before routing leaves its body unread, with keep-alive | The body of a cross-origin request would be parsed as a new request without `Origin` | One request per connection |
| Compresses with Brotli when a browser offers it | 6.2 ms instead of 1.4 ms for 21 kB; 24 ms instead of 2.4 ms for 456 kB (uniform test data) | `Accept-Encoding` is dropped |
| Percent-decodes header values | A token containing `%41` never matched; a test showed it | The expected token is decoded too |
| `stop()` does nothing before the accept loop runs | A hang in the destructor | The socket is shut down directly |

We expected its `select()` to fail on a manager with more than 1,024 descriptors. Debian builds it
with `poll()`, and the 1,960-readout run confirmed that it works.

## What real runs changed in the console

- The trigger's busy cause is a momentary value. With one readout lagging 2.2 s, dead time per
  second swung between about 50% and 100%, so the flag alone would alternate with "not busy". The
  line uses the last second's dead time by cause, and the flag only until a sample shows dead time.
- That readout was first described as "lags by 1242 ms, with its buffer 0% full". Its fragments had
  not arrived, and it is the other buffers that fill. Occupancy is now named only when it is the cause.
- Alarms were first listed above the controls, so each new alarm moved Stop under the pointer. They
  now sit beside the controls.
- Just after a failover on an overloaded machine, the line said "not busy" in green, because the new
  manager had no sample yet. It now says that the dead time has not been measured.
- The 1,960-readout run went through 63 epochs, and the page followed without showing any of them.
  That led to the `frequent_failover` alarm.
