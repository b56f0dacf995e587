# A returning source loses fragments without a raw copy

- **Found by:** a tester (model).
- **How it showed:** The link of a front end returned just after its source was declared down. Hundreds of delivered fragments were in no event and in no raw batch.
- **Cause:** The readout answered `lost` for a pending event of a down source, stored its fragment when it came, and freed it at the release.
- **Fix:** A release names the events whose outcome lacks the source, for any reason but a mask. See [raw-credit](../raw-credit.md).
- **Not chosen:** Marking the event in the readout when it answers. A filter can give up on a down source without asking it.
- **Test:** `SaveFragmentsThatArriveBetweenLostAnswerAndRelease`.
- **Cost:** A field in the checkpoint, and fields in two statuses.
