#!/usr/bin/env python3
"""A Parquet STRUCT of BINARY columns fills a Map<String, byte[]>, and its bytes are decoded as if they were Base64."""
from common import *
import base64

def store(name, kind):
    jar = build("Files", """record Sums(byte[] md5) {} record File(long id, %s sums) {}
      public void define(Pipeline p) { p.output("files", p.input(Input.of("files", File.class, "id")), "id"); }""" % kind)
    df("init", name, "--pipeline", "Files", "--jar", jar, "--partitions", "1")
    return name

VALUE = b"d41d8cd98f00b204e9800998ecf8427e"
store("writer", "Sums")
df("submit", "writer", write("a.jsonl", [dict(id=1, sums=dict(md5=base64.b64encode(VALUE).decode()))]))
df("run", "writer")
df("export", "writer", "--out", "out", "--format", "parquet")

def read(name, kind):
    if attempt("submit", store(name, kind), "out/files").returncode == 2:
        return None
    df("run", name)
    return base64.b64decode(rows(name, "files")[0]["sums"]["md5"])

if read("control", "Sums") != VALUE: broken("the control")
print("control: a record gets the bytes")
got = read("store", "Map<String, byte[]>")
verdict(got not in (None, VALUE), f"a map gets {got}, for {VALUE}")
