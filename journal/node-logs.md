# Logs that never block a node

At cbf6d5c a node whose stderr was a full pipe hung at its first line, and 50 MB written to a filter's stderr
became 50 MB beside the data. Now the node works and exits, and the same flood leaves under 2 MB in all logs
(`tests/cluster/test_logging.py`).

| Option | Why not, or why |
|---|---|
| `O_NONBLOCK` on stderr | The flag is shared with every process that has the pipe, and does nothing for a file on a hung disk |
| spdlog's asynchronous logger | It does not see a plug-in's `printf`, and its destructor waits for the blocked write |
| A pipe for each selection worker | Source and trigger plug-ins and etcd print too |
| The node's own stdout and stderr become a pipe (chosen) | Children inherit it, so one mechanism covers all. It costs two sleeping threads |

One thread reads the pipe and never blocks. The other writes, and may block. The node's messages and the captured
output have separate budgets, so that a flood cannot hide the warning that explains it. Only a file named by
`--log` rotates: renaming whatever stderr points to could move a file that belongs to the user.

Two details were not obvious:

- The runtime prints the cause of an abort to stderr, which is now a pipe inside the dying process. A handler for
  the fatal signals waits up to 0.5 s for the queue.
- The first version still hung at exit. The writer was blocked inside `fflush`, and `exit` flushed the same
  stream again. After the timeout, the exit handler now calls `_exit`.

SIGKILL loses the lines that are still queued.
