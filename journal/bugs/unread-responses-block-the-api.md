# A client without the token blocks the API by not reading

- **Found by** a tester (model).
- **Showed as** "no active manager answered", while 32 connections asked for a console file and did not read it.
- **Cause.** A worker thread waited up to 10 s for a full socket.
- **Fix.** A connection keeps up to 64 KiB of a response that the socket does not take, and the listener's thread sends it. Every response that needs no token is smaller, so only a client with a token can make a worker wait.
- **What failed.** A test on a real cluster without TLS, which passed without the fix too.
- **Test.** `HttpListenerTest.free_the_worker_while_a_client_does_not_read`.
- **Cost.** One copy of up to 64 KiB when a socket is full. These bytes count towards the listener's limit of 16 MiB.
