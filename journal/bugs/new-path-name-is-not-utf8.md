# A path name that is not UTF-8 made the run unreadable in Python

**Found by** a tester (model), exports part, as a lead.

**Symptom.** `talvik.Run` raised `UnicodeDecodeError`.

**Cause.** A plug-in's path names are bytes, and the bindings decoded them strictly.

**Fix.** Each invalid byte becomes an escape sequence, such as `\xb5`.

**Rejected.** Refusing such a plug-in: it works today, and its recorded runs would stay unreadable.

**Test.** `test_read_a_run_whose_path_name_is_not_utf8`.

**Cost.** None.
