# Readers take the next release's ledger for a damaged one

- **Found by** the first [fill with an upgrade](../soak.md#a-fill-with-failures-and-an-upgrade). Its launcher was still the old build when it audited the run.
- **Shows as** wrong answers of this build after `talvik upgrade finalize`, for an intact and stopped run: "damaged or missing on every storage node",
  "the run is not stopped" and "have no outcome yet". The new build's audit was clean. An analyst's machine with the old package would see the same.
- **Cause.** Parsing ends at an entry of an unknown version as it does at a torn one. Only the storage node told the two apart.
- **Fix.** The reader and the audit's scan use the storage node's check, and say "install the newer build". Only this release can give that message at the next upgrade.
- **Test.** `LedgerIdentityTest.refuse_ledger_of_next_release`.
