# A staged file passed by the new job's check

**Found by** independent trials of changing a job and of the clients' record (also as `staged-files-skip-the-new-jobs-checks`).

**How it showed.** A file was staged, a job with a stricter check went live, and the receipt was accepted. Every run then failed on the line that the check was to keep out.

**Cause.** A receipt did not say whose checks its lines had passed.

**Fix.** It names those jobs. At acceptance `LateChecks` runs the checks of any other on the stored parts, so a sound file need not be sent again. The same holds for an upload that was under way, and files given by their paths are read again.

**Test.** `InputChecksTest`.

**Cost.** After a deployment, one server reads the staged files once more. Each upload peeks at the deployment log once more. Not measured. Receipts have one more field.
