# A hung trigger node delays a storage node's exit

- **Found by** a tester (model) who attacked the fix of [6.6](06-06-replaced-trigger-host.md). Script: `witnesses/hung_trigger_delays_storage_shutdown`.
- **Showed as** 9.2 s from SIGTERM to the exit, instead of 0.2 s. The fix of 6.6 introduced it.
- **Cause.** The data server joined the copier's thread, which waited in a request with a timeout of 10 s.

## Fix

`HttpConnectionPool` takes a stop token, which shuts down its sockets. It uses a duplicate of each descriptor, and not the
library's `Client::stop`, so that a connection attempt ends too. Only the wait for a response was tested.

**Test.** `test_stop_a_storage_node_while_the_trigger_hangs`.

**Cost.** One more descriptor for each of the copier's connections.
