#!/usr/bin/env python3
"""A writer outside the submitter's container is found by a read lease, for which the product needs Perl. Without it, a file that is still being written is taken over.
This runs the script of that bug twice: as the control, and with Perl hidden."""
from common import *

CASE = [sys.executable, "-B", os.path.join(os.path.dirname(SOURCE), "inbox-in-a-container-loses-the-hosts-writer.py"), SCRIPT]
if subprocess.run(CASE).returncode:
    broken("the control")
sys.exit(subprocess.run(["unshare", "--mount", "sh", "-c", 'mount --bind /dev/null /usr/bin/perl || exit 2; exec "$@"', "sh", *CASE]).returncode)
