# The generator fired a limited type's triggers as type 0

- **Found by** a tester (model): `generator_relabels_limited_type_and_doubles_rate`.
- **Showed as** 960 Hz of type 0 instead of 500 Hz, in good blocks.
- **Cause.** `TypeSchedule::draw_type` returned 0 if the drawn type had no credit.
- **Fix.** That trigger does not fire. It is no veto, because vetoes are charged to the detector's dead time, and this one lies in its type's dead time.
- **Wrong guess.** I expected no checker to depend on it. The simulator required every scheduled trigger to be fired or vetoed, so 110 of 2,000 seeds failed. It now lets a block with dead time of a type
  lack the share of that type. Other blocks are checked as before.
- **Test.** `Generator.fire_no_other_type_in_place_of_one_without_credit`.
- **Cost.** A scenario whose type reaches its limit has fewer events.
