# Only the live job judges

**Problem.** While a job waits, lines are stored with the fields of both jobs. Trials found eight ways in which those fields, or the waiting function, changed what the live job got: quarantines ended, fetches were dropped, and sound revisits, lines and snapshots were refused. Several outlasted the cancellation.

The options were compared on paper, and nothing was timed.

## Equal records

| option | verdict |
| --- | --- |
| Compare in the fields of the job that runs | The live job and the build would keep different records, and the catch-up rests on their having the same |
| Give each line a second fingerprint when it is uploaded | Covers an added field, but not a dropped one. It also adds a row to the order set for each key |
| Compare decoded fields | After noise, the last line's bytes are gone, and only its fingerprint is left |
| **The batch names the live job's schema version, and a record is fingerprinted anew in it** | Chosen. Only a quarantined key whose fingerprint differs, or a snapshot that would be refused, pays for it |

The same note lets a repeat of a web archive be read as its first try was.

## After a cancellation

[We once kept a failed job's fields](jobs-that-are-not-live.md), so that a corrected job would find them. That made a preview refuse sound batches for good.

| option | verdict |
| --- | --- |
| Return to the live job's fields, as after a cutover | The previewed job could never be deployed, since a dropped field may not come back |
| Hide the job's fields in its records | A job that goes live just as it is cancelled would find its input changed under its state |
| **Mark its versions as abandoned** | Chosen. They bind no later job. A job gets each of their fields that it can read |

So a field that producers send between a failure and the next deployment is not stored, as with no deployment.

## What is left

- A waiting job's checks and types can refuse a line until it is cancelled.
