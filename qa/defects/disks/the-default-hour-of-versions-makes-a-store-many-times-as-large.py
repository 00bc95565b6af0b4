#!/usr/bin/env python3
"""Promise: a kept version costs only its changes, and three times the store's size suffices
(docs/operations/sizing.md; the README's fourth known issue). Here a change of 200 bytes costs about 30 kB.

Trigger: the defaults under `--every now`. 3,000 records of 200 bytes get 1,000 versions of one changed record
each, in about two minutes. The control has `--keep 48`. The growth has no bound but the rate of versions, so six
times is no limit.

Cause: the default rule of clean-up keeps each version for an hour, with its log entry, its files of input and
state, and their folders, and has no limit in bytes. About 4 minutes.
"""

import time

from common import broken, df, verdict
from versions_lib import BusyStore


def sizes(store, *options):
    server = BusyStore(store, *options)
    found = []
    for versions in (200, 1000):
        server.grow_to(versions)
        time.sleep(5)
        df("clean", store)
        found.append(server.mib())
    server.kill()
    print(f"{store}: {found[0]:.1f} MiB after 200 versions, and {found[1]:.1f} after 1000")
    return found


early, late = sizes("control", "--keep", "48")
late < 2 * early or broken("the control grows too")
usual = sizes("usual")[1]
verdict(usual > 3 * late, f"the default store is {usual / late:.1f} times as large as with --keep 48")
