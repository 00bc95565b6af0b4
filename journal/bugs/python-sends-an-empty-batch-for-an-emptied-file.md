# Python sent an empty batch for a file that was emptied meanwhile

**Found by** an independent trial of the clients.

**How it showed.** A file was emptied while `submit` waited for a server. An empty batch was accepted under its id. Apart from that, `submit_files` failed on more files than a process may have open.

**Cause.** Each try measured the file anew, and a read of no bytes was never checked. Every file of a batch was kept open.

**Fix.** A file's size is that of its first look, and each read opens it and compares it with that look.

**Test.** `test_a_file_that_changes_during_its_upload_is_not_accepted` and `test_a_batch_may_have_more_files_than_can_be_open`.

**Cost.** A file that is deleted or replaced during its upload now fails the try.
