# Not changed: an unwritable storage node counts as settled without its trigger copies

- **Found by** a reader (model), as a lead. It was examined only by reading.
- **The code.** `StorageMonitor` excuses an unwritable node only while another settled node has every file. That makes two copies with the trigger's own, and one if the trigger's disk has been replaced since.
- **Why it stays.** A full node cannot make the copy, so requiring it would keep `talvik down` waiting without saving anything. Nothing is deleted because of `settled`: the release of a retired node
  has its own check, `is_trigger_record_replaced`, which needs two failure domains.
