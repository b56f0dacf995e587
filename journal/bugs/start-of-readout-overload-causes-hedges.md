# The start of a readout's overload causes hedges

- **Found by** the [overload matrix](../readout-overload.md), which a developer (model) wrote.
- **Showed as** 0.1 to 1% of the events assigned twice, most of them in the first 2 s.
- **Cause.** Each of 1,500 filters may send one useless probe in 750 ms, and jitter had used it up, so the first losses waited that long. Meanwhile only fast builds had ended,
  and the first events were young, so nothing had raised the manager's timeout.

**Fix.** A request that is 25 ms old gets a probe unless one is unanswered, and a filter that repairs losses probes every two echo times. The manager's timeout allows for the farm's unbuilt
events, and has its full backoff while the mean build exceeds the latency limit. A first version lacked the condition on unanswered probes. Builders with several blocks then took a saturated readout for silent.

Once a saturated readout [kept reporting](saturated-readout-is-probed-by-all-filters.md), builds that waited 3 s in its queue were hedged, 0.5% of the events. So while builds keep ending, one ages only as far as
later ones overtake it. Earlier probes for a request with three losses were tried too. They raised the losses by half or more, and lengthened the longest build.

**Tests.** `FragmentPullerTest.repair_loss_promptly_after_useless_probe_in_large_farm`; `test_readout_limits.py`, `second_attempts`.

**Cost.** If many builders lose a readout at once, their hedges can wait for up to 0.5 s. A silent filter's do not. With half of 1,500 filters cut from one readout for 2 s, events are late until 0.3 to 0.5 s later than before in three of five seeds.
