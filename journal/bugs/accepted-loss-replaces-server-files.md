# An accepted loss replaced the complete files of a server

- **Found by** a tester (model).
- **Showed as** events declared lost, and their stream files on an XRootD server renamed, after the local buffer had been emptied.
- **Cause.** The transfer never read from a server.
- **Fix.** The salvage downloads the block's stream files. An upload of a file with lost events first checks that the server's file has none of them.
- **Test.** `test_take_lost_events_from_a_server`.
- **Cost.** One download for each stream of a block with unreadable events. Such a block now fails while a server is down.
