# A power loss before the trigger's START leaves the front ends unconnected

- **Found by:** a tester (model).
- **How it showed:** The detector lost power between the sources' `START` and the trigger's. Every event lacked every source, and the readouts stayed down.
- **Cause:** The trigger node repeats `START` for its hardware alone. No source got a further transition, and the example's connects only at `START` and `JOIN`.
- **Fix:** A source that has delivered nothing, although an event has been pending for a quarter of `manager.source_timeout`, gets one `JOIN`. That leaves time for the fragments that the front end has kept.
- **Not chosen:** A second `START` for the sources whenever the trigger repeats its own. The trigger cannot see a power loss that precedes its first `START`, and its repeated one can take effect before the sources'.
- **Test:** `JoinFrontEndThatLosesItsLinkAfterItsStart`.
- **Cost:** A plug-in can get `JOIN` after `START`.
