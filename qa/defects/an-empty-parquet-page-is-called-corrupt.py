#!/usr/bin/env python3
"""With a small `data_page_size`, pyarrow 25 sometimes writes a data page of no values inside a list column. pyarrow reads such a file back, but `submit` calls it corrupt.
Both files hold the same two rows, and differ only in how pyarrow was told to cut its pages. The control has no empty page."""
from common import *
import base64

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
JAR = build("Copy", 'record Row(long id, Optional<List<String>> ls) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')
ROWS = [{"id": 0, "ls": ["s10", "s67"]}, {"id": 1, "ls": None}]
CONTROL = (
    "UEFSMRUEFSAVIEwVBBUAEgAAAAAAAAAAAAABAAAAAAAAABUAFRIVEiwVBBUQFQYVBhwAAAACAAAABAEBAwIVBBUcFRxMFQQVABIAAAMAAABzMTADAAAAczY3FQAVIBUgLBUGFRAVBhUG"
    "HAAAAAIAAAADAgMAAAADDwABAwIVBBlcNQAYBnNjaGVtYRUEABUEJQIYAmlkADUCGAJscxUCFQZMPAAAADUEGARsaXN0FQIAFQwlAhgHZWxlbWVudCUATBwAAAAWBBkcGSwmABwVBBk1"
    "AAYQGRgCaWQVABYEFnQWdCZEJggpLBUEFQAVAgAVABUQFQIAPCkGGSYABAAAACYAHBUMGTUABhAZOAJscwRsaXN0B2VsZW1lbnQVABYGFn4Wfia0ASZ8KSwVBBUAFQIAFQAVEBUCADwW"
    "DBkmBAIZRgIAAAQAAAAW8gEWBCYIFvIBACggcGFycXVldC1jcHAtYXJyb3cgdmVyc2lvbiAyNS4wLjEZLBwAABwAAAACAQAAUEFSMQ==")
WITH_EMPTY_PAGE = (
    "UEFSMRUEFSAVIEwVBBUAEgAAAAAAAAAAAAABAAAAAAAAABUAFRIVEiwVBBUQFQYVBhwAAAACAAAABAEBAwIVBBUcFRxMFQQVABIAAAMAAABzMTADAAAAczY3FQAVHhUeLBUEFRAVBhUG"
    "HAAAAAIAAAADAgIAAAAEAwEDAhUAFRIVEiwVABUQFQYVBhwAAAAAAAAAAAAAAAEVABUaFRosFQIVEBUGFQYcAAAAAgAAAAIAAgAAAAIAARUEGVw1ABgGc2NoZW1hFQQAFQQlAhgCaWQA"
    "NQIYAmxzFQIVBkw8AAAANQQYBGxpc3QVAgAVDCUCGAdlbGVtZW50JQBMHAAAABYEGRwZLCYAHBUEGTUABhAZGAJpZBUAFgQWdBZ0JkQmCCksFQQVABUCABUAFRAVAgA8KQYZJgAEAAAA"
    "JgAcFQwZNQAGEBk4AmxzBGxpc3QHZWxlbWVudBUAFgYW9AEW9AEmtAEmfCksFQQVABUCABUAFRAVBgA8FgwZJgQCGUYCAAAEAAAAFugCFgQmCBboAgAoIHBhcnF1ZXQtY3BwLWFycm93"
    "IHZlcnNpb24gMjUuMC4xGSwcAAAcAAAABAEAAFBBUjE=")


def outcome(store, file):
    df("init", store, "--pipeline", "Copy", "--jar", JAR, "--partitions", "2")
    with open("rows.parquet", "wb") as out:
        out.write(base64.b64decode(file))
    done = attempt("submit", store, "rows.parquet")
    if done.returncode:
        return done.stderr.strip()
    df("run", store)
    return sorted(rows(store, "t"), key=lambda row: row["id"])


if outcome("control", CONTROL) != ROWS:
    broken("the control failed")
found = outcome("store", WITH_EMPTY_PAGE)
verdict(found != ROWS, f"a sound file gave {found}")
