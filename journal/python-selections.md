# Selections in Python

**Problem.** A user who embedded Python by hand changed the accepted events from 31 to 770 of 1,486 by editing the script, with an identical recorded menu.

| Option | Verdict |
|---|---|
| A key `selection.python`, which selects a bundled plug-in and adds the script to `selection.files` | Not built. The menu would hash Talvik's own plug-in, so every upgrade would change it. An edit during a run would also stop the workers |
| **The script is the menu's library.** The worker loads the bundled plug-in in its place | Chosen. The digest, the sealed copy, the filters' cache, `apply` and `replay --plugin` needed no change |

**Imports** would reopen the gap. Hashing every imported module would make each host's `site-packages` part of the menu. So only modules beside the script count: importing one that
`selection.files` lacks is an error that names it. They bypass `__pycache__`, whose check of size and second can miss an edit.

**Two mistakes become errors.** `return True` would silently reject every event. An `output` that is kept beyond its call would point to the next event.

**Cost.** One worker, saturated, on a busy host and at `-O1`, two runs each:

| Script | Worker's us an event |
|---|---|
| Empty, 4 sources | 19, 35 |
| Reads the size of 4 views | 35, 35 |
| Reads the size of 400 views | 282, 246 |

A view thus costs about 0.6 us, so each is created only when the script asks for it.
