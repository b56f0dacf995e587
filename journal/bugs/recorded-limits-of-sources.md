# Four recorded leads and limits of the sources

Reviewers (models) had listed them. None led to a change of the product.

## A starved readout times out healthy fragments

Not reproduced. A readout expires an event only after it has read all its source's input, and each fragment starts the timeout again.
`SourceFailureRace.LoseNothingToStarvedReadout` lets a readout run for 1 ms in each 300 ms, the longest step that its clock counts, for 4.5 times `source_timeout`. No event is incomplete in 10 seeds.
A plug-in whose own thread makes no progress for `source_timeout` is a silent source.

## A source is declared down without cause

Seeds 70045302, 70047586 and 70060644 [failed at f31ed797](failing-seeds-sources.md), and pass today. That alone proves little, because any change of timing changes a seed. 12,000 fresh seeds from 910000 on
show neither `unjustified down` nor `false alarm`. In the first two, the readout had reported no valid fragment for `source_timeout`, which is the rule, and held nothing. The third [was the check](failing-seeds-trigger.md). I did not trace them again.

## The hardware fires its credit for a dead readout while the trigger node is out

No fix exists within the hardware's interface; [mask-rule.md](../mask-rule.md#the-trigger-node-is-out) has the argument, and the measurements of a cap. In short: the hardware gets the same input whether or not a readout fails during that
outage, so it fires the same triggers. A smaller credit turns events that lack one source into vetoed triggers that lack all. I found no gap in that argument.

## A test trigger on a busy level fires several events

No fix exists either. The level can change only with a write, so it is low for at least the time between two writes, and a Poisson process can fire twice in any such time. Shorter pulses lower the mean, and
[the pulses](../mask-rule.md#a-test-trigger-on-a-busy-level) already begin at one poll. Firing no test at all would leave a repaired source unable to end its hold.
