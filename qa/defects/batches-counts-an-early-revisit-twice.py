#!/usr/bin/env python3
"""An archive has a page and a later revisit of it. If the revisit comes first in the file, `batches` says that the
batch has three lines. The control has the same two records in the other order. About 10 s."""
import json
from common import broken, df, verdict
from journal_leads_lib import archive, fetch


def lines_counted(url, step):
    records = [fetch("response", url, "<p>apple", 1), fetch("revisit", url, "<p>apple", 2)]
    df("submit", "store", archive("crawl.warc", *records[::step]))
    return json.loads(df("batches", "store", "--limit", "1", "--json"))["batches"][0]["lines"]


df("init", "store", "--pipeline", "webindex", "--partitions", "2")
if lines_counted("http://site.example/control", 1) != 2:
    broken("the control has not two lines")
count = lines_counted("http://site.example/", -1)
verdict(count != 2, f"a batch of two records is listed with {count} lines")
