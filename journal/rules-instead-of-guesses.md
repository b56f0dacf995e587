# Six rules instead of guesses: what they cost

## Problem

About 50 known bugs at 35c09291 lost data or answered wrongly. Most came from code that inferred a fact from ambiguous
evidence. We replaced each kind by a rule: [trigger counts](raw-tail.md), [time](unmeasured-time.md), [disks](formatted-disks.md) and
[trigger files](trigger-checksums.md), [irreversible steps](irreversible-steps.md), [menus](menu-by-command.md) and [masks](mask-rule.md).

## Wrong guess: the rules would shrink the code

A review by reading expected some thousand lines fewer. `src/` grew from 89,150 to about 91,000 lines. These are each author's own counts, before the attack on that rule:

| Rule | Lines | Why |
|---|--:|---|
| Trigger counts | +545 | The votes were 419 lines. Keeping what they had guessed about, as raw fragments through storage, transfer and readers, took 964 |
| Time | +196 | |
| Disks | -115 | |
| Trigger files | +126 | The lineage must still be read for released data |
| Irreversible steps | +350 | Nothing was guessed here; checks were missing |
| Menus | -92 | |
| Masks | +109 | |

A guess is short because it keeps no evidence. A rule needs a record, a command, a way to give up, and the conversion of released data.
The large deletions that the review counted need other decisions: a trigger without a disk, ordinary etcd restarts, and a simpler scheduler.

## An independent attack on each rule was necessary

A second model, which had written none of the code, attacked each rule after its tests passed. The attacks on counts, time, disks, trigger files, irreversible steps and menus
each found losses or wrong answers, [some of them new](bugs/). The worst kept 20 of 30 acknowledged log entries: a copied directory had the id of its original, and
the test that would have shown it had been dropped as obsolete with the mount logic. The attacks added over 400 lines and removed none on balance.

## Wrong guess: less credit bounds a double fault cheaply

We capped the trigger's credit so that fewer events become incomplete if a readout fails while the trigger node is out. That made a stall of the trigger node alone cost dead time, and
needed a weaker fault test. A vetoed trigger is lost whole, while an incomplete event is stored, so we [removed the cap](mask-rule.md).

## Moves

Before the rules, the manager's 106 files, and six other directories of 40 to 50, were split by subject. A library takes the files of each subdirectory that has no `CMakeLists.txt`, so the
layers and their test did not change. Types of a luminosity block now begin with `Luminosity`. Variables and functions still say `block` for both meanings.
