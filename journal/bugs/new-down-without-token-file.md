# `talvik down` ends the supervisor if `api_token` is absent

- **Found by** a tester (model), operator's tools. Script: `operations/down_without_token_file_kills_readouts`.
- **Showed as** "the supervisor ended without a result", and about 70% incomplete events, at commit 96d4b4e.
- **Cause.** The client of the stop command threw when it could not read the token. Nothing caught that, and the
  destructor of the process table killed every node.

## Fix

The fix of [3.11](03-11-killed-launcher.md) had already ended the loss, and the script passed. But it passed for a poor reason: the
supervisor still failed, and left the nodes to the watchdog, whose own stop command needs the same token.

Supervisor, `talvik run` and watchdog now share `submit_launcher_command`. It creates an absent token, as the managers
do, and turns any exception into a refusal. `talvik down` reports a refusal as the reason of its wait.

The timeout of `talvik down` counts time without progress, and a run that nobody can stop always makes progress. So
while the stop is refused, the timeout now counts from the request.

Two more steps could throw after the nodes were up and outside the handler of 3.11: opening `launcher.log`, and resuming
retirements. Both are inside it now; no test covers these two.

**Tests.** `test_down_drains_run_without_token_file` and `test_down_refuses_while_the_run_cannot_be_stopped`.

**Cost.** None.
