# Readers give some raw fragments twice

- **Found by:** a tester (model).
- **How it showed:** With a source that misnumbers a fifth of its fragments, `read_raw_fragments` gave identical pairs, and the audit counted both.
- **Cause:** The held fragment of an event was queued at each conflict, and again at the manager's request or with the tail.
- **Fix:** It is queued at the first conflict only, and a fragment leaves the buffer when it is queued for any other reason.
- **Test:** `queue_each_conflicting_fragment_once`.
- **Cost:** None.
