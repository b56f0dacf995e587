# Test triggers for a partial source made events of another failed source incomplete

- **Found by** reading the code.
- **Cause.** The next test trigger follows at once if the failed source does not answer the type of the last one. Only the first failed source was asked.
  If another one answers that type, each of these events is incomplete.
- **Fix.** It follows at once only if no failed source answers that type.
- **Test.** `TriggerTypeRace.FireOneTestTriggerASecondIfAnotherSilentSourceAnswersItsType`.
- **Cost.** While both are down, the partial source is tested less often. The other one holds the trigger anyway.
