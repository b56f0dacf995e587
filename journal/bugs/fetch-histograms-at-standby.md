# `fetch_histograms` failed at the URL of a standby

- **Found by** a tester (model). Script: `fetch_histograms_fails_at_url_of_standby`.
- **Showed as** "no active manager answered" on a healthy cluster.
- **Cause.** The client learns the other managers from a status, which this function never requested.
- **Fix.** It requests the local status first.
- **Rejected or left.** Following the redirection fails if the standby names a manager that has just been replaced.
- **Test.** `test_fetch_histograms_at_the_url_of_any_manager`.
- **Cost.** One more request.
