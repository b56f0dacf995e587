# A parameter key with an apostrophe makes a run unreadable

- **Found by** a tester (model). Script: `clients/apostrophe_in_parameter_key_fails_audit_and_transfer`.
- **Showed as** an audit with 0 copies of intact events, and a transfer that never completed.
- **Cause.** toml++ 3.3 takes an apostrophe, a tab and a line feed for characters of a bare key. Nothing parsed the text before a run recorded it.
- **Fix.** `format_toml` makes the formatter quote such keys, and the text is parsed back when the file is read. Readers quote the keys of a run that
  is already recorded.
- **Rejected or left.** A formatter of our own would have changed the layout of every recorded file. An earlier run with a line feed in a key stays
  unreadable.
- **Test.** `keep_every_parameter_key` and `read_unquoted_keys_of_an_earlier_release`.
- **Cost.** One more parse of each cluster file.
