# A builder with a full link found its whole pool silent

- **Found by** a developer (model), on 188 machines.
- **Showed as** up to 10% of the events assigned twice, and thousands of "filter is silent" lines, without any fault.
- **Cause.** A probe waited in the builder's own queue of hand-overs for longer than the fixed timeout. The builder recalled its events and returned its blocks, which were pulled again.
- **Fix.** The timeout is at least three times the mean transit time of a hand-over. [The measurements](../request-rate-limit.md) had 0.5 to 0.9% afterwards, so the cause is not gone on machines that stall.
- **Test.** `extend_timeout_while_hand_overs_are_slow`.
- **Cost.** In a pool whose hand-overs take over 30 ms, a paused member is found later, by at most a factor of 6.
