#!/usr/bin/env python3
"""A store has pages from a snapshot in JSON Lines. A watched folder then gets an archive with a revisit of each
page, of other content. These cannot be compared, so the batch is accepted, and the guide says that the leader logs
the URLs to fetch again. It logs 100 for each batch, and keeps the others nowhere. Those pages stay stale. The
control has 80 pages, and the case 1,000. A URL counts as told if the log, the status or a plain file of the store
has it. About 25 s."""
import glob
import os
from common import attempt, broken, df, verdict, write
from journal_leads_lib import archive, fetch, log_of, serve


def untold(pages, port):
    store, folder = f"store{pages}", os.path.abspath(f"crawl{pages}")
    urls = [f"http://site.example/{os.urandom(6).hex()}" for _ in range(pages)]
    df("init", store, "--pipeline", "webindex", "--partitions", "2")
    server, url = serve(store, port, "--every", "off")
    df("submit", url, write("dump.jsonl", (dict(url=it, html="<p>banana") for it in urls)), "--snapshot")
    df("run", url)
    archive(f"{folder}/3.warc", *(fetch("revisit", it, "<p>apple", 3) for it in urls))
    df("source", "add", url, "crawler", "--from", folder)
    synced = attempt("source", "sync", url, "crawler", "--json")
    if synced.returncode:
        print("the source has stopped:", synced.stderr)
        return 0
    df("run", url)
    told = synced.stdout + log_of(f"serve-{port}") + df("status", url, "--json") + df("batches", url, "--json")
    for path in glob.glob(f"{store}/**", recursive=True):
        if os.path.isfile(path) and path.split("/")[1] not in ("input", "state", "uploads", "jobs"):
            told += open(path, errors="replace").read()
    server.kill()
    missing = sum(it not in told for it in urls)
    print(f"{pages} stale pages: {missing} are named nowhere")
    return missing


if untold(80, 8080):
    broken("the control's URLs are not told")
missing = untold(1000, 8081)
verdict(missing, f"{missing} of 1,000 stale pages were named nowhere")
