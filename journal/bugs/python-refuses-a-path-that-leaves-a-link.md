# Python refused a path that leaves a symbolic link

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** `submit("current/../data/a.jsonl")` said that the file had changed. No release had this.

**Cause.** The client opened the file again by `os.path.abspath`, which drops `current/..` without following the link.

**Fix.** It keeps the path as written, below the working folder.

**Test.** `test_a_files_path_may_leave_a_symbolic_link`.

**Cost.** None.
