# Tests of open bugs that cannot fail CI

## The problem

Testers (models) wrote about 160 reproductions on real processes. Each open bug needs a test that is expected to fail, but many of these bugs are hangs,
and their tests leave stopped processes, hung FUSE mounts or daemons behind. CI had refused three submissions for unreliable tests.

| Option | Why not, or why |
|---|---|
| `xfail` on each test in `tests/cluster` | It does not cover a hang, or an error in pytest's own hooks: one test's damaged ext4 directory ended a whole session. The tests would also load the host beside the others |
| An alarm signal as the timeout | The fixtures' teardown then waits for the same hung processes |
| Keep them out of CI | They would stop matching the harness, and nobody would see that a bug is gone |
| **One pytest process for each case, in a process namespace** | One SIGKILL ends everything that the case has started. It costs about 0.5 s a case |

The suite starts no case after 110 s and kills each after 70 s, so it takes at most 3 minutes on any host. Only an error at collection fails it.

An expected failure does not say why it failed. After two copies of a helper class were merged, three tests failed in their setup, and looked like the rest.
So read the output of `--runxfail`, and run the `control` case, after a change of a test or of the harness.

## What the reproductions of b35095bc did on the new base

No setup needed porting. Of 108 that need no large host, 106 failed in their `fault` case, one passed by its timing, and one was already fixed.
Six of the eight overload tests that were run passed once, on 4 loaded cores, which proves little. Two of those have a known fix in the base, and one was fixed afterwards. The other three stay listed.
The three with 1,500 filters were not run.

The 202 scripts for the fixed bugs of earlier releases showed no regression at commit cdc919c1: 194 passed, 2 passed after porting (a moved page of the manual, and
`readout.outage_time = 0s` for a script that needs dead time), and 3 passed when repeated on a less loaded host. One of those is a [lead](leads.md#noted-at-b35095bc-and-after).
The other 3 need aggregators, a build of 92b5397 or Btrfs.
